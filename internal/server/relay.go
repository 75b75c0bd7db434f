package server

import (
	"context"
	"log/slog"
	"slices"

	"github.com/shamaton/msgpack/v3"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/peer"
)

const (
	// relayStream carries the format's version. Fields are encoded by position, so raise it when node.Message,
	// or anything in it, changes after a release.
	relayStream = "node-1"
	relayQueue  = 4096
)

type outgoing struct {
	server  int
	message *node.Message
}

// relay carries node messages between servers: forwarded queries, their replies and relayed field messages.
type relay struct {
	engine *engine
	stream *peer.Stream
	queue  chan outgoing
}

func newRelay(mesh *peer.Mesh, e *engine) *relay {
	r := &relay{engine: e, queue: make(chan outgoing, relayQueue)}
	r.stream = mesh.Stream(relayStream, r.receive)
	return r
}

// send loses the message if the queue is full.
func (r *relay) send(server int, m *node.Message) {
	select {
	case r.queue <- outgoing{server, m}:
	default:
	}
}

func (r *relay) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case out := <-r.queue:
			data, err := msgpack.MarshalAsArray(out.message)
			if err != nil {
				slog.Error("cannot encode a message", "cause", err)
				continue
			}
			r.stream.Send(out.server, data)
		}
	}
}

func (r *relay) receive(from int, data []byte) {
	arrived, m := clock.Now(), new(node.Message)
	if err := msgpack.UnmarshalAsArray(data, m); err != nil {
		slog.Warn("dropped a malformed message", "server", from, "cause", err)
		return
	}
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
