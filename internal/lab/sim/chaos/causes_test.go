package chaos

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/workload"
)

func TestSilentBlockerOutsideItsLimitsIsUnreachableAtOnce(t *testing.T) {
	for name, s := range besideADeadMeter(t, steadyMeters(150, 10, 20)) {
		s.ask(`sum(load{id!="m2"})`, 0)
		s.wait(2)
		s.strike(4, workload.Fault{Kind: workload.Cut, Stations: []string{"s0"}})
		s.wait(1.5)
		if r := s.ask(`sum(load{id!="m2"})`, 0); r.Reason != api.Unreachable || !slices.Equal(r.Blockers, r.OutOfRange) {
			t.Errorf("%s: got %+v", name, r)
		}
	}
}

func TestDeadlineTooShortForNewSamplesNamesTheSlowSensors(t *testing.T) {
	meters := steadyMeters(10, 20, 30, 40)
	meters[0].declare = func(row *inventory.Sensor) { row.Period = 3 * time.Second }
	meters[2].declare = func(row *inventory.Sensor) { row.Period = 5 * time.Second }
	for name, s := range besideADeadMeter(t, meters) {
		r := s.request(api.Request{Query: `sum(load{id!="m3"})`, Accuracy: api.Within(1), DeadlineMs: 2000, SampledAfter: "now"})
		if r.Reason != api.TooSlow || !slices.Equal(slices.Sorted(slices.Values(r.Blockers)), []string{"m0", "m2"}) {
			t.Errorf("%s: got %+v", name, r)
		}
	}
}
