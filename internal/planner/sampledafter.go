package planner

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
)

// refuseUnsampled is for a query that insists on samples which cannot all be taken by its deadline.
// Older ones must not be mistaken for those, so every sensor stands at its limits.
func (p *Planner) refuseUnsampled(now clock.Time, w *waiter) {
	q, trouble := w.question, p.store.Trouble(now)
	reply, a := q.AtLimits(api.TooSlow, p.Stretched()), arithmeticOf(q)
	for _, set := range q.Sets {
		whole := a.none()
		for _, sensor := range set.Members {
			if trouble.Sensors[sensor].Unreachable {
				reply.Unreachable++
			}
			if w.Request.List {
				whole = a.join(whole, a.term(sensor, p.store.Sensors[sensor].Limits))
			}
		}
		for i := 0; i < len(set.Members) && w.detailed(); i++ {
			sensor := set.Members[i]
			row, limits := &p.store.Inventory.Sensors[sensor], p.store.Sensors[sensor].Limits
			if w.Request.Explain {
				reply.Explain = append(reply.Explain, api.Explanation{Sensor: row.ID, Station: row.Station, Low: limits.Lo, High: limits.Hi, Why: api.WhyTooSlow})
			}
			if certain, possible := a.listed(a.term(sensor, limits), whole); w.Request.List && certain {
				reply.Certain = append(reply.Certain, row.ID)
			} else if w.Request.List && possible {
				reply.Possible = append(reply.Possible, row.ID)
			}
		}
	}
	p.send(w, reply, now)
}
