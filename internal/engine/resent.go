package engine

import (
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// Resent says that orders which were lost have left again. Their replies are awaited afresh, and not taken for overdue.
func (e *Engine) Resent(now clock.Time, orders []wire.Order) {
	for i := range orders {
		order := &orders[i]
		station, known := e.Grid.stations[order.Station]
		if !known {
			continue
		}
		e.revisions[station]++
		if l := &e.links[station]; order.VouchNow && l.owedSince != clock.Never {
			wait := min(now.Sub(l.solicitedAt), wire.ResendFor)
			l.owedSince, l.solicitedAt, l.replyDue = now, now, l.replyDue.Add(wait)
		}
		own := &e.store.Inventory.Stations[station]
		for _, c := range order.Commands {
			sensor := own.First + int32(c.Sensor)
			if c.Probe && sensor < own.End && e.probes[sensor].inFlight && !e.probes[sensor].waiting {
				e.probes[sensor].sentAt = now
				e.newestProbes[e.store.Sensors[sensor].Bank].join(&e.probes[sensor])
			}
		}
	}
}
