package shaped

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
)

// Where operators keep thinking of new sums, no demand foresees the next, but it is likely to be like the last ones.
// So the first episode of each sum leaves its members a small price, which fades.

const (
	// The price adds up to that of one more such episode, and fades to 1/e in unforeseenMemory.
	unforeseenMemory = 30 * time.Second
	// It is dropped once a band as wide as the sensor's limits would pay under leastUnforeseen contacts a sample.
	leastUnforeseen = 0.005
)

// expectAnother takes what a new sum's episode pays one member, in the units of an account's price.
// To a server that has just started all sums are new, which says nothing of those to come.
func (p *Policy) expectAnother(a *account, price float64) {
	if s := &p.pass; s.episodes == 1 && s.charged == 0 && s.began.Add(-grownUp) > p.born {
		a.unforeseen = float32(min(float64(a.unforeseen)+price*min(1, s.period.Seconds()/unforeseenMemory.Seconds()), mostCharge))
	}
}

// fading is what a lap of the routine scan leaves of each unforeseen price.
type fading struct {
	lapBegan clock.Time
	left     float32
}

func (f *fading) beginLap(now clock.Time) {
	*f = fading{now, float32(math.Exp(-max(0, now.Sub(f.lapBegan).Seconds()) / unforeseenMemory.Seconds()))}
}

func (f *fading) fade(a *account) {
	if a.unforeseen *= f.left; a.unforeseen < leastUnforeseen {
		a.unforeseen = 0
	}
}
