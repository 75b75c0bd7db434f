package record

import (
	"math"
	"slices"
	"sort"
)

// maxFoundBytes has room for 10,000 replies that list nothing.
const maxFoundBytes = 8 << 20

// newest keeps the latest of the records that it is given, in any order.
// They are not stored in the order of their times: a standing reply waits to be shown, and a clock can be set back.
type newest struct {
	limit, bytes int
	kept         []*Record // latest first
	// droppedMs is the time of the latest record for which there was no room. No earlier one may stand in its place.
	droppedMs int64
}

func newNewest(limit int) *newest { return &newest{limit: limit, droppedMs: math.MinInt64} }

// wants reports whether a record of that time would be kept.
func (n *newest) wants(atMs int64) bool {
	return atMs > n.droppedMs && (len(n.kept) < n.limit || atMs > n.oldest().AtMs)
}

func (n *newest) oldest() *Record { return n.kept[len(n.kept)-1] }

func (n *newest) add(records []Record, f *Filter) {
	for i := len(records) - 1; i >= 0; i-- {
		if !n.wants(records[i].AtMs) || !f.takes(&records[i]) {
			continue
		}
		r := records[i] // The copy lets its block be freed.
		place := sort.Search(len(n.kept), func(j int) bool { return n.kept[j].AtMs < r.AtMs })
		n.kept, n.bytes = slices.Insert(n.kept, place, &r), n.bytes+r.bytes()
		for len(n.kept) > n.limit || n.bytes-n.oldest().bytes() >= maxFoundBytes {
			last := n.oldest()
			n.kept, n.bytes, n.droppedMs = n.kept[:len(n.kept)-1], n.bytes-last.bytes(), last.AtMs
		}
	}
}

// result has a time to go on from only if room ran out before the limit.
func (n *newest) result() (found []Record, c Coverage) {
	for _, r := range n.kept {
		found = append(found, *r)
	}
	if len(found) < n.limit {
		c.StoppedAtMs = max(0, n.droppedMs)
	}
	return found, c
}
