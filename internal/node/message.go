package node

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine"
	"halden.example/bracket/internal/wire"
)

// Ask is a query that has passed Catalog.Check.
type Ask = engine.Ask

// Message is what one server sends another. It may be lost.
type Message struct {
	Asks    []Forwarded
	Replies []Returned
	Ups     []RelayedUp
	Downs   []RelayedDown
}

// Forwarded is a query on its way to the leader.
type Forwarded struct {
	Ticket uint64
	Ask    Ask
}

// Returned is the leader's reply to a Forwarded.
type Returned struct {
	Ticket uint64
	Reply  *api.Reply
}

// RelayedUp is a field message from a process that cannot reach the leader.
type RelayedUp struct {
	Link uint64
	Up   *wire.Up
}

// RelayedDown is the leader's message to such a process.
type RelayedDown struct {
	Link uint64
	Down *wire.Down
}

// message returns what will next be sent to a server.
func (n *Node) message(server int) *Message {
	for len(n.outbox) <= server {
		n.outbox = append(n.outbox, nil)
	}
	if n.outbox[server] == nil {
		n.outbox[server] = &Message{}
	}
	return n.outbox[server]
}

func (n *Node) flush() {
	for server, m := range n.outbox {
		if m != nil {
			n.outbox[server] = nil
			n.out.ToPeer(server, m)
		}
	}
}
