package standing

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

const (
	// One question's lists may take MaxListBytes, which servers code and post in a small part of lostAfter.
	MaxListBytes, MaxListBytesInAll = 2 << 20, 16 << 20
	// BytesPerListed is what a listed sensor takes apart from its text.
	BytesPerListed = 64
	// Results whose lists take over shortLists are posted at one byte in listPace, so that they hold up no others.
	shortLists, listPace = 4 << 10, 100 * time.Nanosecond
)

// ListBytes is about what a reply's lists of sensors take in a post.
func ListBytes(reply *api.Reply) (bytes int) {
	const quotes = 3
	for listed := range reply.AllListed() {
		bytes += BytesPerListed + len(listed.ID)
		for name, value := range listed.Labels {
			bytes += len(name) + len(value) + 2*quotes
		}
	}
	for _, ids := range [...][]string{reply.Certain, reply.Possible} {
		for _, id := range ids {
			bytes += len(id) + quotes
		}
	}
	return bytes
}

// listTurn is when a peer may next be sent long lists.
type listTurn struct{ pace clock.Pace }

// takes reports whether some results may be posted now, and if so puts off the next turn.
func (t *listTurn) takes(now clock.Time, results []Result) bool {
	bytes := 0
	for _, r := range results {
		if r.Reply != nil {
			bytes += ListBytes(r.Reply)
		}
	}
	return bytes <= shortLists || t.pace.Allow(now, time.Duration(bytes)*listPace, postEvery)
}
