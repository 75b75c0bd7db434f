package server

import (
	"context"
	"log/slog"
	"sync"

	"halden.example/bracket/internal/engine/host"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/transport/peer"
)

const peerQueue = 4096

// peers carries the nodes' messages between servers. Every reply waits for the site's beats,
// so those do not queue behind the frames of other partitions, and no beat queues behind a copy of the evidence.
type peers struct{ site, partitions, copies *carrier }

// carrier has one stream, and keeps the encoding of its messages off the nodes' goroutines.
type carrier struct {
	stream *peer.Stream
	queue  chan outgoing
}

type outgoing struct {
	server  int
	message *node.Message
}

func newPeers(mesh *peer.Mesh, h *host.Host) *peers {
	receive := func(from int, data []byte) {
		arrived := clock.Now()
		m, err := decodeMessage(data)
		if err != nil {
			slog.Warn("dropped a malformed message", "server", from, "cause", err)
			return
		}
		h.FromPeer(arrived, from, m)
	}
	open := func(name string) *carrier {
		return &carrier{mesh.Stream(name, receive), make(chan outgoing, peerQueue)}
	}
	return &peers{site: open("node"), partitions: open("partitions"), copies: open("node-copy")}
}

// send loses the message if the queue is full.
func (p *peers) send(server int, m *node.Message) {
	c := p.site
	if m.OfCopy() {
		c = p.copies
	} else if m.Partition != wire.SitePartition {
		c = p.partitions
	}
	select {
	case c.queue <- outgoing{server, m}:
	default:
	}
}

func (p *peers) start(ctx context.Context, running *sync.WaitGroup) {
	for _, c := range []*carrier{p.site, p.partitions, p.copies} {
		running.Go(func() { c.run(ctx) })
	}
}

func (c *carrier) run(ctx context.Context) {
	var encoder messageEncoder
	for {
		select {
		case <-ctx.Done():
			return
		case out := <-c.queue:
			c.stream.Send(out.server, encoder.encode(out.message))
		}
	}
}
