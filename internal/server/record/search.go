package record

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// Find gives the record of one reply, or nil and what it could not see.
func (l *Log) Find(ctx context.Context, id wire.ReplyID) (_ *Record, c Coverage) {
	text := id.String()
	mayHold := func(s span) bool { return s.FirstMade <= id.Made && id.Made <= s.LastMade }
	v, ok := l.view(ctx, false, func(r *Record) bool { return r.ID == text })
	if !ok {
		return nil, stoppedAt(math.MaxInt64)
	}
	if len(v.waiting) > 0 {
		return &v.waiting[0], c
	}
	c.Damaged = mayHold(v.missed)
	for _, s := range slices.Backward(v.segments) {
		for records := range s.read(mayHold, everySlot, nil, &c.Damaged) {
			if i := slices.IndexFunc(records, func(r Record) bool { return r.ID == text }); i >= 0 {
				return &records[i], Coverage{}
			}
		}
	}
	return nil, c
}

// read yields the records of each block that is wanted, newest block first, and sets damaged if it cannot read one.
func (s *segment) read(wanted func(span) bool, among slots, words []string, damaged *bool) iter.Seq[[]Record] {
	return func(yield func([]Record) bool) {
		if among == 0 || !wanted(s.span) {
			return
		}
		blocks, whole, _ := s.blocks() // It is not whole then.
		*damaged = *damaged || !whole
		for _, b := range slices.Backward(blocks) {
			if among&slotOf(b.span) == 0 || !wanted(b.span) {
				continue
			}
			records, err := b.decode(words)
			if *damaged = *damaged || err != nil; !yield(records) {
				return
			}
		}
	}
}

func (f *Filter) overlaps(s span) bool { return f.FromMs <= s.UntilMs && s.FromMs <= f.UntilMs }

// Coverage says what a search could not see.
type Coverage struct {
	// KeptFromMs is the time since which no record has been deleted.
	KeptFromMs int64 `json:"kept_from_ms,omitempty"`
	// StoppedAtMs is set if the search ran out of time or room. Nothing before it was looked at.
	StoppedAtMs int64 `json:"stopped_at_ms,omitempty"`
	// Damaged says that some records could not be written or read, as with a full disk or after a loss of power.
	Damaged bool `json:"damaged,omitempty"`
}

// With is the coverage of two searches together.
func (c Coverage) With(d Coverage) Coverage {
	return Coverage{max(c.KeptFromMs, d.KeptFromMs), max(c.StoppedAtMs, d.StoppedAtMs), c.Damaged || d.Damaged}
}

// stoppedAt is that of a search which saw nothing.
func stoppedAt(untilMs int64) Coverage {
	return Coverage{StoppedAtMs: min(untilMs, time.Now().UnixMilli())}
}

// keptFromMs allows for a server whose disk was replaced, and one that records nothing.
func (l *Log) keptFromMs(v *view) int64 {
	switch {
	case l.maxBytes == 0:
		return time.Now().UnixMilli()
	case len(v.segments) == 0 || v.segments[0].number == 0: // None has been deleted.
		return l.beganMs.Load()
	}
	return max(l.beganMs.Load(), v.segments[0].span.FromMs)
}

// eachSegment visits those that the filter overlaps, by their latest records, until visit reports false or ctx ends.
func (l *Log) eachSegment(ctx context.Context, v *view, f *Filter, c *Coverage, visit func(s *segment, last bool) bool) {
	c.KeptFromMs, c.Damaged = l.keptFromMs(v), f.overlaps(v.missed)
	if acquire(ctx, l.searching) {
		defer func() { <-l.searching }()
	}
	segments := slices.Clone(v.segments)
	slices.SortStableFunc(segments, func(a, b segment) int { return cmp.Compare(a.span.UntilMs, b.span.UntilMs) })
	for _, s := range slices.Backward(segments) {
		switch {
		case !f.overlaps(s.span):
		case ctx.Err() != nil && s.span == anySpan:
			c.Damaged = true
		case ctx.Err() != nil:
			c.StoppedAtMs = min(s.span.UntilMs, f.UntilMs)
			return
		case !visit(&s, s.number == v.segments[len(v.segments)-1].number):
			return
		}
	}
}

// Search gives the newest records that the filter takes, newest first.
func (l *Log) Search(ctx context.Context, f Filter, limit int) (_ []Record, c Coverage) {
	v, ok := l.view(ctx, false, f.takes)
	if !ok {
		return nil, stoppedAt(f.UntilMs)
	}
	best := newNewest(limit)
	best.add(v.waiting, &f)
	wanted := func(s span) bool { return f.overlaps(s) && best.wants(min(s.UntilMs, f.UntilMs)) }
	l.eachSegment(ctx, &v, &f, &c, func(s *segment, _ bool) bool {
		if !wanted(s.span) {
			return false
		}
		for records := range s.read(wanted, s.slotsFor(&f), f.words(), &c.Damaged) {
			best.add(records, &f)
		}
		return true
	})
	found, room := best.result()
	return found, c.With(room)
}

// Since adds up the replies from that time on, for a Tally of all servers. It decodes only the segment in which that time lies, and damaged ones.
func (l *Log) Since(ctx context.Context, fromMs int64) (_ *Summary, c Coverage) {
	f := Filter{FromMs: fromMs, UntilMs: math.MaxInt64}
	var total Tally
	v, ok := l.view(ctx, true, f.takes)
	if !ok {
		return total.Summary(), stoppedAt(f.UntilMs)
	}
	total.count(v.waiting)
	l.eachSegment(ctx, &v, &f, &c, func(s *segment, last bool) bool {
		var saved Summary
		switch whole := fromMs <= s.span.FromMs && !s.damaged && s.span != anySpan; {
		case whole && last && v.open != nil:
			total.Add(v.open)
		case whole && s.readSummary(&saved) == nil:
			total.Add(&saved)
		default:
			for records := range s.read(f.overlaps, everySlot, nil, &c.Damaged) {
				total.count(slices.DeleteFunc(records, func(r Record) bool { return r.AtMs < fromMs }))
			}
		}
		return true
	})
	return total.part(mostHeldBytes), c
}
