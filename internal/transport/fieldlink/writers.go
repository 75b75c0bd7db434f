package fieldlink

import (
	"sync"
	"time"
)

const (
	// stallAfter is how long a write may take before it is put down to a full socket.
	stallAfter = 5 * time.Millisecond
	// streamsPerWriter may wait before another goroutine starts. Waking a thread costs more than several writes.
	streamsPerWriter = 16
)

// writers writes for any number of streams with a few goroutines. With one for each stream, a message to
// thousands would put them all ahead of the beats in the scheduler's queue, and the other servers would find this one silent.
type writers struct {
	mu    sync.Mutex
	ready []*stream
	// running counts the goroutines, apart from those that have stalled.
	running, most int
	// While it is held, no goroutine starts.
	held bool
}

func (w *writers) schedule(s *stream) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ready = append(w.ready, s)
	w.start()
}

func (w *writers) start() {
	for !w.held && w.running < w.most && len(w.ready) > w.running*streamsPerWriter {
		w.running++
		go w.work()
	}
}

func (w *writers) hold(held bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.held = held
	w.start()
}

// Hold lets messages gather until Release, so that those of several partitions to one link share a write.
func (h *Hub) Hold() { h.writers.hold(true) }

// Release ends a Hold.
func (h *Hub) Release() { h.writers.hold(false) }

func (w *writers) work() {
	for s := w.next(); s != nil; s = w.next() {
		relief := time.AfterFunc(stallAfter, w.work)
		s.flush()
		if !relief.Stop() {
			return
		}
	}
}

// next gives up the goroutine's place if no stream is ready.
func (w *writers) next() (s *stream) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.ready) == 0 {
		w.running--
		return nil
	}
	s, w.ready[0], w.ready = w.ready[0], nil, w.ready[1:]
	return s
}
