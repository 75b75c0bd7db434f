package gateway

import (
	"container/heap"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// departures is the sensors whose probes' turn has yet to come, soonest first. Every server keeps all, so that a move loses none.
type departures = clock.Queue[int32]

// Probe sends a probe that the store has found to be new, when its turn comes, if its station is then at this server.
func (g *Gateway) Probe(now clock.Time, p evidence.ProbeRequest) {
	if p.Wait == 0 {
		g.sendProbe(now, p)
	} else {
		heap.Push(&g.departures, clock.Due[int32]{At: g.store.Probe(p.Sensor).SentAt, Value: p.Sensor})
	}
}

// depart leaves out the probes that a push has answered, or that a more urgent one has replaced.
func (g *Gateway) depart(now clock.Time) {
	for len(g.departures) > 0 && g.departures[0].At <= now {
		next := g.departures[0]
		heap.Pop(&g.departures)
		if p := g.store.Probe(next.Value); p.InFlight && p.SentAt == next.At {
			g.sendProbe(now, evidence.ProbeRequest{Sensor: next.Value, From: p.From, Through: p.Through})
		}
	}
}
