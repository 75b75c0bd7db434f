package resolver

import (
	"time"

	"halden.example/bracket/internal/model/query"
)

// Hundreds of scripts may ask one new question in the same moment. If each looked its sensors up, none would be done in time.

// search is the same for all who would do the same work.
type search struct {
	catalog          *query.Catalog
	text             string
	skipOutOfService bool
}

// follow waits for those that are making the same search, but only for half of the time left, since they may be paced for their own callers.
// If it finds none, others wait for this one until it calls done.
func (r *Resolver) follow(s search, gone <-chan struct{}, giveUp time.Time) (done func()) {
	own, patience := make(chan struct{}), time.After(time.Until(giveUp)/2)
	for !s.catalog.Remembers(s.text, s.skipOutOfService) {
		ended, follows := r.searches.LoadOrStore(s, own)
		if !follows {
			return func() {
				r.searches.Delete(s)
				close(own)
			}
		}
		select {
		case <-ended.(chan struct{}):
			continue
		case <-gone:
		case <-patience:
		}
		break
	}
	return func() {}
}
