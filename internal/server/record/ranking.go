package record

import (
	"cmp"
	"slices"
)

const (
	// maxRanked is the length of each list in a report.
	maxRanked = 200
	// These bound each list in memory, and in a segment's summary, of which a report reads hundreds.
	mostHeldBytes, mostSavedBytes = 8 << 20, 256 << 10
	// entryBytes is about what an entry takes beside its name.
	entryBytes = 64
)

type ranked[T any] interface {
	name() string
	plus(T) T
	// compare is negative if this is the more telling.
	compare(T) int
	size() float64
}

func (c Count) name() string       { return c.Name }
func (c Count) size() float64      { return float64(c.Refusals) }
func (c Count) plus(d Count) Count { return Count{c.Name, c.Refusals + d.Refusals, c.Alone + d.Alone} }
func (c Count) compare(d Count) int {
	return cmp.Or(cmp.Compare(d.Alone, c.Alone), cmp.Compare(d.Refusals, c.Refusals), cmp.Compare(c.Name, d.Name))
}

func (c Cost) name() string  { return c.Name }
func (c Cost) size() float64 { return c.Total() }
func (c Cost) plus(d Cost) Cost {
	return Cost{c.Name, c.Replies + d.Replies, c.Probes + d.Probes, c.Shared + d.Shared}
}
func (c Cost) compare(d Cost) int {
	return cmp.Or(cmp.Compare(d.Total(), c.Total()), cmp.Compare(d.Replies, c.Replies), cmp.Compare(c.Name, d.Name))
}

// ranking adds up by name, within mostHeldBytes. The zero value is empty.
type ranking[T ranked[T]] struct {
	entries []T
	// byName gives places in entries, so that adding takes one look-up.
	byName map[string]int
	bytes  int
	// cut says that entries were dropped for room.
	cut bool
}

func (r *ranking[T]) add(more ...T) {
	if r.byName == nil {
		r.byName = map[string]int{}
	}
	for _, m := range more {
		if place, known := r.byName[m.name()]; known {
			r.entries[place] = r.entries[place].plus(m)
			continue
		}
		if r.insert(m); r.bytes > mostHeldBytes {
			kept := r.top(mostHeldBytes / 2)
			*r = ranking[T]{byName: map[string]int{}, cut: true}
			for _, entry := range kept {
				r.insert(entry)
			}
		}
	}
}

func (r *ranking[T]) insert(entry T) {
	r.byName[entry.name()] = len(r.entries)
	r.entries, r.bytes = append(r.entries, entry), r.bytes+entryBytes+len(entry.name())
}

// top gives as many as fit in that many bytes, and at least maxRanked. After the most telling it chooses the largest,
// since sensors that fail together never block alone.
func (r *ranking[T]) top(room int) []T {
	list := append([]T{}, r.entries...)
	slices.SortFunc(list, T.compare)
	if len(list) <= maxRanked || r.bytes <= room {
		return list
	}
	slices.SortStableFunc(list[maxRanked/2:], func(a, b T) int { return cmp.Compare(b.size(), a.size()) })
	for i, entry := range list {
		if room -= entryBytes + len(entry.name()); room < 0 && i >= maxRanked {
			list = list[:i]
			break
		}
	}
	slices.SortFunc(list, T.compare)
	return list
}
