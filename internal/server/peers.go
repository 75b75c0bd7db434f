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
type peers struct {
	site, partitions, copies *carrier
	// held is the way to partitions.
	held withheld[node.Message]
}

// carrier has one stream, and keeps the encoding of its messages off the nodes' goroutines.
type carrier struct {
	stream *peer.Stream
	queue  chan addressed[node.Message]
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
		return &carrier{mesh.Stream(name, receive), make(chan addressed[node.Message], peerQueue)}
	}
	p := &peers{site: open("node"), partitions: open("partitions"), copies: open("node-copy")}
	p.held.pass = p.partitions.send
	return p
}

func (p *peers) send(server int, m *node.Message) {
	switch {
	case m.OfCopy():
		p.copies.send(server, m)
	case m.Partition == wire.SitePartition:
		p.site.send(server, m)
	default:
		p.held.send(server, m)
	}
}

// send loses the message if the queue is full.
func (c *carrier) send(server int, m *node.Message) {
	select {
	case c.queue <- addressed[node.Message]{server, m}:
	default:
	}
}

func (p *peers) start(ctx context.Context, running *sync.WaitGroup) {
	for _, c := range []*carrier{p.site, p.partitions, p.copies} {
		running.Go(func() { c.run(ctx) })
	}
}

// run encodes what is queued before it sends any, or the first message would take a write to itself.
func (c *carrier) run(ctx context.Context) {
	const mostBytes = 64 << 10
	type encoded struct {
		server int
		data   []byte
	}
	var encoder messageEncoder
	var ready []encoded
	size := 0
	for {
		select {
		case <-ctx.Done():
			return
		case out := <-c.queue:
			data := encoder.encode(out.message)
			ready, size = append(ready, encoded{out.server, data}), size+len(data)
		}
		if len(c.queue) > 0 && size < mostBytes {
			continue
		}
		for _, m := range ready {
			c.stream.Send(m.server, m.data)
		}
		clear(ready)
		ready, size = ready[:0], 0
	}
}
