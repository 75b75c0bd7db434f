package sim

import (
	"math/bits"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A slot is about a quarter of a millisecond, and the wheel turns once in about two seconds.
	slotBits = 18
	slots    = 1 << 13
)

// Wheel is a timing wheel: a queue of items by time, with constant cost for each. An item is never
// due early, and at most one slot late. The items of one slot keep the order in which they were added.
type Wheel[T any] struct {
	// Ahead, if set, sees all of a slot's items before any is handled, so that their waits for memory can overlap.
	Ahead func(item *T)
	// done is the last slot that has been emptied, counted from time zero.
	done     int64
	slots    [slots][]timed[T]
	occupied [slots / 64]uint64
	// spare holds emptied buffers, so that memory follows the items in flight and not the size of the wheel.
	spare [][]timed[T]
}

type timed[T any] struct {
	slot int64
	item T
}

// NewWheel returns an empty wheel.
func NewWheel[T any](now clock.Time) *Wheel[T] { return &Wheel[T]{done: int64(now) >> slotBits} }

// Add queues an item.
func (w *Wheel[T]) Add(at clock.Time, item T) {
	w.put(timed[T]{max((int64(at)+1<<slotBits-1)>>slotBits, w.done+1), item})
}

func (w *Wheel[T]) put(t timed[T]) {
	i := t.slot & (slots - 1)
	if last := len(w.spare) - 1; w.slots[i] == nil && last >= 0 {
		w.slots[i], w.spare = w.spare[last], w.spare[:last]
	}
	w.slots[i] = append(w.slots[i], t)
	w.occupied[i/64] |= 1 << (i % 64)
}

// Next returns a time before which nothing is due.
func (w *Wheel[T]) Next() clock.Time {
	for slot := w.done + 1; slot <= w.done+slots; slot += 64 - slot&63 {
		if ahead := w.occupied[slot&(slots-1)/64] >> (slot & 63); ahead != 0 {
			return clock.Time(slot+int64(bits.TrailingZeros64(ahead))) << slotBits
		}
	}
	return clock.Never
}

// Run hands over every item that is due by now, with the time at which it fell due. The handler may add more.
func (w *Wheel[T]) Run(now clock.Time, handle func(at clock.Time, item *T)) {
	for w.done < int64(now)>>slotBits {
		at := w.Next()
		if at > now {
			w.done = int64(now) >> slotBits
			return
		}
		w.done = int64(at) >> slotBits
		i := w.done & (slots - 1)
		batch := w.slots[i]
		w.slots[i] = nil
		w.occupied[i/64] &^= 1 << (i % 64)
		for j := 0; j < len(batch) && w.Ahead != nil; j++ {
			w.Ahead(&batch[j].item)
		}
		for j := range batch {
			if batch[j].slot == w.done {
				handle(at, &batch[j].item)
			} else {
				w.put(batch[j]) // It belongs to a later turn.
			}
		}
		clear(batch)
		w.spare = append(w.spare, batch[:0])
	}
}
