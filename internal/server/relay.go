package server

import (
	"context"
	"log/slog"

	"github.com/shamaton/msgpack/v3"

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
	m := new(node.Message)
	if err := msgpack.UnmarshalAsArray(data, m); err != nil {
		slog.Warn("dropped a malformed message", "server", from, "cause", err)
		return
	}
	// Resolving here leaves the engine a cache hit. The engine meets any error again and deals with it.
	catalog := r.engine.Catalog()
	for i := range m.Asks {
		request := &m.Asks[i].Ask.Request
		_, _ = catalog.Resolve(request.Query, request.SkipOutOfService)
	}
	r.engine.feed(func(now clock.Time) { r.engine.node.FromPeer(now, from, m) })
}
