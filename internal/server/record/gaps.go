package record

import (
	"errors"
	"slices"
	"time"
)

// Every reply that is not in the record lies in a gap. A gap is first held in missed, and then in a segment with no blocks,
// which is written again and again until the disk has it. A stop counts as finished only once the disk has them all.

// MissSince makes a gap of the time since then, for replies that will never be added.
func (l *Log) MissSince(from time.Time) { l.miss(between(from.UnixMilli(), time.Now().UnixMilli())) }

func between(fromMs, untilMs int64) span {
	s := noSpan
	s.FromMs, s.UntilMs = min(fromMs, untilMs), max(fromMs, untilMs)
	return s
}

func (l *Log) miss(s span) {
	l.adding.Lock()
	defer l.adding.Unlock()
	l.missed = l.missed.with(s)
}

// noteGap keeps one gap for a whole run of losses.
func (l *Log) noteGap(missed span) error {
	err := l.closeSegment()
	if len(l.segments) == 0 || l.last().bytes > 0 {
		l.addSegment()
	}
	return errors.Join(err, l.last().widenGap(missed))
}

func (l *Log) saveGaps() (err error) {
	for i := range l.segments {
		if s := &l.segments[i]; s.unsaved {
			err = errors.Join(err, s.widenGap(noSpan))
		}
	}
	return err
}

// hasUnsavedGap is only for the writer.
func (l *Log) hasUnsavedGap() bool {
	l.adding.Lock()
	defer l.adding.Unlock()
	return l.missed != noSpan || slices.ContainsFunc(l.segments, func(s segment) bool { return s.unsaved })
}
