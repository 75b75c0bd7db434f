package shape

import (
	"math"
	"slices"

	"halden.example/bracket/internal/model/wire"
)

// idleRate is what a band as wide as the signal's volatility is expected to cost the sums that nobody has asked yet.
// It is firstRate while the profile is young: those bands are made at a start, just before every question is first asked.
const idleRate, firstRate = 0.0002, 0.012

// ladder has, for mean lives of a band from just over one sample to thousands,
// the half-width that gives it for a unit of noise, and of wander.
var ladder = func() (l [48]struct{ life, exits, noise, wander float64 }) {
	for i := range l {
		life := 1 + 0.2*math.Pow(1.22, float64(i))
		l[i].life, l[i].noise = life, math.Sqrt2*math.Erfinv(1-1/life)
		l[i].exits = 1 / life
		// Siegmund's correction for a random walk that is seen only at samples, bent to reach zero at a life of one.
		l[i].wander = math.Sqrt(life-0.25) - 0.583 - 0.283/(life*life)
	}
	return l
}()

// curve is how often a sensor would leave a band of each half-width.
type curve struct {
	p             *wire.Profile
	grain, stride float64
	// idle is the price of the sums that nobody has asked yet.
	idle        float64
	half, exits [len(ladder)]float64
}

// draw sets the curve of a signal that is looked at once in stride samples. Its rates are for each look.
func (c *curve) draw(p *wire.Profile, stride float64) {
	c.p, c.grain, c.stride = p, p.Grain.Size(), stride
	noise, wander, drift := float64(p.Noise), float64(p.Wander)*math.Sqrt(stride), float64(p.Drift)*stride
	if c.idle = idleRate; p.Young {
		c.idle = firstRate
	}
	c.idle /= Volatility(p)
	jump := float64(p.Jump)
	jumps := min(1, jumpsAgain*float64(p.Jumps)*stride) * jump
	for i := range ladder {
		r := &ladder[i]
		n, w, d := noise*r.noise, wander*r.wander, drift*(r.life-1)
		half := math.Sqrt(n*n+w*w+d*d) + tiny
		c.half[i], c.exits[i] = half, r.exits+(1-r.exits)*(jumps/(jump+half))
	}
}

// Jumps come in bursts, so they are expected at only jumpsAgain of the rate just seen.
const jumpsAgain = 0.7

// jumpsPast has a heavy tail, since one jump says little about the size of the next.
func (c *curve) jumpsPast(half float64) float64 {
	return min(1, jumpsAgain*float64(c.p.Jumps)*c.stride) * float64(c.p.Jump) / (float64(c.p.Jump) + half)
}

// exitsAt is the rate of exits from a band of any half-width.
func (c *curve) exitsAt(half float64) float64 {
	switch i, _ := slices.BinarySearch(c.half[:], half); i {
	case 0:
		return 1 - (1-c.exits[0])*half/c.half[0]
	case len(ladder):
		return c.half[i-1]/half/ladder[i-1].life + c.jumpsPast(half)
	default:
		return c.exits[i-1] + (c.exits[i]-c.exits[i-1])*(half-c.half[i-1])/(c.half[i]-c.half[i-1])
	}
}

// option is a band that a sensor could promise.
type option struct {
	// width is what the band takes from a sum while it holds, and exits the chance that a look ends it.
	width, exits float64
	form         form
	// half is set for a centred band.
	half float64
}

type form uint8

const (
	point form = iota
	pattern
	levelPair
	centred
)

// cost is contacts for each look. A sample that ends a promise is read exactly, and takes no width.
func (o *option) cost(price float64) float64 { return o.exits + price*o.width*(1-o.exits) }

// cheapest returns the band for which exits and a price on width, per sample, cost the least together.
func (c *curve) cheapest(price float64) option {
	price = (price + c.idle) * c.stride
	best := option{exits: min(1, float64(c.p.Moves)*math.Sqrt(c.stride))}
	least := best.exits
	try := func(o option) {
		if cost := o.cost(price); cost < least {
			best, least = o, cost
		}
	}
	if h := &c.p.LevelPair; h.Exits != 0 {
		try(option{width: c.grain * (float64(h.Hi) - float64(h.Lo)), exits: float64(h.Exits), form: levelPair})
		if h.Pattern != 0 {
			try(option{exits: min(1, float64(h.Misses)*c.stride), form: pattern})
		}
	}
	if i := c.cheapestRung(price, least); i >= 0 {
		return option{width: 2*c.half[i] - c.grain, exits: c.exits[i], form: centred, half: c.half[i]}
	}
	return best
}

// cheapestRung is -1 unless a centred band costs under least, which is at most one contact.
func (c *curve) cheapestRung(price, least float64) int {
	best := -1
	for i := range c.half {
		// A band ends on the grain, which on average makes it one grain narrower.
		width := 2*c.half[i] - c.grain
		held := price * width
		if held > least {
			break // Its cost lies between that and one contact, and so does that of each wider band.
		}
		if cost := c.exits[i] + held*(1-c.exits[i]); cost < least && width >= 0 {
			best, least = i, cost
		}
	}
	return best
}

// VolatilitySamples is the span of a Volatility.
const VolatilitySamples = 20

// Volatility is about how far the signal moves in VolatilitySamples.
func Volatility(p *wire.Profile) float64 {
	const samples = VolatilitySamples
	noise, wander, drift := 2*float64(p.Noise), float64(p.Wander), samples*float64(p.Drift)
	volatility := math.Sqrt(noise*noise+samples*wander*wander+drift*drift) + math.Abs(float64(p.Slope))*samples/2
	return max(volatility, p.Grain.Size()/2, float64(p.Jumps)*float64(p.Jump), tiny)
}
