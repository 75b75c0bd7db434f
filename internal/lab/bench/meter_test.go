package bench

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/sim"
)

func TestFieldLagIsTheShareOfTimeBeyondEachStep(t *testing.T) {
	var late sim.Totals
	late.Behind.Add(time.Millisecond)
	late.Behind.Add(30 * time.Millisecond)
	m := Meter{Parts: [][]sim.Reading{
		{{Totals: &sim.Totals{}}, {At: time.Second, Totals: &late}},
		{{Totals: &sim.Totals{}}, {At: time.Second, Totals: &sim.Totals{}}},
	}}
	if got, want := m.lags(0, time.Second), []Lag{{5, 0.0125}, {10, 0.01}, {20, 0.005}, {50, 0}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
