package node

import (
	"time"

	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/model/clock"
)

// A server that starts and helps to found a generation copies nobody's evidence. So each start asks the others for the traces that they have kept.

// A server of an older release never answers, so it is asked only mostRecollectTries times.
const recollectAgain, mostRecollectTries = time.Second, 10

// recollecting is how far this start has got with one other server.
type recollecting struct {
	from, tries int
	askAt       clock.Time
	// yields says that this server has missed frames, so that the other's traces may be newer than its own.
	yields bool
}

// recollectFrom begins again at a time.
func (n *Node) recollectFrom(at clock.Time, yields bool) {
	for _, server := range n.replica.Servers() {
		last := n.recollecting[server]
		n.recollecting[server] = recollecting{askAt: at, yields: yields || last.yields && last.askAt != clock.Never}
	}
}

// hasLostNothing is true in a site's first generation, unless that could outlast a restart of all one partition's servers.
func hasLostNothing(site Members) bool {
	return site.Founders.Index == 1 && (site.Founder || len(site.Voters.Servers) <= 2*placement.Copies)
}

// admitForgetting waits until this server has caught up, so that it does not judge old edits again.
func (n *Node) admitForgetting() {
	if !n.admitted && n.Ready(n.now) && !n.sawAll && !n.site.sawAll {
		n.admitted = true
		n.store.Forget()
	}
}

// recollect does not begin after a copy, which has the traces.
func (n *Node) recollect() {
	for _, server := range n.replica.Servers() {
		if server == n.Self || !n.Ready(n.now) || !n.Serving(n.now, server) {
			continue
		}
		if r, begun := n.recollecting[server]; !begun && n.copiedAt == -clock.Never || begun && n.now >= r.askAt && r.tries < mostRecollectTries {
			n.recollecting[server] = recollecting{r.from, r.tries + 1, n.now.Add(recollectAgain), r.yields}
			n.Out.ToPeer(server, &Message{Recollect: &Recollect{From: r.from}})
		}
	}
}

func (n *Node) sendRecollection(server int, asked *Recollect) {
	r := &Recollection{From: asked.From, Next: max(0, asked.From)}
	for ; r.Next < len(n.store.Stations) && n.store.Inventory.Stations[r.Next].First < n.store.Inventory.Stations[max(0, r.From)].First+copySensors; r.Next++ {
		r.Traces = append(r.Traces, n.store.Recollect(n.now, n.Partition, int32(r.Next))...)
	}
	r.Last = r.Next >= len(n.store.Stations)
	n.Out.ToPeer(server, &Message{Recollection: r, TracedAt: n.now})
}

func (n *Node) takeRecollection(from int, m *Message) {
	r, part := n.recollecting[from], m.Recollection
	if part.From != r.from || r.askAt == clock.Never {
		return
	}
	if r.yields {
		n.store.YieldLast(part.Traces)
	}
	n.store.Adopt(n.dateTraces(from, m), n.Partition, part.Traces)
	if r = (recollecting{from: part.Next, askAt: n.now.Add(partGap), yields: r.yields}); part.Last {
		r.askAt = clock.Never
	}
	n.recollecting[from] = r
}
