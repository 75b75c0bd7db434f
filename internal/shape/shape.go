// Package shape chooses a sensor's next promise from the server's terms and the sensor's own profile.
// A sensor runs it when it is probed, and a server when it acknowledges a push.
package shape

import (
	"math"
	"sort"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

const (
	// calmRate is a rate of exits that is too low to matter much.
	calmRate = 0.01
	// A band starts narrow only if it is left less often than rampBelow, and narrowing it raises that about as it would
	// for a random walk. It then takes rampShare of its expected life to grow halfway, to rampWidth times the steady width.
	rampBelow, rampSteep = 0.15, 3
	rampShare, rampWidth = 0.055, 1.1
	// A band that follows a trend is taken to slide for up to sweepLives times its expected life.
	sweepLives = 2
	// floorShare of its lead over the cut is what a sensor gives up, in case the min rises.
	floorShare = 0.5
	// A witness pushes for witnessLease times as long as the others.
	witnessLease = 8
)

// Choose returns a promise for a sensor that read value at sample k, with no Number yet. It returns false for no promise.
func Choose(terms *wire.Terms, p *wire.Profile, limits interval.Interval, k int64, value float64) (wire.Promise, bool) {
	if !limits.Contains(value) {
		return wire.Promise{}, false
	}
	promise, ok := choose(terms, p, limits, k, value)
	return promise, ok && promise.Sound()
}

func choose(terms *wire.Terms, p *wire.Profile, limits interval.Interval, k int64, value float64) (wire.Promise, bool) {
	half := terms.Width / 2
	promise := wire.Promise{Start: k, Lo: value - half, Hi: value + half, Shrink: terms.Shrink, PushUntil: wire.Forever}
	if terms.Rule != wire.Priced {
		return promise, terms.Rule == wire.Stream || terms.Rule == wire.Centred
	}
	if !Known(p) {
		return promise, false
	}
	promise.PushUntil = k + terms.PushFor
	band := limits
	if half > 0 {
		band = interval.Interval{Lo: promise.Lo, Hi: promise.Hi}
	}
	if len(terms.Marks) == 0 && len(terms.Extremes) == 0 {
		if terms.Price > 0 {
			return taking(Cheapest(p, terms.Price), promise, p, value), true
		} else if half == 0 {
			half = halfFor(p, calmRate/4)
		}
		promise.Lo, promise.Hi, promise.Slope = value-half, value+half, p.Trend
		return promise, true
	}
	for i := range terms.Extremes {
		e := &terms.Extremes[i]
		witness := value < e.Bar
		if e.Max {
			band, witness = band.Meet(aboveCut(e, p, -value).Negate()), -value < e.Bar
		} else {
			band = band.Meet(aboveCut(e, p, value))
		}
		// If a witness lapsed, a short deadline would leave no time to find out how few others need a probe.
		if witness {
			promise.PushUntil = k + witnessLease*terms.PushFor
		}
	}
	if len(terms.Marks) > 0 || terms.Price > 0 {
		fixed, cost := priced(terms, p, limits, value)
		// Far from every mark and cut, a band may as well follow a trend or keep to a haunt.
		if terms.Price > 0 {
			if free, freeCost, swept := unbound(promise, terms, p, value); freeCost < cost && band.Meet(swept) == limits.Meet(swept) {
				return free, true
			}
		}
		band = band.Meet(fixed)
	}
	promise.Lo, promise.Hi = band.Lo, band.Hi
	return promise, band.Contains(value)
}

// unbound is the promise that the price on width alone would give. It returns what that costs with the marks
// that it takes in or slides across, and the range that it is likely to sweep.
func unbound(promise wire.Promise, terms *wire.Terms, p *wire.Profile, value float64) (_ wire.Promise, cost float64, swept interval.Interval) {
	option := Cheapest(p, terms.Price)
	promise = taking(option, promise, p, value)
	swept = interval.Interval{Lo: promise.Lo, Hi: promise.Hi}
	inside := 1.0
	if slide := promise.Slope * sweepLives / max(option.Exits, calmRate); slide != 0 {
		inside = swept.Width() / (swept.Width() + math.Abs(slide)/sweepLives)
		swept = swept.Hull(interval.Interval{Lo: swept.Lo + slide, Hi: swept.Hi + slide})
	}
	cost = option.Exits + terms.Price*option.Width
	for _, mark := range terms.Marks {
		if swept.Lo <= mark.At && mark.At < swept.Hi {
			cost += inside * float64(mark.Rate)
		}
	}
	return promise, cost, swept
}

// taking completes a promise when only its width matters, so that it is free to move, or to leave out a stray value.
func taking(option Option, promise wire.Promise, p *wire.Profile, value float64) wire.Promise {
	if h := option.Haunt; h != nil {
		promise.Lo, promise.Hi, promise.Pattern = h.Lo, h.Hi, h.Pattern
		if !promise.At(promise.Start).Contains(value) {
			promise.Start++
		}
		return promise
	}
	half := option.Width / 2
	// A wandering value takes time to get far, so its band can start narrow and end a little wider.
	if half > 0 && option.Exits < rampBelow && ExitRate(p, 0.6*half) < rampSteep*option.Exits {
		half, promise.Ramp = rampWidth*half, min(rampShare/option.Exits, 8)
	}
	promise.Lo, promise.Hi, promise.Slope = value-half, value+half, p.Trend
	return promise
}

// priced chooses each end of the band by itself: the exits through it, against the width and the marks that it takes in.
func priced(terms *wire.Terms, p *wire.Profile, limits interval.Interval, value float64) (band interval.Interval, cost float64) {
	above := sort.Search(len(terms.Marks), func(i int) bool { return terms.Marks[i].At >= value })
	lo, below := edge(terms, p, value, limits.Lo, above-1, -1)
	hi, beyond := edge(terms, p, value, limits.Hi, above, 1)
	return interval.Interval{Lo: lo, Hi: hi}, below + beyond
}

// edge walks from the value towards a limit, past the profile's rungs and the marks from the given one on.
// It returns the best place to end a band, and what that half of the band costs.
func edge(terms *wire.Terms, p *wire.Profile, value, limit float64, mark, direction int) (best, least float64) {
	sign := float64(direction)
	best, least = value, math.Inf(1)
	holding, rung := 0.0, p.Least
	for at, last := value, false; ; {
		distance := math.Abs(at - value)
		exits := 0.0
		if at != limit {
			exits = ExitRate(p, distance) / 2
			if drift := sign * p.Trend; drift > 0 {
				exits += drift / (distance + drift)
			}
		}
		held := holding + terms.Price*distance
		if exits+held < least {
			best, least = at, exits+held
		}
		if held >= least || at == limit {
			return best, least
		}
		if last {
			holding, mark = holding+float64(terms.Marks[mark].Rate), mark+direction
		}
		// Rounding can leave the distance well short of the rung that it was meant to reach.
		if !last && at != value {
			distance = max(distance, rung)
		}
		for rung <= distance*1.01 {
			rung *= max(p.Ratio, 1.1)
		}
		if at, last = value+sign*rung, false; sign*at >= sign*limit || at == value {
			at = limit
		}
		if mark >= 0 && mark < len(terms.Marks) {
			short := terms.Marks[mark].At
			if direction < 0 {
				short = math.Nextafter(short, math.Inf(1))
			}
			if sign*short <= sign*at {
				at, last = short, true
			}
		}
	}
}

// aboveCut is the band that serves a min.
func aboveCut(e *wire.Extreme, p *wire.Profile, value float64) interval.Interval {
	calm := halfFor(p, calmRate) + math.Abs(p.Trend)/math.Sqrt(calmRate)
	if value < e.Bar {
		// A witness keeps its ceiling within reach of the others' floors if it can, since raising those takes probes.
		floor := min(max(e.Floor, value-0.8*e.Accuracy), value-e.Accuracy/2)
		return interval.Interval{Lo: floor, Hi: max(value, floor+e.Accuracy*(1-1e-9))}
	}
	floor := value - 1.5*calm
	if cut := e.Cut; !math.IsInf(cut, -1) {
		if value > e.Usual+e.Accuracy/4 {
			cut = e.Usual
		}
		floor = min(value, cut+floorShare*(value-cut))
	}
	// The loose ceiling bounds the min if the witness is lost, and reports the end of a dip.
	return interval.Interval{Lo: floor, Hi: value + 3*calm + (value - floor)}
}
