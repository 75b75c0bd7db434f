package client

import (
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A timer that fired late is remembered for lateFor.
const lateFor = time.Second

// lateness is the most that this process's timers have lately been late by. A crowd's queries set several on their way,
// so it shows a shortage of CPU before their last ones fire. The zero value is ready.
type lateness struct{ latest atomic.Pointer[lateTimer] }

type lateTimer struct {
	by    time.Duration
	until clock.Time
}

func (l *lateness) note(now clock.Time, by time.Duration) {
	if by > max(l.lately(now), time.Millisecond) {
		l.latest.Store(&lateTimer{by, now.Add(lateFor)})
	}
}

func (l *lateness) lately(now clock.Time) time.Duration {
	if t := l.latest.Load(); t != nil && now < t.until {
		return t.by
	}
	return 0
}
