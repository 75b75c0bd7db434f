package node

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A server that starts and helps to found a generation copies nobody's evidence. So each start asks the others for the traces that they have kept.

// A server of an older release never answers, so it is asked only mostRecollectTries times.
const recollectAgain, mostRecollectTries = time.Second, 10

// recollecting is how far this start has got with one other server.
type recollecting struct {
	from, tries int
	askAt       clock.Time
}

// recollectFrom begins again at a time.
func (n *Node) recollectFrom(at clock.Time) {
	for _, server := range n.replica.Servers() {
		n.recollecting[server] = recollecting{askAt: at}
	}
}

// recollect does not begin after a copy, which has the traces.
func (n *Node) recollect() {
	for _, server := range n.replica.Servers() {
		if server == n.Self || !n.Ready(n.now) || !n.Serving(n.now, server) {
			continue
		}
		if r, begun := n.recollecting[server]; !begun && n.copiedAt == -clock.Never || begun && n.now >= r.askAt && r.tries < mostRecollectTries {
			n.recollecting[server] = recollecting{r.from, r.tries + 1, n.now.Add(recollectAgain)}
			n.Out.ToPeer(server, &Message{Recollect: &Recollect{From: r.from}})
		}
	}
}

func (n *Node) sendRecollection(server int, asked *Recollect) {
	r := &Recollection{From: asked.From, Next: max(0, asked.From)}
	for ; r.Next < n.store.NumStations() && n.store.Inventory.Stations[r.Next].First < n.store.Inventory.Stations[max(0, r.From)].First+copySensors; r.Next++ {
		r.Traces = append(r.Traces, n.store.Recollect(n.now, n.Partition, int32(r.Next))...)
	}
	r.Last = r.Next >= n.store.NumStations()
	n.Out.ToPeer(server, &Message{Recollection: r, TracedAt: n.now})
}

func (n *Node) takeRecollection(from int, m *Message) {
	r, part := n.recollecting[from], m.Recollection
	if part.From != r.from || r.askAt == clock.Never {
		return
	}
	n.store.Adopt(n.dateTraces(from, m), n.Partition, part.Traces)
	if r = (recollecting{from: part.Next, askAt: n.now.Add(partGap)}); part.Last {
		r.askAt = clock.Never
	}
	n.recollecting[from] = r
}
