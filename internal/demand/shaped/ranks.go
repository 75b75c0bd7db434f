package shaped

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/shape"
	"halden.example/bracket/internal/wire"
)

// A question that ranks is told to each sensor as a min or a max whose cut lies near the rank's level. A band then either keeps to its
// own side of the cut, or is as narrow as the accuracy. The leaders of a topk are past the cut, so theirs are narrow.
// A quantile is a min to the sensors above its level, and a max to those below. The two cuts overlap, so a sensor must cross both to push twice.

const (
	// The cut of a topk is leaderShare of the accuracy past its level, and each of a quantile's quantileShare.
	leaderShare, quantileShare = 0.5, 0.45
	// The cuts stay where they are until the level has moved by steadyShare of the accuracy, so that the bands of many sensors end together.
	steadyShare = 0.15
	// How far a level moves is measured over levelSamples, and averaged over levelMemory of those.
	levelSamples, levelMemory = 16.0, 4.0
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
	if math.Abs(at-l.at) > steadyShare*d.width {
		l.at = at
	}
}

// rankTerms is what the question asks of a sensor that is most likely at guess.
func (d *demand) rankTerms(now clock.Time, sensor int32, guess float64, period time.Duration) wire.Extreme {
	e, scale := d.withoutCut(now, sensor, period, d.width+d.level.volatility)
	if d.level.marks > 0 {
		e.Volatility = wire.Coarse(d.level.volatility / scale)
	}
	at, share := d.level.at, quantileShare
	switch {
	case !d.level.known || math.IsInf(guess, 1):
		e.Cut = math.Inf(-1)
		return e
	case d.rank.K > 0:
		share, e.Vacant = leaderShare, guess <= at
	case guess < at:
		at, e.Max = -at, !e.Max
	}
	e.Cut = wire.Shorten((at-share*d.width)/scale, 1, d.width/scale/10)
	return e
}
