package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

// court is our clock and some witnesses, in steps of a millisecond of true time.
type court struct {
	*Witnesses
	now int
	// lost is what our clock has lost by each step, and allowed what Settle has returned before it.
	lost, allowed []time.Duration
	due           map[int][]func()
}

func newCourt() *court {
	return &court{Witnesses: NewWitnesses(), lost: []time.Duration{0}, allowed: []time.Duration{0}, due: map[int][]func(){}}
}

func (c *court) ours(step int) Time { return Time(time.Duration(step)*ms - c.lost[step]) }

// ask begins a round trip to a witness, whose clock is true.
func (c *court) ask(k *Witness, out, back int) {
	sent, theirs := c.ours(c.now), Time(time.Hour+time.Duration(c.now+out)*ms)
	c.due[c.now+out+back] = append(c.due[c.now+out+back], func() { c.Hear(k, Trip{sent, theirs, theirs, c.ours(c.now)}, true) })
}

// step lets a millisecond pass, after our machine has stood still for so many.
func (c *court) step(stop int) {
	loss, _ := c.Settle(c.ours(c.now))
	lost, allowed := c.lost[c.now], c.allowed[c.now]+loss.Most
	var inbox []func()
	for i := range stop + 1 {
		c.now++
		c.lost, c.allowed, inbox = append(c.lost, lost+time.Duration(i)*ms), append(c.allowed, allowed), append(inbox, c.due[c.now]...)
	}
	for _, hear := range inbox {
		hear()
	}
}

// unseen is the most by which the invariant is broken, for a fact of any age.
func (c *court) unseen() (most time.Duration) {
	checked, at := c.Checked(c.ours(c.now)), c.now
	for at > 0 && c.ours(at) > checked.At {
		at--
	}
	for fact := 0; fact < at && !c.Vacant() && c.Witnesses.due.Most == 0; fact++ {
		most = max(most, c.lost[at]-c.lost[fact]-checked.Hidden-(c.allowed[c.now]-c.allowed[fact]))
	}
	return most
}

func TestNoStopGoesUnseenAsWitnessesComeAndGo(t *testing.T) {
	for seed := range uint64(400) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCourt()
		upTo := func(most int) int { return 1 + random.IntN(most>>random.IntN(6)) }
		// A steady witness may be slow, but its way out varies only by what its checks allow for. Any other's varies freely.
		steady := seed%2 == 1
		witnesses, outs := make([]*Witness, 3), make([]int, 3)
		for range 2000 {
			i := random.IntN(len(witnesses))
			if witnesses[i] == nil || random.IntN(300) == 0 {
				witnesses[i], outs[i] = &Witness{Steady: steady}, upTo(400)
			}
			if out := upTo(400); random.IntN(10) == 0 {
				if steady {
					out = outs[i] + random.IntN(int(ProvenTrip/ms)/2)
				}
				c.ask(witnesses[i], out, upTo(400))
			}
			if random.IntN(400) == 0 {
				c.step(upTo(500))
			}
			if c.step(0); random.IntN(10) == 0 && c.unseen() > 0 {
				t.Fatalf("seed %d: at step %d, a loss of %v is unseen", seed, c.now, c.unseen())
			}
		}
	}
}

func TestHealthyLinkAddsLittleDoubt(t *testing.T) {
	for steady, most := range map[bool]time.Duration{false: 202 * ms, true: ProvenTrip + 2*ms} {
		c, k := newCourt(), &Witness{Steady: steady}
		for range 20_000 {
			c.ask(k, 100, 100)
			c.step(0)
		}
		checked := c.Checked(c.ours(c.now))
		if allowed := c.allowed[c.now] - c.allowed[1000]; checked.Hidden > most || checked.At != c.ours(c.now-200) || allowed > 0 {
			t.Errorf("a witness (steady: %v) gives %+v, and %v were allowed for", steady, checked, allowed)
		}
	}
}

func TestJoinedLossesMakeNoFactSeemYounger(t *testing.T) {
	const count = 3 * mostLosses
	var losses Losses
	for at := range Time(count) {
		losses = losses.With(Loss{At: at + 1, Most: ms})
	}
	for at := range Time(count + 1) {
		if got, want := losses.Since(at), time.Duration(count-at)*ms; got < want || got > want && count-at < mostLosses {
			t.Errorf("since %d, %v were lost, and not %v", at, want, got)
		}
	}
}
