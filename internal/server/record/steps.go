package record

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// start is when this log was opened. A machine often boots with its wall clock wrong, and has it set soon afterwards.
type start struct {
	at clock.Time
	// wallMs is that moment by the wall clock, as it was last set.
	wallMs int64
	// These say that the moment is the end of a crash's gap, or the beginning of the whole record.
	endsGap, begins bool
}

// byTheClockMs is the moment by the wall clock as it is set now.
func (s *start) byTheClockMs() int64 { return time.Now().Add(-clock.Now().Sub(s.at)).UnixMilli() }

// followClock dates the start again if the wall clock has been set since.
func (l *Log) followClock() error {
	const leastStepMs = 1000
	wasMs, isMs := l.start.wallMs, l.start.byTheClockMs()
	switch {
	case isMs > wasMs+leastStepMs:
		if l.start.wallMs = isMs; l.start.endsGap {
			l.miss(between(wasMs, isMs))
		}
		if l.start.begins {
			return l.raiseBeginning(isMs)
		}
	case isMs < wasMs-leastStepMs:
		// A crash's gap reaches to the later of these two times, so neither may stay ahead of the clock.
		l.start.wallMs = isMs
		warnOf(l.closeSegment())
		if !l.hasUnsavedGap() {
			return l.touchUnfinished()
		}
	}
	return nil
}
