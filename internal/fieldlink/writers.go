package fieldlink

import (
	"sync"
	"time"
)

// stallAfter is how long a write may take before it is put down to a full socket.
const stallAfter = 5 * time.Millisecond

// writers writes for any number of streams with a few goroutines. With one for each stream, a message to
// thousands would put them all ahead of the beats in the scheduler's queue, and the other servers would find this one silent.
type writers struct {
	mu    sync.Mutex
	ready []*stream
	// spare is how many more goroutines may start.
	spare int
}

func (w *writers) schedule(s *stream) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ready = append(w.ready, s)
	if w.spare > 0 {
		w.spare--
		go w.work()
	}
}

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
		w.spare++
		return nil
	}
	s, w.ready[0], w.ready = w.ready[0], nil, w.ready[1:]
	return s
}
