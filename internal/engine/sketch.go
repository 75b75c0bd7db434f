package engine

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
)

// sketch is a compact copy of a layout's evidence, made once in each sample for all the counts over it.
// Whatever the threshold, it shows most sensors to be on one side, without a visit to the scattered originals.
type sketch struct {
	parts   []sketchedPart
	sensors []sketchedSensor
}

type sketchedPart struct {
	validity
	sample int64
	// A need of vouches has been noted for stride and deadlineMs. It is zero if no member has any.
	stride     uint16
	deadlineMs uint16
}

// sketchedSensor has the sensor's interval, and the one that decides how often it needs a vouch.
type sketchedSensor struct{ have, vouched coarse }

// coarse is an interval rounded outward.
type coarse struct{ lo, hi float32 }

func coarsen(v interval.Interval) coarse {
	c := coarse{float32(v.Lo), float32(v.Hi)}
	if float64(c.lo) > v.Lo {
		c.lo = math.Nextafter32(c.lo, float32(math.Inf(-1)))
	}
	if float64(c.hi) < v.Hi {
		c.hi = math.Nextafter32(c.hi, float32(math.Inf(1)))
	}
	return c
}

func (c coarse) interval() interval.Interval {
	return interval.Interval{Lo: float64(c.lo), Hi: float64(c.hi)}
}

// redraw brings a part's sketch to the round's instant, unless that is older or on a sample boundary.
func (e *Engine) redraw(r *round, g *group, index int32) bool {
	p, drawn := &g.parts[index], &g.sketch.parts[index]
	if r.instant < drawn.from && drawn.until != 0 {
		return false
	}
	view := e.store.View(p.bank, r.instant)
	if !view.Known || view.First != view.Last || view.Ends <= r.instant {
		return false
	}
	*drawn = sketchedPart{validity: validity{r.instant, view.Ends, p.station, e.store.Upsets[p.station]}, sample: view.Last}
	for i := p.first; i < p.end; i++ {
		have, basis, _ := view.At(g.members[i])
		vouched, needy := e.vouchedFor(g.members[i], have, basis)
		if needy {
			drawn.stride = strides + 1
		} else {
			vouched = interval.Point(math.Inf(1))
		}
		g.sketch.sensors[i] = sketchedSensor{coarsen(have), coarsen(vouched)}
	}
	return true
}

// settleBySketch settles what the sketch can of a part, and reports false if there is none for the round's instant.
func (e *Engine) settleBySketch(now clock.Time, r *round, g *group, index int32, out *settledPart) (work time.Duration, ok bool) {
	p, drawn, q := &g.parts[index], &g.sketch.parts[index], r.lane.question
	if !e.holds(&drawn.validity, r) {
		if work = partWork + time.Duration(p.end-p.first)*sensorWork; !e.redraw(r, g, index) {
			return keptWork, false
		}
	}
	*out = settledPart{validity: drawn.validity, deadlineMs: r.lane.deadlineMs}
	sensors := g.sketch.sensors[p.first:p.end]
	for i := range sensors {
		if term := q.Term(sensors[i].have.interval()); term.Lo != term.Hi {
			out.unsettled |= 1 << i
		} else if term.Lo == 1 {
			out.count++
		}
	}
	sooner := drawn.deadlineMs == 0 || r.lane.deadlineMs < drawn.deadlineMs
	if drawn.stride > 1 || drawn.stride == 1 && sooner {
		margin := math.Inf(1)
		for i := range sensors {
			if m := marginOf(q, sensors[i].vouched.interval()); m < margin {
				margin = m
			}
		}
		if stride := uint16(p.strideAt(margin)); stride < drawn.stride || sooner {
			e.needs[p.bank].note(now, drawn.sample, int(stride), r.lane.deadline)
			if drawn.stride = min(drawn.stride, stride); sooner {
				drawn.deadlineMs = r.lane.deadlineMs
			}
		}
	}
	return work + time.Duration(len(sensors))*glanceWork, true
}
