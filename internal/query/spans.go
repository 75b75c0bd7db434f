package query

import (
	"iter"
	"sort"
)

// Span is the inventory's sensors from First up to End.
type Span struct{ First, End int32 }

// Spans is some sensors, as ascending runs. A lost region takes one span, however large it is.
type Spans []Span

// With adds a span that begins no earlier than the last one ends.
func (s Spans) With(next Span) Spans {
	if last := len(s) - 1; last >= 0 && s[last].End == next.First {
		s[last].End = next.End
		return s
	}
	return append(s, next)
}

// Among yields the runs of the set's members that lie in the spans. Its time grows with the shorter of the two.
func (s *Set) Among(spans Spans) iter.Seq[[]int32] {
	return func(yield func([]int32) bool) {
		members, spans := s.Members, spans
		for len(members) > 0 {
			if spans = spans[gallop(len(spans), func(i int) bool { return spans[i].End > members[0] }):]; len(spans) == 0 {
				return
			}
			members = members[gallop(len(members), func(i int) bool { return members[i] >= spans[0].First }):]
			end := gallop(len(members), func(i int) bool { return members[i] >= spans[0].End })
			if end > 0 && !yield(members[:end]) {
				return
			}
			members = members[end:]
		}
	}
}

// gallop is sort.Search for a result that is most likely near the start.
func gallop(n int, reached func(int) bool) int {
	first, end := 0, 1
	for ; end < n && !reached(end-1); first, end = end, 2*end {
	}
	return first + sort.Search(min(end, n)-first, func(i int) bool { return reached(first + i) })
}
