package query

import (
	"iter"
	"slices"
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
			if spans = spans[sort.Search(len(spans), func(i int) bool { return spans[i].End > members[0] }):]; len(spans) == 0 {
				return
			}
			first, _ := slices.BinarySearch(members, spans[0].First)
			end, _ := slices.BinarySearch(members, spans[0].End)
			if first < end && !yield(members[first:end]) {
				return
			}
			members = members[end:]
		}
	}
}
