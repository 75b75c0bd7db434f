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
	// OverdueMs is a pause that no question calls overdue. An older release judges every pause by it.
	OverdueMs int64
	// ReachMs is how far apart the instants of the question, as it is now, can be.
	ReachMs int64
}

// SubjectOf takes the question as it is now.
func SubjectOf(q *api.Standing, fromMs, untilMs int64) Subject {
	return Subject{q.Query, q.SkipOutOfService, fromMs, untilMs, api.StandingGrace.Milliseconds(), reachOf(q)}
}

// reachOf is also the longest that a reply can leave after its instant.
func reachOf(q *api.Standing) int64 { return q.OverdueAfter().Milliseconds() + int64(q.MaxAgeMs) }

// Fold is what is kept of some replies. The zero value is empty.
type Fold struct {
	// Replies counts those to the subject, and Edited those to another question of its name.
	Replies, Edited int
	Units           []string
	// Awaited says that a reply of that time may not have been recorded yet.
	Awaited bool
	// Runs covers the times when the subject was asked, also for other instants.
	Runs []Run
	// ReachMs is the greatest that the question had at any of those.
	ReachMs int64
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
	// ReachMs is that of the question as it was then. An older release gives none.
	ReachMs int64
}

// Add takes a reply to q, which is the question as it was then. The reply left at leftMs.
func (f *Fold) Add(s *Subject, q *api.Standing, r *api.Reply, leftMs int64) {
	atMs, same := cmp.Or(r.InstantMs, leftMs), q.Query == s.Query && q.SkipOutOfService == s.SkipOutOfService
	if same {
		f.Runs, f.ReachMs = append(f.Runs, runOf(q, atMs, leftMs)), max(f.ReachMs, reachOf(q))
	}
	switch {
	case atMs < s.FromMs || atMs > s.UntilMs:
		return
	case !same:
		f.Edited++
		return
	}
	f.Replies++
	if r.Unbounded() { // It is then missing from every series.
		return
	}
	f.addUnit(r.Unit)
	if len(r.Groups) == 0 {
		f.Whole.add(&Sample{atMs, r.Low, r.High, r.Sensors, r.InventoryVersion, reachOf(q)}, r.Verdict)
	}
	for i := range r.Groups {
		g := &r.Groups[i]
		f.group(g.Value).add(&Sample{atMs, g.Low, g.High, g.Sensors, r.InventoryVersion, reachOf(q)}, g.Verdict)
	}
}

// Merge takes folds of other replies.
func (f *Fold) Merge(others ...*Fold) {
	for _, other := range others {
		f.merge(other)
	}
}

func (f *Fold) merge(other *Fold) {
	f.Replies, f.Edited, f.Runs = f.Replies+other.Replies, f.Edited+other.Edited, append(f.Runs, other.Runs...)
	f.Awaited, f.ReachMs = f.Awaited || other.Awaited, max(f.ReachMs, other.ReachMs)
	for _, unit := range other.Units {
		f.addUnit(unit)
	}
	f.Whole.merge(&other.Whole)
	for value, series := range other.Groups {
		f.group(value).merge(series)
	}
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
