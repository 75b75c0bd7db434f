package check

import (
	"container/heap"
	"math"
	"time"

	"halden.example/bracket/internal/lab/workload"
)

const never = time.Duration(math.MaxInt64)

// sweep moves the true values of one question's sensors forward through time.
type sweep struct {
	tracks     []*track
	due        cohortHeap
	old, terms []float64
	// For skew after a sample is taken, pick chooses between it and the one before.
	skew time.Duration
	pick func(a, b float64) float64
}

// track is one group's part of a sweep. Its slices run parallel to sensors.
type track struct {
	group
	aggregate string
	limits    []span
	values    []float64
	gauge     gauge
	// term is nil unless the question is of something other than the values. It is what a sensor in a span adds.
	term func(place int, v span) span
	// spoiled is the places of the sensors that ever read badly or out of range.
	spoiled []int32
	// deadbands has those of the sensors that declare one.
	deadbands []deadband
	// whenAsked is the places of the sensors that are read so.
	whenAsked []int32
}

// cohort is a run of a track's sensors that sample at the same instants.
type cohort struct {
	track         *track
	number, first int
	series        []*workload.Series
	period        time.Duration
	sampled       bool
	next          time.Duration
}

// newSweep prepares q's sensors. For a count, limits are all that will be asked about.
func (j *judge) newSweep(q *question, groups []group, limits []float64, skew time.Duration, pick func(a, b float64) float64) *sweep {
	s := &sweep{skew: skew, pick: pick}
	for _, g := range groups {
		t := &track{group: g, aggregate: q.aggregate, limits: make([]span, len(g.sensors)), values: make([]float64, len(g.sensors))}
		cohorts := j.cohorts(t)
		t.deadbands, t.whenAsked = j.deadbandsOf(g.sensors), j.whenAskedAmong(g.sensors)
		t.term = termOf(q, g)
		t.gauge = newGauge(q, t.term != nil, limits, len(cohorts), len(g.sensors))
		s.tracks, s.due = append(s.tracks, t), append(s.due, cohorts...)
	}
	return s
}

func newGauge(q *question, ofTerms bool, limits []float64, cohorts, sensors int) gauge {
	switch {
	case q.aggregate == "count" && !ofTerms:
		return newCounter(q.test.operator, limits)
	case q.aggregate == "spread":
		return new(spreader)
	case q.ranks():
		return newRanker(q, sensors)
	}
	return newFolder(q.aggregate, cohorts, sensors)
}

func termOf(q *question, g group) func(int, span) span {
	passes := func(v float64) bool { return q.test.holds(v) || q.otherSide.holds(v) }
	switch {
	case g.own.tests != nil:
		return g.ownCount
	case g.weights != nil:
		return func(place int, v span) span {
			a, b := g.weights[place]*v.low, g.weights[place]*v.high
			return span{min(a, b), max(a, b)}
		}
	case q.otherSide.operator != "":
		return func(_ int, v span) (term span) {
			if q.test.holds(v.low) && q.test.holds(v.high) || q.otherSide.holds(v.low) && q.otherSide.holds(v.high) {
				term.low = 1
			}
			if passes(v.low) || passes(v.high) {
				term.high = 1
			}
			return term
		}
	}
	return nil
}

// adds is what a sensor gives the gauge when it has that value.
func (t *track) adds(place int, v float64) float64 {
	if t.term == nil {
		return v
	}
	return t.term(place, span{v, v}).low
}

func (j *judge) cohorts(t *track) []*cohort {
	const largest = 1000
	var cohorts []*cohort
	var c *cohort
	for i, sensor := range t.sensors {
		spec, truth := &j.Inventory.List()[sensor], &j.Truth[sensor]
		t.limits[i] = span{spec.Limits.Lo, spec.Limits.Hi}
		if j.spells != nil && j.spells[sensor] != nil {
			t.spoiled = append(t.spoiled, int32(i))
		}
		if c == nil || c.series[0].Phase != truth.Phase || len(truth.Times) > 0 || c.period != spec.Period || len(c.series) == largest {
			c = &cohort{track: t, number: len(cohorts), first: i, period: spec.Period, next: -never}
			cohorts = append(cohorts, c)
		}
		c.series = append(c.series, truth)
	}
	return cohorts
}

// nextChange is when a value may next change.
func (s *sweep) nextChange() time.Duration { return s.due[0].next }

// advance brings every sensor to the sample that is current at now.
func (s *sweep) advance(now time.Duration) {
	for s.nextChange() <= now {
		c := s.due[0]
		timing := c.series[0]
		k, lingering := timing.SampleAt(now, c.period), timing.SampleAt(now-s.skew, c.period)
		values := c.track.values[c.first : c.first+len(c.series)]
		var old []float64
		if c.sampled {
			s.old = append(s.old[:0], values...)
			for i := 0; i < len(values) && c.track.term != nil; i++ {
				s.old[i] = c.track.adds(c.first+i, values[i])
			}
			old = s.old
		}
		s.terms = s.terms[:0]
		for i, series := range c.series {
			limits := c.track.limits[c.first+i]
			values[i] = limits.clamp(series.At(k))
			term := c.track.adds(c.first+i, values[i])
			if lingering != k {
				before := limits.clamp(series.At(lingering))
				if picked := s.pick(term, c.track.adds(c.first+i, before)); picked != term {
					values[i], term = before, picked
				}
			}
			s.terms = append(s.terms, term)
		}
		c.track.gauge.update(c.number, old, s.terms)
		_, next := timing.Measured(now, c.period)
		c.sampled, c.next = true, min(next, timing.TakenAt(lingering+1, c.period)+s.skew)
		heap.Fix(&s.due, 0)
	}
}

type cohortHeap []*cohort

func (h cohortHeap) Len() int           { return len(h) }
func (h cohortHeap) Less(a, b int) bool { return h[a].next < h[b].next }
func (h cohortHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *cohortHeap) Push(c any)        { *h = append(*h, c.(*cohort)) }
func (h *cohortHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
