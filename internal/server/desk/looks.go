package desk

import "halden.example/bracket/internal/model/clock"

// looks is a heap of the unsettled queries, by when each is next to be advanced.
// The times stand in the heap itself, since a busy server has too many queries for its cache.
type looks []look

type look struct {
	at    clock.Time
	query *Query
}

// branches keeps the heap shallow. Each level that a query moves is a write to that query.
const branches = 8

// set replaces any look that q has.
func (l *looks) set(q *Query, at clock.Time) {
	if q.look == 0 {
		*l = append(*l, look{})
		q.look = len(*l)
	}
	l.place(q.look-1, look{at, q})
}

func (l *looks) remove(q *Query) {
	if q.look == 0 {
		return
	}
	gap, end := q.look-1, len(*l)-1
	last := (*l)[end]
	(*l)[end], *l, q.look = look{}, (*l)[:end], 0
	if gap < end {
		l.place(gap, last)
	}
}

// place moves a gap up or down to where next belongs, and fills it.
func (l looks) place(gap int, next look) {
	for parent := (gap - 1) / branches; gap > 0 && next.at < l[parent].at; gap, parent = parent, (parent-1)/branches {
		l.put(gap, l[parent])
	}
	for first := gap*branches + 1; first < len(l); first = gap*branches + 1 {
		soonest := first
		for i := first + 1; i < min(first+branches, len(l)); i++ {
			if l[i].at < l[soonest].at {
				soonest = i
			}
		}
		if next.at <= l[soonest].at {
			break
		}
		l.put(gap, l[soonest])
		gap = soonest
	}
	l.put(gap, next)
}

func (l looks) put(i int, next look) { l[i], next.query.look = next, i+1 }
