package shaped

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

const (
	// dipSamples is about how long a fall of the min must last before it counts as usual.
	dipSamples = 10
	// A sensor within witnessBar of the accuracy above the cut would soon cross it, so it becomes a witness instead.
	witnessBar = 0.2
)

// cut is where a min stands, by its members' promises. A max is the min of the negated values.
type cut struct {
	// ceilings and floors are promised. known is the upper ends of the latest evidence, readings included.
	ceilings, floors, known lowestTwo
	usual                   float64
	witnessed, listed       bool
	everSurveyed            bool
	surveyed, due           clock.Time
}

// lowestTwo can give the lowest value of all the sensors but one.
type lowestTwo struct {
	sensor        int32
	first, second float64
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

func (p *Policy) survey(now clock.Time, d *demand) {
	c := &d.cut
	if now < c.due || c.everSurveyed && !p.surveying.allowed(now) {
		return
	}
	p.surveying.spend(now, len(d.members))
	c.everSurveyed = true
	none := lowestTwo{-1, math.Inf(1), math.Inf(1)}
	c.ceilings, c.floors, c.known = none, none, none
	oriented := func(v interval.Interval) interval.Interval {
		if d.kind == query.Max {
			return v.Negate()
		}
		return v
	}
	for _, sensor := range d.members {
		state := &p.store.Sensors[sensor]
		if promise := state.Expected(); promise.Live() && state.SilentSince == clock.Never {
			band := oriented(promise.At(max(state.LatestSample, promise.Start)))
			c.ceilings.add(sensor, band.Hi)
			c.floors.add(sensor, band.Lo)
			c.known.add(sensor, oriented(state.Latest).Hi)
		}
	}
	c.witnessed = c.ceilings.first <= c.known.first+d.width && c.ceilings.sensor >= 0
	if level := min(c.ceilings.first-d.width, c.known.first-d.width/2); level >= c.usual && !math.IsInf(level, 1) {
		c.usual = level
	} else if level < c.usual {
		c.usual += (level - c.usual) * min(1, float64(now.Sub(c.surveyed))/float64(dipSamples*d.period))
	}
	c.surveyed, c.due = now, now.Add(d.refreshGap(10*time.Millisecond))
}

func (p *Policy) extreme(now clock.Time, d *demand, sensor int32) wire.Extreme {
	p.survey(now, d)
	c, unknown := &d.cut, math.Inf(-1)
	e := wire.Extreme{Max: d.kind == query.Max, Accuracy: d.width, Cut: unknown, Usual: unknown, Bar: unknown, Floor: c.floors.without(sensor)}
	ceiling, known := c.ceilings.without(sensor), c.known.without(sensor)
	switch {
	case math.IsInf(ceiling, 1):
		if len(d.members) == 1 {
			e.Bar = ceiling
		}
		return e
	case ceiling <= known+d.width && c.witnessed && sensor != c.ceilings.sensor:
		e.Cut = ceiling - d.width
		e.Bar = e.Cut + witnessBar*d.width
	default:
		e.Cut, e.Bar = min(ceiling-d.width, known-d.width/2), known+d.width/4
		if sensor != c.ceilings.sensor || !c.witnessed {
			e.Cut = min(e.Cut, c.known.first-d.width/2)
		}
	}
	e.Usual = max(e.Cut, c.usual)
	return e
}

// bestWitness is the sensor that read lowest, if the min stands and nobody's promise bounds it closely.
// One contact with it saves probing, at the next sample, every sensor under some loose ceiling.
func (p *Policy) bestWitness(now clock.Time, d *demand) (int32, bool) {
	d.review(now)
	p.survey(now, d)
	return d.cut.known.sensor, !d.cut.witnessed && d.cut.known.sensor >= 0
}
