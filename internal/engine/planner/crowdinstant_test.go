package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// instants notes the replies that speak of an instant which no barrier has passed.
type instants struct {
	*plant
	spoken, early int
}

func (i *instants) Reply(_ uint64, _ *api.Reply, instant clock.Time) {
	if instant == clock.Never {
		return
	}
	if i.spoken++; instant > i.now.Add(-i.barrierTakes) {
		i.early++
	}
}

// The checker cannot see this: within one sample, a later instant has the same truth.
func TestCrowdsInstantStaysBehindTheBarrier(t *testing.T) {
	for name, phase := range map[string]time.Duration{"at a boundary": 0, "early in a sample": 100 * ms, "late in a sample": 900 * ms} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, uint64(phase)))
			rows := utility(random, 120)
			for i := range rows {
				rows[i].Latency = 4 * ms
			}
			p := newPlant(random, rows, Config{Crowd: 2})
			for i := range p.stations { // They all sample in one phase, as in a trip.
				p.stations[i].ahead = p.stations[i].ahead.Truncate(time.Second) + time.Second
				p.start(int32(i))
			}
			p.run(3*time.Second + phase)
			seen := &instants{plant: p}
			p.Out, p.barrierTakes = seen, 30*ms
			for range 4 {
				for range 20 {
					p.ask(request("avg(temperature)", 50, 500))
				}
				p.run(10 * ms)
				if !p.Crowded() {
					t.Fatal("that was no crowd")
				}
				p.run(990 * ms)
			}
			if seen.spoken != 80 || seen.early > 0 {
				t.Errorf("%d of %d replies were ahead of the barrier", seen.early, seen.spoken)
			}
		})
	}
}
