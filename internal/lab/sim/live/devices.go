package live

import (
	"context"
	"log/slog"
	"net"

	"halden.example/bracket/internal/field/sensorsocket"
)

// ServeDevices gives one of the field processes the datagrams of its remote devices, until ctx ends.
func (p *Part) ServeDevices(ctx context.Context, process int, socket *sensorsocket.Socket) {
	go p.processes[process].hear(ctx, socket.Inbox())
	socket.Run(ctx, func(from net.Addr, cause error) {
		slog.Warn("a device's handshake failed", "from", from, "cause", cause)
	})
}

func (p *process) hear(ctx context.Context, inbox <-chan sensorsocket.Datagram) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-inbox:
			p.interrupt(func() {
				waiting, now := len(inbox), p.now()
				p.field.Hear(now, first.From, first.Data)
				for range waiting {
					next := <-inbox
					p.field.Hear(now, next.From, next.Data)
				}
			})
		}
	}
}
