package shaped

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/shape"
	"halden.example/bracket/internal/model/wire"
)

// A topk is told to each sensor as a min or a max whose cut lies near the k-th value. The leaders are past that cut, so their bands are as narrow as the accuracy.
//
// A quantile is answered by two counts: enough sensors have floors above a lower bar, and enough have ceilings below an upper one.
// So both bars are told as thresholds. A band as wide as the accuracy is of no use to it, unless it lies between the two.
// journal/planning/ranks.md has the figures behind these constants.
const (
	// The cut of a topk is leaderShare of the accuracy past its level.
	leaderShare = 0.5
	// A quantile's bars are barShare of the accuracy from its level, which leaves the planner a little room to find them.
	barShare = 0.48
	// Straddling a bar costs a sensor's own contact, or that of a cheaper one in its place, up to barWorth.
	barWorth = 3.0
	// A quantile is also told as a min to the sensors above it, and as a max to those below, so that distant bands keep clear of where it may drift.
	// That cut is driftShare of the accuracy past the level, and counts as asked driftRate times as often.
	driftShare, driftRate = 0.7, 0.25
	// A level stands until the value is steadyShare of the accuracy away, so that many bands end together.
	// A quantile's then moves leadShare past the value, which is likely to keep its course.
	steadyShare, leadShare = 0.3, 0.15
	// How far a level moves is measured over levelSamples, and averaged over levelMemory of those.
	levelSamples, levelMemory = 16, 4
)

// level is where a question that ranks stands. Its rounds tell that, since one partition's sensors could not.
type level struct {
	known bool
	at    float64
	// It was at marked at markedAt. volatility is averaged over so many marks.
	marked, volatility, marks float64
	markedAt                  clock.Time
}

// kindOf is the kind of demand that serves an aggregate.
func kindOf(a query.Aggregate) query.Aggregate {
	switch {
	case a == query.Avg:
		return query.Sum
	case a.Descends():
		return query.Max
	case a.Ranks():
		return query.Min
	}
	return a
}

// standsAt takes the level of a round, which is NaN if that did not know it.
func (d *demand) standsAt(now clock.Time, at float64) {
	l := &d.level
	switch samples := float64(now.Sub(l.markedAt)) / float64(d.period); {
	case math.IsNaN(at):
		return
	case !l.known:
		*l = level{known: true, at: at, marked: at, markedAt: now}
	case samples >= levelSamples:
		l.marks = min(l.marks+1, levelMemory)
		l.volatility += (math.Abs(at-l.marked)*math.Sqrt(shape.VolatilitySamples/samples) - l.volatility) / l.marks
		l.marked, l.markedAt = at, now
	}
	if d.rank.K > 0 && math.Abs(at-l.at) > steadyShare/2*d.width {
		l.at = at
	} else if math.Abs(at-l.at) > steadyShare*d.width {
		l.at = at + math.Copysign(leadShare*d.width, at-l.at)
	}
}

// rankTerms is what the question asks of a sensor that is most likely at guess.
func (d *demand) rankTerms(now clock.Time, sensor int32, guess float64, period time.Duration) wire.Extreme {
	at, share, volatility := d.level.at, leaderShare, d.level.volatility
	if d.level.marks == 0 {
		volatility = d.width
	}
	e, scale := d.withoutCut(now, sensor, period, volatility)
	switch {
	case !d.level.known || math.IsInf(guess, 1):
		e.Cut = math.Inf(-1)
		return e
	case d.rank.K > 0:
		e.Vacant = guess < at // Thousands may tie at the level, and need not all be narrow.
	default:
		if share, e.Accuracy, e.Rate = driftShare, 0, driftRate*e.Rate; guess < at {
			at, e.Max = -at, !e.Max
		}
	}
	e.Cut = wire.Shorten((at-share*d.width)/scale, 1, d.width/scale/10)
	return e
}

// bars has those of a quantile, in a sensor's own units. It is empty for any other demand.
func (d *demand) bars(now clock.Time, sensor int32, state *evidence.Sensor, period time.Duration) []wire.Mark {
	if !d.ranks || d.rank.K > 0 || !d.level.known || d.weights.Of(sensor) == 0 {
		return nil
	}
	rate := min(1, d.rate(now)*period.Seconds())
	if prospect.TimeToProbe(state.Lag) <= d.deadline {
		rate *= min(1, barWorth/state.Cost)
	}
	between := unscaled(interval.Interval{Lo: d.level.at - barShare*d.width, Hi: d.level.at + barShare*d.width}, d.weights.Of(sensor))
	lower, upper := wire.Shorten(between.Lo, 1, between.Width()/10), wire.Shorten(between.Hi, -1, between.Width()/10)
	marks := []wire.Mark{{At: math.Nextafter(lower, math.Inf(-1)), Rate: float32(rate)}, {At: upper, Rate: float32(rate)}}
	return slices.DeleteFunc(marks, func(m wire.Mark) bool { return !state.Limits.Contains(m.At) || upper < lower })
}
