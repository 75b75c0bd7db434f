package desk

import (
	"container/heap"

	"halden.example/bracket/internal/model/clock"
)

// looks is a heap of the unsettled queries, by when each is next to be advanced.
type looks []*Query

func (l looks) Len() int           { return len(l) }
func (l looks) Less(i, j int) bool { return l[i].lookAt < l[j].lookAt }

func (l looks) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].look, l[j].look = i+1, j+1
}

func (l *looks) Push(q any) {
	*l = append(*l, q.(*Query))
	q.(*Query).look = len(*l)
}

func (l *looks) Pop() any {
	last := len(*l) - 1
	(*l)[last].look = 0
	(*l)[last], *l = nil, (*l)[:last]
	return nil
}

// set replaces any look that q has.
func (l *looks) set(q *Query, at clock.Time) {
	if q.lookAt = at; q.look == 0 {
		heap.Push(l, q)
	} else {
		heap.Fix(l, q.look-1)
	}
}

func (l *looks) remove(q *Query) {
	if q.look != 0 {
		heap.Remove(l, q.look-1)
	}
}
