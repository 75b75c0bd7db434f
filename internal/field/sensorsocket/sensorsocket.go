// Package sensorsocket is the UDP socket behind a station's sensor link. It moves datagrams, and knows which device sent each.
// What they mean is decided in package hub.
package sensorsocket

import (
	"context"
	"net"
	"slices"

	"halden.example/bracket/internal/field/hub"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/transport/creds"
)

const (
	// At most maxQueued datagrams wait for the station, which is 39 MB, and as many to be sent. Any more are lost.
	maxQueued = 1 << 15
	// All devices speak at the start of a period, so the system's own queue must be long too. It may grant less.
	systemQueueBytes = 16 << 20
)

// Datagram is what a device has sent.
type Datagram struct {
	From hub.Path
	Data []byte
}

// Socket listens for devices.
type Socket struct {
	inbox    chan Datagram
	port     *port
	identity *creds.Identity
}

// Listen uses DTLS, unless identity is nil. Only a loopback address may do without.
func Listen(address string, identity *creds.Identity) (*Socket, error) {
	local, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	if identity == nil {
		if err := creds.RequireLoopback(address); err != nil {
			return nil, err
		}
	}
	p, err := openPort(local)
	if err != nil {
		return nil, err
	}
	return &Socket{make(chan Datagram, maxQueued), p, identity}, nil
}

// Inbox has what the devices have sent.
func (s *Socket) Inbox() <-chan Datagram { return s.inbox }

// Run serves devices until ctx ends, and then closes the socket. It tells refused of each failed handshake, from any goroutine.
func (s *Socket) Run(ctx context.Context, refused func(from net.Addr, cause error)) {
	s.port.sendDuring(func() {
		if s.identity != nil {
			(&secure{Socket: s}).accept(ctx, refused)
			return
		}
		s.port.receive(ctx, func(from route, data []byte) {
			s.deliver(plainPath{s.port, from}, data[:min(len(data), sensorwire.MaxBytes+1)])
		})
	})
}

func (s *Socket) deliver(from hub.Path, data []byte) {
	select {
	case s.inbox <- Datagram{from, slices.Clone(data)}:
	default:
	}
}

type plainPath struct {
	port *port
	to   route
}

func (p plainPath) Send(datagram []byte) { p.port.send(p.to, datagram) }
func (plainPath) SpeaksFor(string) bool  { return true }
