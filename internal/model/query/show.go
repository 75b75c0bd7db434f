package query

import (
	"math"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
)

// A name in show is repeated for each listed sensor, and may be padded as a heading may.
const maxShown, maxShownName, maxShownBytes = 8, 200 + len(inventory.NumberMark), 32 << 20

// Lists reports whether a reply to the request has sensors in Listed.
func (q *Question) Lists(r *api.Request) bool { return r.List || q.Aggregate.Lists() }

// TakesList reports whether a query is one that lists its sensors only on request.
func TakesList(text string) bool {
	st, err := parse(text)
	return err == nil && slices.Contains([]Aggregate{Count, Min, Max}, st.operands[0].aggregate)
}

// IsExtreme reports whether a query is a min or a max with no groups.
func IsExtreme(text string) bool {
	st, err := parse(text)
	return err == nil && st.by == nil && (st.operands[0].aggregate == Min || st.operands[0].aggregate == Max)
}

func (c *Catalog) checkShow(r *api.Request, q *Question) error {
	switch {
	case len(r.Show) > maxShown:
		return mistake(CodeBadList, "show takes at most %d labels, not %d", maxShown, len(r.Show))
	case len(r.Show) > 0 && (q.Aggregate == Sum || q.Aggregate == Avg || q.Aggregate == Spread):
		return mistake(CodeBadList, "show adds labels to a list of sensors, and %s has none", q.Aggregate)
	case len(r.Show) > 0 && !q.Lists(r):
		return mistake(CodeBadList, "show adds labels to a list of sensors; ask for list too")
	}
	for _, name := range r.Show {
		if len(name) > maxShownName {
			return mistake(CodeBadList, "a name in show may have %d bytes, not %d", maxShownName, len(name))
		}
		if _, err := findLabel(c.site, name); err != nil {
			return err
		}
	}
	if len(r.Show) > 0 && q.ReplySize(r).Shown > maxShownBytes {
		return mistake(CodeBadList, "the labels in show could take over %d MiB; list fewer sensors, or show fewer labels", maxShownBytes>>20)
	}
	return nil
}

// Show gives the named labels to each of a reply's listed sensors. One that an edit has just removed is empty.
func (q *Question) Show(reply *api.Reply, names []string) {
	if len(names) == 0 {
		return
	}
	columns := make([]*inventory.SiteColumn, len(names))
	for i, name := range names {
		columns[i], _ = findLabel(q.site, name)
	}
	for listed := range reply.AllListed() {
		partition, sensor, found := q.site.Find(listed.ID)
		listed.Labels = make(map[string]string, len(names))
		for i, name := range names {
			if listed.Labels[name] = ""; found && columns[i] != nil {
				listed.Labels[name] = columns[i].Slices()[partition].Of(sensor)
			}
		}
	}
}

// Past is a sensor's value as a count compares it, and how far that surely is beyond the threshold. It is negative if it may fall short.
func (q *Question) Past(sensor int32, have interval.Interval) (value interval.Interval, past float64) {
	past = math.Inf(-1)
	tests := q.Tests()
	if q.Thresholds != nil {
		have, tests = q.Thresholds.asWritten(sensor, have, make([]Comparison, 0, 2))
	}
	for _, test := range tests {
		if test.Operator >= Below {
			past = max(past, test.Limit-have.Hi)
		} else {
			past = max(past, have.Lo-test.Limit)
		}
	}
	return have, past
}
