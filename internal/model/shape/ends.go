package shape

import (
	"cmp"
	"math"
	"slices"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

const (
	// A min takes about volatilityLife samples to rise by one volatility, and longer for more, by the power of one and a half.
	volatilityLife = 50.0
	// Mins that nobody has foreseen come at priorRate, and probe half of the floors that are priorReach volatilities down.
	// One whose cut is unknown counts as blindShare of its rate among those.
	priorRate, priorReach, blindShare = 0.012, 25.0, 0.2
	// A sensor within witnessBar accuracies of the cut can be a witness. A question that has none costs witnessWorth contacts.
	witnessBar, witnessWorth = 1.35, 1.4
	// The witness of a busy min pushes for at least witnessLease samples. If it lapsed, a question might have no time to find a new ceiling first.
	witnessLease = 200
	// A min is busy if it is asked in over busyRate of the samples. A floor then gives up only nearShare of its lead.
	busyRate, nearShare = 0.3, 0.4
)

// The directions from a value to the ends of its band.
const down, up = -1.0, 1.0

// ends prices the ends of a band. Every cost is a rate of contacts: pushes, or probes that the band would draw.
type ends struct {
	terms             *wire.Terms
	curve             *curve
	limits            interval.Interval
	value, volatility float64
}

// floorOf is the direction of the end that a min needs. Times that, values are as a max would see them.
func floorOf(x *wire.Extreme) float64 {
	if x.Max {
		return up
	}
	return down
}

// lead is how far v is on the safe side of a min's cut.
func lead(x *wire.Extreme, v float64) float64 { return -floorOf(x)*v - x.Cut }

// bounds reports whether a band of that width bounds a min by itself. Like an answer, it may be over by rounding.
func (e *ends) bounds(x *wire.Extreme, width float64) bool {
	return width <= x.Accuracy+1e-14*math.Abs(e.value)
}

// exits is the rate at which the value passes one end.
func (e *ends) exits(direction, end float64) float64 {
	if end <= e.limits.Lo && direction == down || end >= e.limits.Hi && direction == up {
		return 0
	}
	p, distance := e.curve.p, direction*(end-e.value)+e.curve.grain/2
	rate := e.curve.exitsAt(max(distance-direction*float64(p.Level), distance/4)) / 2 / e.curve.stride
	if drift := direction * float64(p.Slope); drift > 0 {
		rate += drift / (distance + drift*e.curve.stride) * lasting(p, distance/drift)
	}
	return rate
}

// marked is what the marks between two values cost.
func (e *ends) marked(lo, hi float64) (rate float64) {
	for _, m := range e.terms.Marks {
		if lo <= m.At && m.At < hi {
			rate += float64(m.Rate)
		}
	}
	return rate
}

// overtaken is the rate at which mins would probe a band for its floor, or maxes for its ceiling.
func (e *ends) overtaken(direction, end, width float64) float64 {
	if len(e.terms.Extremes) == 0 {
		return 0
	}
	rate, unforeseen := 0.0, priorRate
	for i := range e.terms.Extremes {
		x := &e.terms.Extremes[i]
		if floorOf(x) != direction || e.bounds(x, width) {
			continue
		}
		switch volatilities, asked := lead(x, end)/(float64(x.Volatility)+tiny), float64(x.Rate); {
		case math.IsInf(x.Cut, -1):
			unforeseen += blindShare * asked
		case volatilities < 0:
			rate += asked
		default:
			rate += asked / (2 + asked*volatilityLife*volatilities*math.Sqrt(volatilities))
		}
	}
	distance := max(0, direction*(end-e.value))
	return rate + unforeseen*distance/(distance+priorReach*e.volatility)
}

func (e *ends) busy(x *wire.Extreme) bool { return float64(x.Rate)*e.curve.stride > busyRate }

func (e *ends) canWitness(x *wire.Extreme) bool { return lead(x, e.value) < witnessBar*x.Accuracy }

// unwitnessed is the cost of the mins that have no witness, and would if the band were narrow enough.
func (e *ends) unwitnessed(width float64) (rate float64) {
	for i := range e.terms.Extremes {
		if x := &e.terms.Extremes[i]; x.Vacant && e.canWitness(x) && !e.bounds(x, width) {
			rate += witnessWorth * float64(x.Rate)
		}
	}
	return rate
}

// held is what one side of a band of that width costs in probes.
func (e *ends) held(direction, end, width float64) float64 {
	return float64(e.terms.Price)*direction*(end-e.value) + e.marked(min(end, e.value), max(end, e.value)) + e.overtaken(direction, end, width)
}

// sweeping is what counts and mins cost a band that slides so far in its expected life.
func (e *ends) sweeping(band interval.Interval, slide float64) float64 {
	swept := band.Hull(interval.Interval{Lo: band.Lo + sweepLives*slide, Hi: band.Hi + sweepLives*slide})
	width := band.Width()
	inside := (width + tiny) / (width + tiny + math.Abs(slide))
	return inside*e.marked(swept.Lo, swept.Hi) + e.overtaken(down, swept.Lo, width) + e.overtaken(up, swept.Hi, width) + e.unwitnessed(width)
}

// short is the furthest value that the sensor can read in a direction without passing the bound.
func (e *ends) short(direction, bound float64) float64 {
	distance := direction * (bound - e.value)
	switch {
	case !(distance > 0):
		return e.value
	case bound <= e.limits.Lo || bound >= e.limits.Hi:
		return min(max(bound, e.limits.Lo), e.limits.Hi)
	case e.curve.grain == 0:
		return bound
	}
	grain, grains := e.curve.p.Grain, math.Round(distance/e.curve.grain)
	if end := grain.Add(e.value, direction*grains); direction*end <= direction*bound {
		return end
	}
	return grain.Add(e.value, direction*(grains-1))
}

// furthest returns the best place for one end of a band that is no witness.
func (e *ends) furthest(direction float64) float64 {
	// A min that stands may drift for long, and would then overtake at once all the floors that hug it.
	most := e.limits.Width()
	for i := range e.terms.Extremes {
		if x := &e.terms.Extremes[i]; floorOf(x) == direction && e.busy(x) && lead(x, e.value) > x.Accuracy {
			most = min(most, x.Accuracy+nearShare*(lead(x, e.value)-x.Accuracy))
		}
	}
	bound, best, least := e.value+direction*most, e.value, math.Inf(1)
	try := func(end float64) (further bool) {
		if further = direction*end < direction*bound; !further {
			end = bound
		}
		end = e.short(direction, end)
		held := e.held(direction, end, math.Inf(1))
		if cost := e.exits(direction, end) + held; cost < least {
			best, least = end, cost
		}
		return further && held < least
	}
	away := func(distance float64) bool { return try(wire.Shorten(e.value+direction*distance, direction, distance)) }
	try(e.value)
	// Distances double, and then close in on the best.
	const mostSteps = 32
	distance := max(e.curve.grain, e.volatility/8)
	for steps := 0; steps < mostSteps && away(distance); steps++ {
		distance *= 2
	}
	for _, ratio := range [...]float64{1.41, 1.19} {
		if distance = direction * (best - e.value); distance > e.curve.grain {
			away(distance*ratio + e.curve.grain/2)
			away(distance / ratio)
		}
	}
	marks := e.terms.Marks
	above, _ := slices.BinarySearchFunc(marks, e.value, func(m wire.Mark, v float64) int { return cmp.Compare(m.At, v) })
	for i := above; direction == up && i < len(marks) && try(marks[i].At); {
		i++
	}
	for i := above - 1; direction == down && i >= 0 && try(math.Nextafter(marks[i].At, math.Inf(1))); {
		i--
	}
	for i := range e.terms.Extremes {
		if x := &e.terms.Extremes[i]; floorOf(x) == direction {
			try(-direction * x.Cut)
		}
	}
	return best
}

// cheapest returns the fixed band that is expected to go longest without a contact of any kind.
func (e *ends) cheapest() (best interval.Interval, least float64, witness bool) {
	cost := func(band interval.Interval) float64 {
		width := band.Width()
		return min(1/e.curve.stride, e.exits(down, band.Lo)+e.exits(up, band.Hi)) + e.held(down, band.Lo, width) + e.held(up, band.Hi, width) + e.unwitnessed(width)
	}
	best = interval.Interval{Lo: e.furthest(down), Hi: e.furthest(up)}
	least = cost(best)
	for i := range e.terms.Extremes {
		x := &e.terms.Extremes[i]
		if !e.canWitness(x) {
			continue
		}
		for _, head := range [...]float64{0.5, 0.35, 0.2, 0.65} {
			direction := floorOf(x)
			ceiling := e.short(-direction, e.value-direction*head*x.Accuracy)
			floor := e.short(direction, ceiling+direction*(x.Accuracy+1e-15*math.Abs(e.value)))
			if band := interval.Point(floor).Hull(interval.Point(ceiling)); cost(band) < least {
				best, least, witness = band, cost(band), x.Vacant && e.busy(x)
			}
		}
	}
	return best, least, witness
}
