package gateway

import (
	"container/heap"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
)

// departures is the probes whose turn has yet to come, soonest first. Every server keeps all, so that a move loses none.
type departures []departure

type departure struct {
	at     clock.Time
	sensor int32
}

func (d departures) Len() int           { return len(d) }
func (d departures) Less(i, j int) bool { return d[i].at < d[j].at }
func (d departures) Swap(i, j int)      { d[i], d[j] = d[j], d[i] }
func (d *departures) Push(x any)        { *d = append(*d, x.(departure)) }
func (d *departures) Pop() any          { *d = (*d)[:len(*d)-1]; return nil }

// Probe sends a probe that the store has found to be new, when its turn comes, if its station is then at this server.
func (g *Gateway) Probe(now clock.Time, p evidence.ProbeRequest) {
	if p.Wait == 0 {
		g.sendProbe(now, p)
	} else {
		heap.Push(&g.departures, departure{g.store.Probes[p.Sensor].SentAt, p.Sensor})
	}
}

// depart leaves out the probes that a push has answered, or that a more urgent one has replaced.
func (g *Gateway) depart(now clock.Time) {
	for len(g.departures) > 0 && g.departures[0].at <= now {
		next := g.departures[0]
		heap.Pop(&g.departures)
		if p := &g.store.Probes[next.sensor]; p.InFlight && p.SentAt == next.at {
			g.sendProbe(now, evidence.ProbeRequest{Sensor: next.sensor, From: p.From, Through: p.Through})
		}
	}
}
