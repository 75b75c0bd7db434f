// Package chores shares independent pieces of work between one goroutine and some helpers.
//
// The owner does whatever no helper has begun. So on a machine with no core to spare, it waits for at most one piece of each helper.
package chores

import (
	"sync"
	"sync/atomic"
)

// Batch is some pieces of work that have been started.
type Batch struct {
	pieces int
	do     func(piece int)
	begun  atomic.Int64
	undone sync.WaitGroup
}

// Start has helpers begin to call do once for each piece, in any order.
func Start(pieces, helpers int, do func(piece int)) *Batch {
	b := &Batch{pieces: pieces, do: do}
	b.undone.Add(pieces)
	for range helpers {
		go b.work()
	}
	return b
}

// Finish returns once every piece is done.
func (b *Batch) Finish() {
	b.work()
	b.undone.Wait()
}

func (b *Batch) work() {
	for piece := int(b.begun.Add(1)); piece <= b.pieces; piece = int(b.begun.Add(1)) {
		b.do(piece - 1)
		b.undone.Done()
	}
}
