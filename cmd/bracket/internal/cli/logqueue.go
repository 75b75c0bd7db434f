package cli

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	logQueueBytes = 1 << 20
	// logFlushTimeout is how long an unread log may hold up the program's exit.
	logFlushTimeout = time.Second
)

// LogQueue is a writer that never waits, so that a log collector that stalls cannot stop a server or a station.
// When it is full it drops whole messages, and later says how many.
type LogQueue struct {
	mu      sync.Mutex
	queued  bytes.Buffer
	dropped int
	closed  bool
	json    bool

	more, done chan struct{}
}

// NewLogQueue passes what it is given on to out, until it is closed.
func NewLogQueue(out io.Writer) *LogQueue {
	q := &LogQueue{more: make(chan struct{}, 1), done: make(chan struct{})}
	go func() {
		defer close(q.done)
		for range q.more {
			_, _ = out.Write(q.take()) // There is nowhere to report that the log has failed.
		}
	}()
	return q
}

func (q *LogQueue) Write(message []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return 0, io.ErrClosedPipe
	}
	if q.queued.Len() < logQueueBytes {
		q.queued.Write(message)
	} else {
		q.dropped++
	}
	select {
	case q.more <- struct{}{}:
	default:
	}
	return len(message), nil
}

func (q *LogQueue) take() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dropped > 0 {
		if loss := fmt.Sprintf("%d messages were dropped here, because the log was not being read", q.dropped); q.json {
			jsonLog(&q.queued).Warn(loss)
		} else {
			fmt.Fprintln(&q.queued, "WARN", loss)
		}
	}
	messages := q.queued.Bytes()
	q.queued, q.dropped = bytes.Buffer{}, 0
	return messages
}

// Close waits briefly for what is queued to be written.
func (q *LogQueue) Close() {
	q.mu.Lock()
	q.closed = true
	close(q.more)
	q.mu.Unlock()
	select {
	case <-q.done:
	case <-time.After(logFlushTimeout):
	}
}
