package standing

import "halden.example/bracket/api"

const (
	// One question's lists may take MaxListBytes, which servers code and post in a small part of lostAfter.
	MaxListBytes, MaxListBytesInAll = 2 << 20, 16 << 20
	// BytesPerListed is what a listed sensor takes apart from its text.
	BytesPerListed = 64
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
