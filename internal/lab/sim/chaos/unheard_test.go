package chaos

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// withUnheardMeter has two meters that read 20, and one whose first reading takes two seconds.
func withUnheardMeter(t *testing.T, split bool, reads float64) scene {
	meters := loneMeters(3, 0, twenty)
	meters[2].reads, meters[2].truth = steady(reads), steady(min(reads, 100))
	meters[2].declare = func(row *inventory.Sensor) { row.Read, row.MaxRate, row.Latency = inventory.OnDemand, 1, 2*time.Second }
	if split {
		return sceneWith(t, *firstSeed, 3, 3, meters, stationsApart)
	}
	return newScene(t, meters...)
}

func TestUnheardLimitsCompleteNoDecision(t *testing.T) {
	for _, split := range []bool{false, true} {
		for _, query := range []string{"sum(load) > 150", "avg(load) > 50", "count(load > 150) > 0", "max(load) > 150", "quantile(0.75, load) > 70"} {
			for reads, once := range map[float64]api.Verdict{700: api.Unknown, 20: api.No} {
				t.Run(fmt.Sprint(query, ", reading ", reads, ", split ", split), func(t *testing.T) {
					t.Parallel()
					s := withUnheardMeter(t, split, reads)
					s.expectVerdict(query, api.Unknown)
					if reply := s.request(api.Request{Query: query, DeadlineMs: 3000}); reply.Verdict != once {
						t.Errorf("with time for the reading, got %+v", reply)
					}
				})
			}
		}
	}
}

func TestUnheardMeterHoldsUpNoVerdictThatOthersProve(t *testing.T) {
	for _, split := range []bool{false, true} {
		for _, query := range []string{"max(load) > 10", "min(load) < 30", "count(load > 10) >= 2", "quantile(0.5, load) < 30"} {
			withUnheardMeter(t, split, 700).expectVerdict(query, api.Yes)
		}
	}
}
