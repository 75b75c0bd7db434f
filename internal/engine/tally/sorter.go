package tally

import (
	"cmp"
	"math"
	"slices"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/rank"
)

//msgp:ignore Sorter leading ranked

// Sorter makes an Order from terms. It keeps its room from one to the next.
type Sorter struct {
	// Spend, unless it is nil, is told of the work of sorting, and may pause.
	Spend func(work int)
	Arithmetic
	surveys bool
	spreads bool
	k       int
	focus   interval.Interval
	sieves  [classes]rank.Sieve
	leading [classes]leading
	outer   [classes]outermost
}

// leading is the terms of one class that a topk may need.
type leading struct {
	byLow, byHigh rank.Lowest[ranked]
	sensors       int
}

type ranked struct {
	sensor int32
	term   interval.Interval
}

// Reset begins an order. Only a quantile has a focus.
func (s *Sorter) Reset(a Arithmetic, focus interval.Interval) {
	s.Arithmetic, s.k, s.focus, s.surveys = a, a.Question.Rank.K, focus, false
	s.spreads, s.outer = a.Question.Aggregate == query.Spread, [classes]outermost{}
	for i := range classes {
		s.sieves[i].Reset(focus)
		s.leading[i].byLow.Reset(s.k + 1)
		s.leading[i].byHigh.Reset(s.k)
		s.leading[i].sensors = 0
	}
}

// OnlySurvey is for a quantile that has no focus yet. Its order gives true bounds, but is too rough to aim by, so no sensor needs a guess.
func (s *Sorter) OnlySurvey() { s.surveys = s.k == 0 && !s.spreads }

// Surveys reports whether that is so.
func (s *Sorter) Surveys() bool { return s.surveys }

// AddSettled takes many terms of a survey.
func (s *Sorter) AddSettled(terms []interval.Interval) { s.sieves[Settled].AddWithin(terms) }

// Add puts a sensor's term in a class.
func (s *Sorter) Add(class int, sensor int32, term interval.Interval) {
	if s.spreads {
		s.outer[class].add(term)
		return
	}
	if s.k == 0 {
		s.sieves[class].Add(term)
		return
	}
	l := &s.leading[class]
	l.byLow.Add(term.Lo, ranked{sensor, term})
	l.byHigh.Add(term.Hi, ranked{sensor, term})
	l.sensors++
}

// AddAwaited puts an awaited sensor in each of its classes.
func (s *Sorter) AddAwaited(sensor int32, term, coming, hoped, guessed interval.Interval) {
	s.Add(Awaited, sensor, term)
	s.Add(Coming, sensor, coming)
	s.Add(Hoped, sensor, hoped)
	s.Add(Guessed, sensor, guessed)
}

// Near is what a settled term must touch to matter. The others need only be counted, and need no guess. It shrinks as a topk's terms are added.
func (s *Sorter) Near() interval.Interval {
	if s.k == 0 {
		return s.focus
	}
	return interval.Interval{Lo: math.Inf(-1), Hi: max(s.leading[Settled].byLow.Bar, s.leading[Settled].byHigh.Bar)}
}

// NeedsGuess reports whether it matters where in a term its sensor is.
func (s *Sorter) NeedsGuess(term interval.Interval) bool {
	if guessed := &s.outer[Guessed]; s.spreads {
		return term.Lo < term.Hi && (guessed.terms == 0 || term.Lo < guessed.outer.Lo || term.Hi > guessed.outer.Hi)
	}
	if s.k > 0 {
		return term.Lo < min(term.Hi, s.leading[Guessed].byHigh.Bar)
	}
	return !s.surveys && term.Lo < term.Hi && term.Lo <= s.focus.Hi && term.Hi >= s.focus.Lo
}

// AddFar counts the settled sensors on either side of Near.
func (s *Sorter) AddFar(below, above int) {
	for _, class := range [...]int{Settled, Guessed} {
		s.sieves[class].AddFar(below, above)
		s.leading[class].sensors += above
	}
}

// Order ends the work. All the terms lie in hull. A quantile keeps up to exactly ends of each kind as they are.
func (s *Sorter) Order(hull interval.Interval, exactly int, id func(sensor int32) string) *Order {
	o := &Order{Focus: s.focus}
	for i := range o.Classes {
		if s.spreads {
			o.Classes[i] = s.outer[i].class()
			continue
		}
		if s.k > 0 {
			o.Classes[i] = s.leading[i].class(s.Arithmetic, i == Guessed, id)
			continue
		}
		ends, rough := s.sieves[i].Ends(hull, exactly, s.Spend)
		o.Classes[i].Ends, o.Rough = ends, max(o.Rough, rough)
	}
	if s.surveys {
		o.Classes[Guessed].Ends, o.Rough = o.Classes[Settled].Ends.Join(o.Classes[Hoped].Ends), math.Inf(1)
	}
	return o
}

func (l *leading) class(a Arithmetic, endsOnly bool, id func(int32) string) (c Class) {
	kept := slices.Concat(l.byLow.Kept, l.byHigh.Kept)
	slices.SortFunc(kept, func(x, y rank.Keyed[ranked]) int { return cmp.Compare(x.Item.sensor, y.Item.sensor) })
	kept = slices.CompactFunc(kept, func(x, y rank.Keyed[ranked]) bool { return x.Item.sensor == y.Item.sensor })
	lows, highs := make([]float64, len(kept)), make([]float64, len(kept))
	for i, x := range kept {
		if lows[i], highs[i] = x.Item.term.Lo, x.Item.term.Hi; !endsOnly {
			c.Leaders = append(slices.Grow(c.Leaders, len(kept)-i), a.contenderAt(id(x.Item.sensor), x.Item.term))
		}
	}
	if c.Ends = (rank.Ends{Lows: rank.Of(lows), Highs: rank.Of(highs)}); l.sensors > len(kept) {
		others := rank.Steps{{At: math.Inf(1), UpTo: l.sensors - len(kept)}}
		c.Ends = c.Ends.Join(rank.Ends{Lows: others, Highs: others})
	}
	return c
}

// OrderAtLimits is the order of one set when nothing can be learned of its sensors. It is nil unless the question ranks.
func (a Arithmetic) OrderAtLimits(set int, stretched *query.Stretched) *Order {
	if !a.Ranked {
		return nil
	}
	var s Sorter
	s.Reset(a, Everywhere)
	for m := range a.Question.MembersAtLimits(set, stretched) {
		s.Add(Stuck, m.Sensor, a.Term(m.Sensor, m.Limits))
	}
	return s.Order(Everywhere, math.MaxInt, a.Question.ID)
}
