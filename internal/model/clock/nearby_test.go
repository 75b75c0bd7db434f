package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

const farTrip = 20 * ms

// askNearby begins a round trip to a nearby witness, whose clock is true but for what it has gained.
func (c *court) askNearby(n *Nearby, process uint64, gained time.Duration, out, back int) {
	sent, theirs := c.ours(c.now), Time(time.Duration(process)*time.Hour+time.Duration(c.now+out)*ms+gained)
	c.due[c.now+out+back] = append(c.due[c.now+out+back], func() {
		c.HearNearby(n, Reading{Process: process, Trip: Trip{sent, theirs, theirs, c.ours(c.now)}}, farTrip)
	})
}

func TestNoStopGoesUnseenBesideANearbyWitness(t *testing.T) {
	for seed := range uint64(200) {
		random, c, far, near, process := rand.New(rand.NewPCG(seed, 0)), newCourt(), new(Witness), new(Nearby), uint64(1)
		for range 2000 {
			if random.IntN(8) == 0 {
				c.ask(far, 1+random.IntN(20), 1+random.IntN(20))
			}
			if random.IntN(700) == 0 {
				process++
			}
			if random.IntN(10) == 0 {
				c.askNearby(near, process, 0, 1+random.IntN(3), 1+random.IntN(3))
			}
			if random.IntN(300) == 0 {
				c.step(1 + random.IntN(200>>random.IntN(5)))
			}
			if c.step(0); random.IntN(10) == 0 && c.unseen() > 0 {
				t.Fatalf("seed %d: at step %d, a loss of %v is unseen", seed, c.now, c.unseen())
			}
		}
	}
}

// besideNearby runs for 10 s, beside a nearby witness whose clock gains so much in each millisecond.
func besideNearby(gain time.Duration) (hidden, allowed time.Duration) {
	c, far, near := newCourt(), new(Witness), new(Nearby)
	for range 10_000 {
		if c.ask(far, 10, 10); c.now%10 == 0 {
			c.askNearby(near, 1, time.Duration(c.now)*gain, 1, 1)
		}
		c.step(0)
	}
	return c.Checked(c.ours(c.now)).Hidden, c.allowed[c.now] - c.allowed[1000]
}

func TestNearbyWitnessNarrowsTheCheck(t *testing.T) {
	if hidden, allowed := besideNearby(0); hidden > 3*ms || allowed > 0 {
		t.Errorf("%v may be hidden, and %v were allowed for", hidden, allowed)
	}
}

func TestNearbyWitnessWithAWildClockDoesLittleHarm(t *testing.T) {
	for _, gain := range []time.Duration{ms / 100, ms / 2, time.Second} {
		if hidden, allowed := besideNearby(gain); hidden > 2*farTrip || allowed > 3*farTrip {
			t.Errorf("with a gain of %v, %v may be hidden, and %v were allowed for", gain, hidden, allowed)
		}
	}
}
