package shaped

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// A demand that uses each sensor's own number is kept in the terms of its question, such as multiples of a rating, and is turned into
// a sensor's own units when that is contacted. So count(load > 1.2 * rating) is one threshold, at 1.2, whatever the ratings are.

// eachTest gives a count's one or two tests, with the key of each one's demand. own is nil if every sensor has the same threshold.
func eachTest(q *query.Question, set *query.Set, visit func(k key, test query.Comparison, own *query.OwnTest)) {
	k := key{set: set.Key, kind: query.Count}
	if q.Thresholds == nil {
		for _, test := range q.Tests() {
			visit(k, test, nil)
		}
		return
	}
	for _, test := range q.Thresholds.Tests {
		if k.form = test.Form; k.form == "" {
			visit(k, test.Comparison, nil)
		} else {
			visit(k, test.Comparison, &test)
		}
	}
}

// scaleOf is what a sensor's threshold is for each unit of a place. It is zero if no place means anything for the sensor.
func (t *thresholds) scaleOf(sensor int32) float64 {
	if t.own == nil {
		return 1
	}
	if scale := t.own.Scale(sensor); math.Abs(scale) < math.MaxFloat32 {
		return scale
	}
	return 0
}

func unscaled(v interval.Interval, scale float64) interval.Interval {
	return interval.Point(v.Lo / scale).Hull(interval.Point(v.Hi / scale))
}

// include makes room for the thresholds that lie within a member's limits.
func (t *thresholds) include(sensor int32, limits interval.Interval) {
	if scale := t.scaleOf(sensor); scale != 0 {
		t.limits = t.limits.Hull(unscaled(limits, scale))
	}
}

// marksFor is near, in a sensor's own units.
func (t *thresholds) marksFor(now clock.Time, sensor int32, state *evidence.Sensor, period time.Duration) (marks []wire.Mark, price float64) {
	if t.own == nil {
		return t.near(now, state.Latest, state.Cost, period)
	}
	scale := t.scaleOf(sensor)
	if scale == 0 {
		return t.markAtZero(now, sensor, period), 0
	}
	marks, price = t.near(now, unscaled(state.Latest, scale), state.Cost, period)
	for i := range marks {
		marks[i].At = scaledCut(marks[i].At, scale)
	}
	if scale < 0 {
		slices.Reverse(marks)
	}
	for i := len(marks) - 1; i > 0; i-- {
		if marks[i-1].At >= marks[i].At { // Rounding has joined them.
			marks = slices.Delete(marks, i-1, i)
		}
	}
	return marks, price / math.Abs(scale)
}

// markAtZero is for a sensor whose number is zero, since every multiple of that is the same threshold.
func (t *thresholds) markAtZero(now clock.Time, sensor int32, period time.Duration) []wire.Mark {
	if t.own.Scale(sensor) != 0 || len(t.seen) == 0 {
		return nil
	}
	rate := 0.0
	for i := range t.seen[:min(len(t.seen), maxMarks)] {
		rate += t.rate(now, &t.seen[i])
	}
	return []wire.Mark{{At: query.Comparison{Operator: t.operator}.Cut(), Rate: float32(min(1, rate*period.Seconds()))}}
}

// scaledCut keeps a cut that is just below a round number just below one. A band that ends there must not straddle the real threshold.
func scaledCut(cut, scale float64) float64 {
	limit, _ := query.Rounded(cut)
	own, _ := query.Rounded(limit * scale)
	if (cut < limit || cut == -math.SmallestNonzeroFloat64) == (scale > 0) {
		return math.Nextafter(zeroIfTiny(own), math.Inf(-1))
	}
	return zeroIfTiny(own)
}

func zeroIfTiny(v float64) float64 {
	if math.Abs(v) < tiny {
		return 0
	}
	return v
}
