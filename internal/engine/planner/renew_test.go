package planner

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

func TestSlowedSensorWithRareSignalsIsTriedInCaseItHasRecovered(t *testing.T) {
	slowed := within(5)
	slowed.period, slowed.actual = 3*time.Second, 2400*ms
	b := newBench(t, slowed)
	b.meters[0].actual = b.meters[0].trip // Its next signal would be the first news of that.
	b.expect(3600*ms, request("sum(load)", 1, 500), api.Answer, 0)
}

func TestSlowSensorIsNotRenewedIfAnotherIsInTheWay(t *testing.T) {
	for _, text := range []string{"sum(load)", "min(load)"} {
		b, r := newBench(t, within(1).away(800*ms), within(1).cut(2)), request(text, 5, 500)
		b.expect(10600*ms, r, api.Refusal)
		b.expect(11700*ms, r, api.Refusal)
	}
}
