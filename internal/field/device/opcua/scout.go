package opcua

import (
	"cmp"
	"slices"
)

// A read with one dead node hangs, so among many dead ones each try tests a single node. But a controller's nodes die and
// return together, and their names tend to begin alike, or else to end alike. So most such tries go to a name unlike those that failed last.

type turn int

const (
	unlikeStart turn = iota
	unlikeEnd
	nextInLine
)

var turns = [...]turn{unlikeStart, unlikeEnd, unlikeStart, nextInLine}

// scout moves the node whose turn it is to the front of the suspects, by itself.
func (q *opcuaRequest) scout() {
	by := turns[q.failures%len(turns)]
	if by == nextInLine {
		return
	}
	var points []int
	for _, group := range q.suspects {
		if group.untried || len(group.points) == 1 { // Any other group is slow, and one read tests all of it.
			points = append(points, group.points...)
		}
	}
	if len(points) == 0 {
		return
	}
	point := q.leastLikeTheFailed(points, by)
	i := slices.IndexFunc(q.suspects, func(s suspects) bool { return slices.Contains(s.points, point) })
	alone := suspects{points: []int{point}, cause: q.suspects[i].cause}
	if q.suspects[i].points = slices.DeleteFunc(q.suspects[i].points, func(p int) bool { return p == point }); len(q.suspects[i].points) == 0 {
		q.suspects = slices.Delete(q.suspects, i, i+1)
	}
	q.suspects = slices.Insert(q.suspects, 0, alone)
}

// leastLikeTheFailed goes down the tree of names, and at each fork takes the branch whose last failure is the oldest.
func (q *opcuaRequest) leastLikeTheFailed(points []int, by turn) int {
	for depth := 0; ; depth++ {
		letter := func(point int) string {
			name := q.nodes[point].ID
			switch {
			case depth >= len(name):
				return ""
			case by == unlikeEnd:
				return name[len(name)-1-depth:][:1]
			}
			return name[depth:][:1]
		}
		failedAt := map[string]int{}
		for _, point := range points {
			failedAt[letter(point)] = max(failedAt[letter(point)], q.failedAt[point])
		}
		first := slices.MinFunc(points, func(a, b int) int { return cmp.Compare(failedAt[letter(a)], failedAt[letter(b)]) })
		if points = slices.DeleteFunc(points, func(p int) bool { return letter(p) != letter(first) }); len(points) == 1 || letter(first) == "" {
			return first
		}
	}
}

// followKin moves to the front the suspects with the name that is most like that of a node which has returned.
func (q *opcuaRequest) followKin(returned int) {
	best, longest := 0, 0
	for i, group := range q.suspects {
		for _, point := range group.points {
			if n := sharedPrefix(q.nodes[point].ID, q.nodes[returned].ID); n > longest {
				best, longest = i, n
			}
		}
	}
	kin := q.suspects[best]
	q.suspects = slices.Insert(slices.Delete(q.suspects, best, best+1), 0, kin)
}

func sharedPrefix(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
