package query

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// Size is what it takes to find and to hold a question.
type Size struct {
	// Work is about how long it takes to resolve with nothing remembered. It is zero for one partition's part.
	Work time.Duration
	// SelectionBytes is shared by the questions that have the same Sets, and OwnBytes is not.
	SelectionBytes, OwnBytes int
}

// ReplySize is the most that a reply's lists can hold, apart from explain, certain and possible.
type ReplySize struct {
	Listed int
	// Text is the bytes of the groups' names, and of the listed sensors' ids and labels. Shown is the labels' part of that.
	Text, Shown int
}

// ReplySize takes time in proportion to the number of sets.
func (q *Question) ReplySize(r *api.Request) (size ReplySize) {
	sensors := 0
	for _, set := range q.Sets {
		sensors, size.Listed, size.Text = sensors+set.Size(), size.Listed+min(q.Rank.K, set.Size()), size.Text+len(set.Value)
	}
	if r.List && !q.Aggregate.Lists() {
		size.Listed = min(sensors, api.MaxListed)
	}
	if size.Listed == 0 || q.site == nil {
		return size
	}
	for _, name := range r.Show {
		if column, err := findLabel(q.site, name); err == nil {
			size.Shown += size.Listed*inventory.WrittenBytes(name) + column.MostBytes(size.Listed)
		}
	}
	// The ids of one list are short enough not to be worth a pass over all the site's.
	if size.Text += size.Shown; size.Listed > api.MaxListed {
		size.Text += q.site.Column(inventory.FieldID).MostBytes(size.Listed)
	}
	return size
}

// StoredWork is the most that a stored question may take to resolve, since every change of the inventory may have to wait for that.
func (c *Catalog) StoredWork() time.Duration {
	const least, perSensor = 500 * time.Millisecond, 5 * time.Microsecond
	return max(least, perSensor*time.Duration(c.site.Size()))
}

// DecimalWork is about how many sensors could be read in the time that a DecimalSum takes to add one of this question's.
func (q *Question) DecimalWork() int {
	const perOwnWeight = 20
	if q.Weights == nil || q.Weights.own == nil {
		return 1
	}
	return perOwnWeight * len(q.Weights.own.factors)
}
