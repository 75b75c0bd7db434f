package server

import (
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/peer"
	"halden.example/bracket/internal/server/resolver"
	"halden.example/bracket/internal/server/share"
)

const relayStream = "node-1"

// relay carries node messages between servers: forwarded queries, their replies and relayed field messages.
type relay struct {
	*courier[node.Message]
	engine *engine
}

func newRelay(mesh *peer.Mesh, e *engine) *relay {
	r := &relay{engine: e}
	opened := make(chan struct{}) // A message can arrive before there is a courier to answer it.
	r.courier = newCourier(mesh, relayStream, func(from int, arrived clock.Time, m *node.Message) {
		<-opened
		r.receive(from, arrived, m)
	})
	close(opened)
	return r
}

func (r *relay) receive(from int, arrived clock.Time, m *node.Message) {
	m.Asks = slices.DeleteFunc(m.Asks, func(f node.Forwarded) bool {
		isNew := !r.engine.Catalog().Remembers(f.Ask.Request.Query, f.Ask.Request.SkipOutOfService)
		if isNew {
			go r.resolve(from, arrived, f)
		}
		return isNew
	})
	r.pass(from, arrived, m)
}

// resolve keeps a new selector from holding up the link. If it takes too long, its server refuses the query.
func (r *relay) resolve(from int, arrived clock.Time, f node.Forwarded) {
	caller := resolver.Caller{Caller: share.Caller{Owner: f.Ask.Client, Rank: f.Ask.Priority, Name: f.Ask.Request.Client}}
	if _, err := r.engine.resolver.Check(r.engine.Catalog(), &f.Ask.Request, caller, time.Now().Add(f.Ask.Left)); err == nil {
		r.pass(from, arrived, &node.Message{Asks: []node.Forwarded{f}})
	}
}

func (r *relay) pass(from int, arrived clock.Time, m *node.Message) {
	r.screen(from, m)
	r.engine.feed(func(now clock.Time) {
		if len(m.Asks) > 0 {
			waited := r.engine.waitedSince(arrived, now)
			for i := range m.Asks {
				m.Asks[i].Ask.Left -= waited
			}
			m.Asks = slices.DeleteFunc(m.Asks, func(f node.Forwarded) bool { return f.Ask.Left <= 0 })
		}
		r.engine.node.FromPeer(now, from, m)
	})
}

// screen resolves forwarded queries, so that the engine need not. It takes out and refuses those that the
// engine is too far behind for, since only the leader can know that.
func (r *relay) screen(from int, m *node.Message) {
	catalog := r.engine.Catalog()
	var refused []node.Returned
	admitted := m.Asks[:0]
	for _, f := range m.Asks {
		if question, err := f.Ask.Resolve(catalog); err == nil && r.engine.tooStrainedFor(&f.Ask) {
			refused = append(refused, node.Returned{Ticket: f.Ticket, Reply: question.AtLimits(api.Overloaded)})
		} else {
			admitted = append(admitted, f)
		}
	}
	m.Asks = admitted
	if len(refused) > 0 {
		r.send(from, &node.Message{Replies: refused})
	}
}
