// Package mailbox is a queue between goroutines, for writers that must never wait.
package mailbox

import "sync"

// Box has one reader. It has no limit, so its writers must bound what they put.
type Box[T any] struct {
	mu    sync.Mutex
	items []T
	ready chan struct{}
}

// New returns an empty box.
func New[T any]() *Box[T] { return &Box[T]{ready: make(chan struct{}, 1)} }

// Ready has a value if there may be items.
func (b *Box[T]) Ready() <-chan struct{} { return b.ready }

// Put never blocks.
func (b *Box[T]) Put(item T) {
	b.mu.Lock()
	b.items = append(b.items, item)
	b.mu.Unlock()
	select {
	case b.ready <- struct{}{}:
	default:
	}
}

// Take empties the box, and returns its items in order.
func (b *Box[T]) Take() []T {
	b.mu.Lock()
	defer b.mu.Unlock()
	items := b.items
	b.items = nil
	return items
}
