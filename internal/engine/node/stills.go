package node

import (
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// HasStills is false until every server can take a report that ends before the sensor's latest vouch.
func (n *Node) HasStills() bool { return n.Level != nil && n.Level() >= wire.Level2 }

func (n *Node) noteHabit(ask *Ask) {
	if stills.Serve(&ask.Request) && n.HasStills() && n.Ready(n.now) {
		n.passStill()
		ask.Recurs = n.habits.Note(n.now, n.Vantage, &ask.Request, deal.Caller{Client: ask.Client, Name: ask.Request.Client, Priority: ask.Priority, Budget: ask.Budget})
		n.planner.SetStill(n.habits.Latest())
	}
}

// passStill has the recurring questions with an age gather their evidence.
func (n *Node) passStill() {
	if !n.habits.Due(n.now) {
		return
	}
	due := n.habits.Take(n.now, n.Vantage(n.now))
	n.planner.SetStill(n.habits.Latest())
	for i := range due {
		n.planner.Ask(n.now, 0, Gathering(&due[i]), clock.Never)
	}
}

// Gathering is the query that a server asks of itself.
func Gathering(g *stills.Gathering) Ask {
	return Ask{Request: g.Request, Left: g.Left(), Client: g.Caller.Client, Priority: g.Caller.Priority, Budget: g.Caller.Budget, Gathers: true}
}

func (n *Node) noteNeeds(needs []evidence.Need) {
	const ahead = 8
	for i := range needs {
		if i+ahead < len(needs) {
			n.gateway.PrefetchNeed(needs[i+ahead].SampleGroup)
			n.store.PrefetchNeed(needs[i+ahead].SampleGroup)
		}
		n.gateway.Need(n.now, needs[i])
		n.store.NoteFresh(n.now, &needs[i])
	}
}
