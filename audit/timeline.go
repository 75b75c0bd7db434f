package main

import "slices"

// A timeline follows a question's aggregate through time. Samples change on whole milliseconds, so it is exact.
type timeline struct {
	question *question
	value    func(s *sensor, t int64) span
	skew     int64                     // how long a sample may outlast its time
	tree     []span                    // the members' terms are the second half; the root is at 1
	changes  map[int64]map[int64][]int // period, then offset within it, to the members whose terms may change then
	ranking  ranking                   // takes the place of the tree's first half, if the question ranks
	first    int64
	values   []span // from first on, one for each millisecond
}

func newTimeline(q *question, value func(*sensor, int64) span, skew int64) *timeline {
	l := &timeline{question: q, value: value, skew: skew, tree: make([]span, 2*len(q.members)), changes: map[int64]map[int64][]int{}}
	for i, s := range q.members {
		if l.changes[s.period] == nil {
			l.changes[s.period] = map[int64][]int{}
		}
		for _, offset := range slices.Compact([]int64{s.phase % s.period, (s.phase + skew) % s.period}) {
			l.changes[s.period][offset] = append(l.changes[s.period][offset], i)
		}
	}
	return l
}

// between gives the aggregate at each millisecond of a window. Windows must come in the order of their starts.
func (l *timeline) between(from int64, length int) []span {
	const cheaperToRestart = 500
	if l.values == nil || from > l.next()+cheaperToRestart {
		l.restart(from)
	}
	for l.next() < from+int64(length) {
		l.step()
	}
	l.values, l.first = l.values[from-l.first:], from
	return l.values[:length]
}

func (l *timeline) next() int64 { return l.first + int64(len(l.values)) }

func (l *timeline) term(s *sensor, t int64) span {
	term := l.question.term(s, l.value(s, t))
	if l.skew == 0 {
		return term
	}
	return term.either(l.question.term(s, l.value(s, t-l.skew)))
}

func (l *timeline) restart(t int64) {
	q, n := l.question, len(l.question.members)
	for i, s := range q.members {
		l.tree[n+i] = l.term(s, t)
	}
	for i := n - 1; i > 0; i-- {
		l.tree[i] = q.join(l.tree[2*i], l.tree[2*i+1])
	}
	if q.ranks() {
		l.ranking = q.rankingOf(func(s *sensor) span { return l.term(s, t) })
	}
	l.first, l.values = t, []span{l.present()}
}

func (l *timeline) present() span {
	if l.question.ranks() {
		return l.question.valueIn(l.ranking)
	}
	return l.question.finish(l.tree[1])
}

func (l *timeline) step() {
	q, t := l.question, l.next()
	for period, offsets := range l.changes {
		for _, member := range offsets[t%period] {
			node, v := len(q.members)+member, l.term(q.members[member], t)
			if q.ranks() {
				l.ranking.replace(l.tree[node], v)
			}
			for v != l.tree[node] {
				if l.tree[node] = v; node > 1 {
					node, v = node/2, q.join(v, l.tree[node^1])
				}
			}
		}
	}
	l.values = append(l.values, l.present())
}
