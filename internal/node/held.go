package node

import (
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
)

const (
	// electionTime is how long a server without a leader holds queries. After that it refuses at once,
	// so that clients can try another.
	electionTime = 400 * time.Millisecond
	// returnTime is kept back for the leader's reply to reach this server.
	returnTime = 2 * time.Millisecond
	sweepEvery = 5 * time.Millisecond
)

// held is a query that this server took from a client. It is kept until the reply, to be asked again of a new leader.
type held struct {
	ask     Ask
	replyBy clock.Time
}

// askedAt is the query with the time that it has left.
func (h *held) askedAt(now clock.Time) *Ask {
	ask := h.ask
	ask.Left = h.replyBy.Sub(now)
	ask.Waited += h.ask.Left - ask.Left
	return &ask
}

// early is a query from a server that learned of this one's election before this one could begin to lead.
// If another leads instead, that server asks again there.
type early struct {
	from    engine.Origin
	arrived clock.Time
	ask     Ask
}

func (n *Node) keepEarly(now clock.Time, from int, asks []Forwarded) {
	for _, f := range asks {
		n.early = append(n.early, early{engine.Origin{Server: from, Ticket: f.Ticket}, now, f.Ask})
	}
}

// askWaiting gives a new engine the queries that came before it.
func (n *Node) askWaiting(now clock.Time) {
	n.redispatch(now)
	for _, e := range n.early {
		if e.ask.Left -= now.Sub(e.arrived); e.ask.Left > 0 {
			n.lead.ask(now, e.from, &e.ask)
		}
	}
	n.early = nil
}

// Ask takes a client's query. A ticket is never used twice.
func (n *Node) Ask(now clock.Time, ticket uint64, ask Ask) {
	h := &held{ask, now.Add(ask.Left)}
	n.held[ticket] = h
	n.dispatch(now, ticket, h)
}

func (n *Node) dispatch(now clock.Time, ticket uint64, h *held) {
	ask := h.askedAt(now)
	switch {
	case n.engine() != nil:
		n.lead.ask(now, engine.Origin{Server: n.self, Ticket: ticket ^ n.seed}, ask)
	case n.leader != 0 && n.leader != n.self:
		ask.Left -= returnTime
		m := n.message(n.leader)
		m.Asks = append(m.Asks, Forwarded{ticket ^ n.seed, *ask})
	case n.leader == 0 && now.Sub(n.leaderless) >= electionTime:
		n.refuse(ticket, h)
	}
}

func (n *Node) redispatch(now clock.Time) {
	for _, ticket := range sortedKeys(n.held) {
		n.dispatch(now, ticket, n.held[ticket])
	}
}

func (n *Node) reply(ticket uint64, r *api.Reply) {
	if _, ok := n.held[ticket]; ok {
		delete(n.held, ticket)
		n.out.Reply(ticket, r)
	}
}

func (n *Node) refuse(ticket uint64, h *held) {
	delete(n.held, ticket)
	if n.grid == nil {
		return
	}
	if q, err := h.ask.Resolve(n.grid.Catalog); err == nil {
		n.out.Reply(ticket, q.AtLimits(api.NoQuorum))
	}
}

// sweep refuses the queries that no leader will answer. While there is a leader it only clears up after lost replies.
func (n *Node) sweep(now clock.Time) {
	n.nextSweep = now.Add(sweepEvery)
	grace := time.Duration(0)
	if n.leader != 0 {
		grace = 20 * sweepEvery
		n.nextSweep = now.Add(grace)
	}
	n.early = slices.DeleteFunc(n.early, func(e early) bool { return now.Sub(e.arrived) > electionTime })
	givenUp := n.leader == 0 && now.Sub(n.leaderless) >= electionTime
	var lost []uint64
	for ticket, h := range n.held {
		if givenUp || now >= h.replyBy.Add(grace) {
			lost = append(lost, ticket)
		}
	}
	slices.Sort(lost)
	for _, ticket := range lost {
		n.refuse(ticket, n.held[ticket])
	}
}
