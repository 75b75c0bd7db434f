package desk

import (
	"sync"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Loops knows which of a server's loops are at work. The zero value is ready, and it is safe for concurrent use.
type Loops struct {
	mutex sync.Mutex
	busy  map[any]busyLoop
}

// busyLoop has had no rest since a time. Its latest turn began so long after the one before.
type busyLoop struct {
	since, turnBegan clock.Time
	after            time.Duration
}

// Strain is how hard the busiest loops work.
type Strain struct {
	// Unrested is how long one has had no rest, and Turn how long one keeps its inputs waiting.
	Unrested, Turn time.Duration
}

// Work comes before each turn of a loop.
func (l *Loops) Work(loop any, now clock.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.busy == nil {
		l.busy = map[any]busyLoop{}
	}
	if was, busy := l.busy[loop]; busy {
		l.busy[loop] = busyLoop{since: was.since, turnBegan: now, after: now.Sub(was.turnBegan)}
	} else {
		l.busy[loop] = busyLoop{since: now, turnBegan: now}
	}
}

// Rest is for a loop that has time to spare, or has ended.
func (l *Loops) Rest(loop any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.busy, loop)
}

// Strain is zero if all are at rest.
func (l *Loops) Strain(now clock.Time) (s Strain) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, b := range l.busy {
		s.Unrested, s.Turn = max(s.Unrested, now.Sub(b.since)), max(s.Turn, b.after, now.Sub(b.turnBegan))
	}
	return s
}
