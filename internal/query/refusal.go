package query

import (
	"slices"

	"halden.example/bracket/api"
)

// AtLimits is the refusal that is true without any evidence: every sensor stands at its physical limits.
func (q *Question) AtLimits(reason api.Reason) *api.Reply {
	r := &api.Reply{Status: api.Refusal, Reason: reason, Unit: q.Unit, InventoryVersion: q.InventoryVersion, Skipped: slices.Clone(q.skippedIDs)}
	if q.Decision != nil {
		r.Verdict = api.Unknown
	}
	span := q.Limits[0]
	for i, set := range q.Sets {
		limits := q.Limits[i]
		span = span.Hull(limits)
		r.Sensors += len(set.Members)
		if q.Grouped {
			r.Groups = append(r.Groups, api.Group{
				Value: set.Value, Status: api.Refusal, Verdict: r.Verdict, Low: limits.Lo, High: limits.Hi, Sensors: len(set.Members),
			})
		}
	}
	r.Low, r.High = span.Lo, span.Hi
	return r
}
