package server

import (
	"context"
	"log/slog"

	"github.com/shamaton/msgpack/v3"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/peer"
)

const courierQueue = 4096

// courier carries one type of message between servers, and keeps the encoding off the sender's goroutine.
// Fields are encoded by position, so a stream's name carries a version, which rises when anything in its type changes.
// Only a new last field that is safe to lose may be added without that, since older servers skip it.
type courier[M any] struct {
	stream *peer.Stream
	queue  chan outgoing[M]
}

type outgoing[M any] struct {
	server  int
	message *M
}

func newCourier[M any](mesh *peer.Mesh, stream string, receive func(from int, arrived clock.Time, m *M)) *courier[M] {
	return &courier[M]{
		queue: make(chan outgoing[M], courierQueue),
		stream: mesh.Stream(stream, func(from int, data []byte) {
			arrived, m := clock.Now(), new(M)
			if err := msgpack.UnmarshalAsArray(data, m); err != nil {
				slog.Warn("dropped a malformed message", "server", from, "stream", stream, "cause", err)
				return
			}
			receive(from, arrived, m)
		}),
	}
}

// send loses the message if the queue is full.
func (c *courier[M]) send(server int, m *M) {
	select {
	case c.queue <- outgoing[M]{server, m}:
	default:
	}
}

func (c *courier[M]) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case out := <-c.queue:
			data, err := msgpack.MarshalAsArray(out.message)
			if err != nil {
				slog.Error("cannot encode a message", "cause", err)
				continue
			}
			c.stream.Send(out.server, data)
		}
	}
}
