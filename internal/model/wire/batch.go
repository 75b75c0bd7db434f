package wire

import "iter"

// BatchEntries keeps a message well under the size that a link accepts.
const BatchEntries = 2048

// Entries is about how many sensors the frame speaks of.
func (f *Frame) Entries() int {
	entries := 1 + len(f.Reports) + len(f.Promises) + len(f.Health) + len(f.Timings) + len(f.Unread) + len(f.Measured)
	for _, row := range f.Rows {
		entries += len(row.Readings)
	}
	return entries
}

func (o *Order) entries() int {
	if o.SensorList != nil {
		return 1 + len(o.SensorList.Sensors)
	}
	if o.Stated != nil {
		return 1 + len(o.Commands) + len(o.Stated.Sensors)
	}
	return 1 + len(o.Commands)
}

// Batches splits orders into runs that each fit one message.
func Batches(orders []Order) iter.Seq[[]Order] {
	return func(yield func([]Order) bool) {
		first, size := 0, 0
		for i := range orders {
			if size += orders[i].entries(); size >= BatchEntries || i == len(orders)-1 {
				if !yield(orders[first : i+1 : i+1]) {
					return
				}
				first, size = i+1, 0
			}
		}
	}
}
