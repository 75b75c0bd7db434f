package planner

import (
	"slices"
	"testing"

	"halden.example/bracket/api"
)

// The first meter must be probed, and its reply may be late. A spare for it takes a probe of every other.
func TestSpareForOneWideSensorIsBoughtOnlyIfItIsWorthItsCost(t *testing.T) {
	for others, probes := range map[int]int{20: 21, 200: 1} {
		b := newBench(t, append([]meter{within(40).away(340 * ms)}, slices.Repeat([]meter{within(40 / float64(others))}, others)...)...)
		if b.send(2500*ms, request("sum(load)", 80.01, 500)); b.await().Status != api.Answer || len(b.probed) != probes {
			t.Errorf("beside %d others, got %+v after %d probes", others, b.replies[0], len(b.probed))
		}
	}
}
