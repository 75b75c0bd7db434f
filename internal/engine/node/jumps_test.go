package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
)

// The simulated field has no real meters that are read on demand, so their jumps are searched here.
func TestJumpOfALiveMeterIsLoggedBeforeItIsShown(t *testing.T) {
	const point, leap = `avg(level{id="p000"})`, 30
	for seed := *firstStopSeed; seed < *firstStopSeed+*stopSeeds; seed++ {
		random := rand.New(rand.NewPCG(seed, 3))
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		m := newMeters(t, meterCount, 10*ms+upTo(200*ms))
		m.random, m.downBy = random, upTo(200*ms)
		before := m.ask(point, 0.2, time.Second)
		m.fieldStopped = random.IntN(2) == 0
		m.pass(upTo(2 * time.Second))
		m.fieldStopped, m.offset = false, leap
		for shown, end := false, m.now.Add(5*time.Second); !shown; {
			m.tickets++
			m.node.Ask(m.now, m.tickets, Ask{Request: api.Request{Query: point, Accuracy: api.Within(0.2), DeadlineMs: 1000}, Left: 900 * ms})
			clear(m.replies)
			m.pass(2 * ms)
			for _, reply := range m.replies {
				shown = shown || reply.Low > before.High+leap/2
			}
			if m.now > end {
				t.Fatalf("seed %d: the jump was never shown", seed)
			}
		}
		if len(m.logged.Breaches) == 0 {
			t.Errorf("seed %d: the jump was shown before it was logged", seed)
		}
	}
}
