package summary

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"halden.example/bracket/api"
)

// maxSilences keeps a summary short when servers came and went all day.
const maxSilences = 100

// Summary is what a standing question's replies show of a time.
type Summary struct {
	Query string `json:"query"`
	Unit  string `json:"unit"`
	Stretch
	Replies int `json:"replies"`
	// Edited counts the replies that are left out because the question was another then.
	Edited int `json:"edited,omitempty"`
	// Awaited says that a reply of that time was still being made or agreed, or that the time has not ended.
	Awaited bool `json:"awaited,omitempty"`
	// Silences has the first maxSilences times in which a reply was overdue.
	Silences []Stretch `json:"silences,omitempty"`
	// Groups has one with no value if the question has none.
	Groups []Group `json:"groups"`
}

// Group is the summary of one group.
type Group struct {
	Value   string `json:"value"`
	Replies int    `json:"replies"`
	// Complete says that no reply can be missing for this group.
	Complete bool   `json:"complete"`
	Max      Bounds `json:"max"`
	Min      Bounds `json:"min"`
	// Ever is empty unless the question is a decision.
	Ever api.Verdict `json:"ever,omitempty"`
	// Change is nil if it is refused.
	Change        *Change `json:"change,omitempty"`
	ChangeRefused Refusal `json:"change_refused,omitempty"`
}

// Bounds has nil for a side that is unbounded.
type Bounds struct {
	Low  *float64 `json:"low"`
	High *float64 `json:"high"`
}

// Change bounds the value at the end of its stretch less that at the start.
type Change struct {
	Bounds
	Stretch
}

// Refusal says why a group has no Change.
type Refusal string

// The refusals.
const (
	// MissingReply is a lack of two replies, one at each end of the time.
	MissingReply Refusal = "missing_reply"
	// SensorsChanged includes sensors that cannot be shown to be the same.
	SensorsChanged Refusal = "sensors_changed"
)

// Present is what the question comes to in the present inventory. The zero value is for one that cannot be asked any more.
type Present struct {
	Decision, Grouped bool
	InventoryVersion  uint64
	// Sensors counts each group's.
	Sensors map[string]int
	// Untouched reports whether it is certain that none of a group's present sensors has been edited since that version.
	Untouched func(group string, version uint64) bool
}

// Summary concludes a fold of all the records. With recordsMissing, some of those could not be read.
func (f *Fold) Summary(s *Subject, recordsMissing bool, present *Present) (*Summary, error) {
	if len(f.Units) > 1 {
		return nil, fmt.Errorf("the replies of that time are in different units, %q: ask for a time in which they had one", slices.Sorted(slices.Values(f.Units)))
	}
	silences := f.silences(s)
	sum := &Summary{
		Query: s.Query, Stretch: Stretch{s.FromMs, s.UntilMs}, Replies: f.Replies, Edited: f.Edited, Awaited: f.Awaited,
		Silences: silences[:min(len(silences), maxSilences)], Groups: []Group{},
	}
	if len(f.Units) == 1 {
		sum.Unit = f.Units[0]
	}
	all := map[string]*Series{"": &f.Whole}
	if present.Grouped || len(f.Groups) > 0 {
		for value := range present.Sensors { // A long reply's record may have left one out every time.
			f.group(value)
		}
		all = f.Groups
	}
	for _, value := range slices.Sorted(maps.Keys(all)) {
		series := all[value]
		complete := !recordsMissing && !f.Awaited && len(silences) == 0 && f.Edited == 0 && series.Replies == f.Replies && f.Replies > 0
		g := series.extremes(complete)
		if g.Value = value; present.Decision || series.Yes+series.No > 0 {
			g.Ever = series.ever(complete)
		}
		g.Change, g.ChangeRefused = series.change(s, value, present)
		sum.Groups = append(sum.Groups, g)
	}
	return sum, nil
}

func (s *Series) extremes(complete bool) Group {
	g := Group{Replies: s.Replies, Complete: complete}
	if s.Replies > 0 {
		g.Max.Low, g.Min.High = bound(s.MaxLow), bound(s.MinHigh)
	}
	if complete {
		g.Max.High, g.Min.Low = bound(s.MaxHigh), bound(s.MinLow)
	}
	return g
}

func (s *Series) ever(complete bool) api.Verdict {
	switch {
	case s.Yes > 0:
		return api.Yes
	case complete && s.No == s.Replies:
		return api.No
	}
	return api.Unknown
}

// change needs only its two replies, so one that is missing between them does no harm.
func (s *Series) change(of *Subject, group string, present *Present) (*Change, Refusal) {
	first, last := s.First, s.Last
	switch {
	case first.AtMs == last.AtMs || first.AtMs-of.FromMs > cmp.Or(first.ReachMs, of.ReachMs) || of.UntilMs-last.AtMs > cmp.Or(last.ReachMs, of.ReachMs):
		return nil, MissingReply
	case !present.hasSameSensors(group, first, last):
		return nil, SensorsChanged
	}
	return &Change{Bounds{bound(0 - differenceUp(first.High, last.Low)), bound(differenceUp(last.High, first.Low))}, Stretch{first.AtMs, last.AtMs}}, ""
}

// hasSameSensors does without the old inventories. A present sensor that has not been edited since either reply was in the group
// at both. If that goes for them all, and neither reply had more, each had exactly those.
func (p *Present) hasSameSensors(group string, a, b Sample) bool {
	if a.InventoryVersion == b.InventoryVersion {
		return true
	}
	sensors, found := p.Sensors[group]
	return found && a.Sensors == sensors && b.Sensors == sensors && max(a.InventoryVersion, b.InventoryVersion) <= p.InventoryVersion &&
		p.Untouched(group, min(a.InventoryVersion, b.InventoryVersion))
}

// differenceUp is a - b, rounded up. Like all bounds, they stand for their shortest decimals, so only whole numbers are exact.
func differenceUp(a, b float64) float64 {
	size := math.Abs(a) + math.Abs(b)
	if a == b || a == math.Trunc(a) && b == math.Trunc(b) && size < 1<<53 {
		return a - b
	}
	return a - b + size*0x1p-51
}

func bound(v float64) *float64 {
	if math.Abs(v) < math.MaxFloat64 {
		return &v
	}
	return nil
}
