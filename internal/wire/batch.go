package wire

import "iter"

// BatchEntries keeps a message well under the size that a link accepts.
const BatchEntries = 2048

// Entries is about how many sensors the frame speaks of.
func (f *Frame) Entries() int { return 1 + len(f.Reports) + len(f.Promises) + len(f.Health) }

// Entries is about how many sensors the order speaks of.
func (o *Order) Entries() int {
	if o.Roster != nil {
		return 1 + len(o.Roster.Sensors)
	}
	return 1 + len(o.Commands)
}

// Batches splits orders into runs that each fit one message.
func Batches[T any](items []T, entries func(*T) int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		first, size := 0, 0
		for i := range items {
			if size += entries(&items[i]); size >= BatchEntries || i == len(items)-1 {
				if !yield(items[first : i+1 : i+1]) {
					return
				}
				first, size = i+1, 0
			}
		}
	}
}
