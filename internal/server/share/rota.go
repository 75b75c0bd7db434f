package share

import "slices"

// rota is the parties that have a queue, in the order of their turns. It is a ring, so passing one over moves nothing.
type rota struct {
	parties []*party
	// next is the place of the one whose turn it is. The end stands for the beginning.
	next int
}

// join gives a party the last turn.
func (r *rota) join(p *party) {
	r.parties = slices.Insert(r.parties, r.next, p)
	r.next++
}

func (r *rota) drop(p *party) {
	at := slices.Index(r.parties, p)
	if r.parties = slices.Delete(r.parties, at, at+1); at < r.next {
		r.next--
	}
}

// take gives the turn to the first that has under limit inside, and returns nil if none has.
func (r *rota) take(limit int) *party {
	for _, span := range [...][2]int{{r.next, len(r.parties)}, {0, r.next}} {
		for i, p := range r.parties[span[0]:span[1]] {
			if p.inside < limit {
				r.next = span[0] + i + 1
				return p
			}
		}
	}
	return nil
}
