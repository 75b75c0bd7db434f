package rank

import "math"

// Lowest keeps the items with the lowest keys, in no order. Of those that tie it keeps the first.
type Lowest[T any] struct {
	// Kept is a heap with the highest key first.
	Kept []Keyed[T]
	// Bar is what a key must be below to be kept.
	Bar  float64
	room int
}

// Keyed is an item with its key.
type Keyed[T any] struct {
	Key  float64
	Item T
}

// Reset makes room for n items, which is at least one.
func (l *Lowest[T]) Reset(n int) { *l = Lowest[T]{l.Kept[:0], math.Inf(1), n} }

// Add takes an item whose key is finite.
func (l *Lowest[T]) Add(key float64, item T) {
	if key < l.Bar {
		l.keep(Keyed[T]{key, item})
	}
}

func (l *Lowest[T]) keep(x Keyed[T]) {
	at := 0
	if len(l.Kept) < l.room {
		l.Kept = append(l.Kept, x)
		for at = len(l.Kept) - 1; at > 0 && l.Kept[(at-1)/2].Key < x.Key; at = (at - 1) / 2 {
			l.Kept[at] = l.Kept[(at-1)/2]
		}
	} else {
		for child := 1; child < len(l.Kept); at, child = child, 2*child+1 {
			if child+1 < len(l.Kept) && l.Kept[child+1].Key > l.Kept[child].Key {
				child++
			}
			if l.Kept[child].Key <= x.Key {
				break
			}
			l.Kept[at] = l.Kept[child]
		}
	}
	if l.Kept[at] = x; len(l.Kept) == l.room {
		l.Bar = l.Kept[0].Key
	}
}
