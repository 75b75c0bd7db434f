package shaped

import (
	"cmp"
	"math"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/shape"
	"halden.example/bracket/internal/model/wire"
)

const (
	// Without a witness, the cut is cutShare of the accuracy below the likely min.
	cutShare = 0.7
	// A min that is asked in appointShare of the samples is worth a contact to give it a witness.
	appointShare = 0.3
)

// cut is where a min stands. A max is the min of the negated values.
type cut struct {
	// ceilings are promised. guesses is where the members most likely are.
	ceilings, guesses lowestTwo
	// volatility is that of the lowest guess.
	volatility float64
}

// lowestTwo can give the lowest value of all the sensors but one.
type lowestTwo struct {
	sensor        int32
	first, second float64
}

// elsewhere stands for the sensors of other partitions.
const noSensor, elsewhere = -1, -2

func noCut() cut {
	none := lowestTwo{noSensor, math.Inf(1), math.Inf(1)}
	return cut{ceilings: none, guesses: none}
}

func (l *lowestTwo) add(sensor int32, v float64) {
	if v < l.first {
		l.sensor, l.first, l.second = sensor, v, l.first
	} else if v < l.second {
		l.second = v
	}
}

func (l *lowestTwo) without(sensor int32) float64 {
	if sensor == l.sensor {
		return l.second
	}
	return l.first
}

func (d *demand) oriented(sensor int32, v interval.Interval) interval.Interval {
	if d.weights != nil {
		v = d.weights.Apply(sensor, v)
	}
	if d.kind == query.Max {
		return v.Negate()
	}
	return v
}

// guess is where the sensor most likely is, or +Inf if it was never read.
func (d *demand) guess(sensor int32, state *evidence.Sensor) float64 {
	v, ok := state.Guess()
	if !ok {
		return math.Inf(1)
	}
	return d.oriented(sensor, interval.Point(v)).Lo
}

func (p *Policy) surveyCut(from, to int) (visits int) {
	s := &p.pass
	for _, sensor := range s.members[from:to] {
		state := p.store.Sensor(sensor)
		if blocks(state) {
			continue
		}
		guess := s.guess(sensor, state)
		s.low.guesses.add(sensor, guess)
		// Its ceiling is above its guess, so most sensors need no closer look.
		if promise := p.store.Expected(state); guess < s.low.ceilings.second && promise.Live() {
			s.low.ceilings.add(sensor, s.oriented(sensor, promise.At(max(state.LatestSample, promise.Start))).Hi)
		}
	}
	return to - from
}

// settleCut takes the survey, and reports whether the min has moved enough to change who is near it.
// It appoints a witness if there is none, which saves finding one in every episode.
func (p *Policy) settleCut(now clock.Time) (moved bool) {
	s, c := &p.pass, &p.pass.low
	if lowest := c.guesses.sensor; lowest >= 0 {
		c.volatility = shape.Volatility(&p.store.Sensor(lowest).Profile) * math.Abs(s.weights.Of(lowest))
		if s.undercut && s.lowest < c.guesses.first {
			c.guesses.add(elsewhere, s.lowest)
			c.ceilings.add(elsewhere, s.lowest+(1-cutShare)*s.width)
		} else if c.ceilings.first > c.guesses.first+s.width && s.expected*s.period.Seconds() > appointShare && now.Sub(s.last) < s.period {
			p.renewals = append(p.renewals, lowest)
		}
	}
	s.told = told{}
	moved, s.cut = math.Abs(c.guesses.first-s.cut.guesses.first) > s.width+c.volatility, *c
	return moved
}

// nearness is how much a min may matter to a sensor, against the others that it serves.
func (d *demand) nearness(sensor int32, state *evidence.Sensor) float64 {
	scale := math.Abs(d.weights.Of(sensor))
	lead := d.guess(sensor, state) - d.cut.guesses.first
	if d.ranks {
		lead = math.Abs(d.guess(sensor, state) - d.level.at)
	}
	if !(lead < math.MaxFloat32) {
		lead = state.Limits.Width() * scale
	}
	return scale / (max(lead, 0) + d.width + d.cut.volatility + tiny)
}

// told is what a min lately told a sensor that is neither its lowest nor its witness.
type told struct {
	wire.Extreme
	until           clock.Time
	period          time.Duration
	lowest, witness int32
}

// extreme tells a sensor where the min stands without it.
func (d *demand) extreme(now clock.Time, sensor int32, state *evidence.Sensor, period time.Duration) wire.Extreme {
	if d.ranks {
		return d.rankTerms(now, sensor, d.guess(sensor, state), period)
	}
	if d.weights != nil {
		return d.without(now, sensor, period)
	}
	t := &d.told
	if now >= t.until || period != t.period {
		*t = told{d.without(now, noSensor, period), now.Add(period / 4), period, d.cut.guesses.sensor, d.cut.ceilings.sensor}
	}
	if sensor == t.lowest || sensor == t.witness {
		return d.without(now, sensor, period)
	}
	return t.Extreme
}

// withoutCut is in the sensor's own units. It also returns what one of those is in the question's.
func (d *demand) withoutCut(now clock.Time, sensor int32, period time.Duration, volatility float64) (_ wire.Extreme, scale float64) {
	weight := cmp.Or(d.weights.Of(sensor), 1) // An edit may have made it zero since the last pass.
	scale = math.Abs(weight)
	return wire.Extreme{
		Max: (d.kind == query.Max) != (weight < 0), Accuracy: wire.Shorten(d.width/scale, -1, d.width/scale/10),
		Rate: wire.Coarse(min(1, d.rate(now)*period.Seconds())), Volatility: wire.Coarse(volatility / scale),
	}, scale
}

func (d *demand) without(now clock.Time, sensor int32, period time.Duration) wire.Extreme {
	e, scale := d.withoutCut(now, sensor, period, d.cut.volatility)
	switch width, level, ceiling := d.width/scale, d.cut.guesses.without(sensor)/scale, d.cut.ceilings.without(sensor)/scale; {
	case len(d.members) == 1:
		e.Cut, e.Vacant = math.MaxFloat32, true
	case math.IsInf(level, 1):
		e.Cut = math.Inf(-1)
	case ceiling <= level+width:
		e.Cut = wire.Shorten(ceiling-width, 1, width/2)
	default:
		e.Cut, e.Vacant = wire.Shorten(level-cutShare*width, 1, width/2), true
	}
	return e
}
