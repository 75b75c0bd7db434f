package client

import "sync/atomic"

// broadcast wakes every goroutine that is waiting for the next event. The zero value is ready to use.
type broadcast struct {
	pending atomic.Pointer[chan struct{}]
}

// next returns a channel that is closed by the first fire after this call.
func (b *broadcast) next() <-chan struct{} {
	for {
		if event := b.pending.Load(); event != nil {
			return *event
		}
		event := make(chan struct{})
		b.pending.CompareAndSwap(nil, &event)
	}
}

func (b *broadcast) fire() {
	if event := b.pending.Swap(nil); event != nil {
		close(*event)
	}
}
