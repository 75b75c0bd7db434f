// Package summary bounds what a standing question's value did over a time, from the replies that were recorded. It does no I/O.
//
// Each server folds its own replies, and the folds are merged in any order. A reply that is present can only move the inner
// side of a maximum or minimum, so that side is always true. The outer side is a claim about all the replies, and is given
// only if none can be missing.
package summary

import (
	"cmp"
	"slices"

	"halden.example/bracket/api"
)

// Subject is a standing question as it is now, and the instants to cover, in Unix milliseconds.
type Subject struct {
	Query            string
	SkipOutOfService bool
	FromMs, UntilMs  int64
	// OverdueMs is the longest time between two replies' instants in which none is taken to be missing.
	OverdueMs int64
}

// SubjectOf allows as long between replies as the question's own state does before it becomes unknown.
func SubjectOf(q *api.Standing, fromMs, untilMs int64) Subject {
	return Subject{q.Query, q.SkipOutOfService, fromMs, untilMs, q.OverdueAfter().Milliseconds() + int64(q.MaxAgeMs)}
}

// Fold is what is kept of some replies. The zero value is empty.
type Fold struct {
	// Replies counts those to the subject, and Edited those to another question of its name.
	Replies, Edited int
	Units           []string
	// Awaited says that a reply of that time may not have been recorded yet.
	Awaited bool
	// Runs covers the instants of Replies. None has a pause within it that is overdue.
	Runs []Stretch
	// Whole is from the replies that have no groups.
	Whole  Series
	Groups map[string]*Series
}

// Stretch is a time in Unix milliseconds, with both its ends.
type Stretch struct {
	FromMs  int64 `json:"from_ms"`
	UntilMs int64 `json:"until_ms"`
}

// Series is one group's part of a Fold.
type Series struct {
	Replies, Yes, No                 int
	MaxLow, MaxHigh, MinLow, MinHigh float64
	First, Last                      Sample
}

// Sample is one group's part of one reply.
type Sample struct {
	AtMs             int64
	Low, High        float64
	Sensors          int
	InventoryVersion uint64
}

// Add takes a reply that left at atMs, if it speaks of one of the subject's instants. The reply's Query must be set.
func (f *Fold) Add(s *Subject, r *api.Reply, skipOutOfService bool, atMs int64) {
	switch atMs = cmp.Or(r.InstantMs, atMs); {
	case atMs < s.FromMs || atMs > s.UntilMs:
		return
	case r.Query != s.Query || skipOutOfService != s.SkipOutOfService:
		f.Edited++
		return
	}
	f.Replies, f.Runs = f.Replies+1, append(f.Runs, Stretch{atMs, atMs})
	if r.Unbounded() { // It is then missing from every series.
		return
	}
	f.addUnit(r.Unit)
	if len(r.Groups) == 0 {
		f.Whole.add(&Sample{atMs, r.Low, r.High, r.Sensors, r.InventoryVersion}, r.Verdict)
	}
	for i := range r.Groups {
		g := &r.Groups[i]
		f.group(g.Value).add(&Sample{atMs, g.Low, g.High, g.Sensors, r.InventoryVersion}, g.Verdict)
	}
}

// Merge takes a fold of other replies.
func (f *Fold) Merge(other *Fold) {
	f.Replies, f.Edited, f.Runs = f.Replies+other.Replies, f.Edited+other.Edited, append(f.Runs, other.Runs...)
	f.Awaited = f.Awaited || other.Awaited
	for _, unit := range other.Units {
		f.addUnit(unit)
	}
	f.Whole.merge(&other.Whole)
	for value, series := range other.Groups {
		f.group(value).merge(series)
	}
}

// JoinRuns makes the fold small enough to send, and leaves the runs in order.
func (f *Fold) JoinRuns(s *Subject) {
	slices.SortFunc(f.Runs, func(a, b Stretch) int { return cmp.Compare(a.FromMs, b.FromMs) })
	joined := f.Runs[:0]
	for _, run := range f.Runs {
		if last := len(joined) - 1; last >= 0 && run.FromMs-joined[last].UntilMs <= s.OverdueMs {
			joined[last].UntilMs = max(joined[last].UntilMs, run.UntilMs)
		} else {
			joined = append(joined, run)
		}
	}
	f.Runs = joined
}

func (f *Fold) addUnit(unit string) {
	if !slices.Contains(f.Units, unit) {
		f.Units = append(f.Units, unit)
	}
}

func (f *Fold) group(value string) *Series {
	series := f.Groups[value]
	if series == nil {
		if f.Groups == nil {
			f.Groups = map[string]*Series{}
		}
		series = new(Series)
		f.Groups[value] = series
	}
	return series
}

func (s *Series) add(one *Sample, verdict api.Verdict) {
	alone := Series{Replies: 1, MaxLow: one.Low, MaxHigh: one.High, MinLow: one.Low, MinHigh: one.High, First: *one, Last: *one}
	switch verdict {
	case api.Yes:
		alone.Yes = 1
	case api.No:
		alone.No = 1
	default:
	}
	s.merge(&alone)
}

func (s *Series) merge(t *Series) {
	if s.Replies == 0 {
		*s = *t
		return
	} else if t.Replies == 0 {
		return
	}
	s.Replies, s.Yes, s.No = s.Replies+t.Replies, s.Yes+t.Yes, s.No+t.No
	s.MaxLow, s.MaxHigh = max(s.MaxLow, t.MaxLow), max(s.MaxHigh, t.MaxHigh)
	s.MinLow, s.MinHigh = min(s.MinLow, t.MinLow), min(s.MinHigh, t.MinHigh)
	if t.First.AtMs < s.First.AtMs {
		s.First = t.First
	}
	if t.Last.AtMs > s.Last.AtMs {
		s.Last = t.Last
	}
}
