// Package sensorsocket is the UDP socket behind a station's sensor link. It moves datagrams, and knows which device sent each.
// What they mean is decided in package hub.
package sensorsocket

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"halden.example/bracket/internal/creds"
	"halden.example/bracket/internal/field/hub"
	"halden.example/bracket/internal/sensorwire"
)

const (
	// At most maxQueued datagrams wait for the station, which is 39 MB. Any more are lost.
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
	inbox chan Datagram
	run   func(ctx context.Context, refused func(net.Addr, error))
}

// Listen uses DTLS, unless identity is nil. Only a loopback address may do without.
func Listen(address string, identity *creds.Identity) (*Socket, error) {
	local, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	s := &Socket{inbox: make(chan Datagram, maxQueued)}
	if identity != nil {
		return s, s.listenSecurely(local, identity)
	}
	if err := creds.RequireLoopback(address); err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", local)
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(systemQueueBytes)
	s.run = func(ctx context.Context, _ func(net.Addr, error)) { s.readPlainly(ctx, conn) }
	return s, nil
}

// Inbox has what the devices have sent.
func (s *Socket) Inbox() <-chan Datagram { return s.inbox }

// Run serves devices until ctx ends, and then closes the socket. It tells refused of each failed handshake, from any goroutine.
func (s *Socket) Run(ctx context.Context, refused func(from net.Addr, cause error)) {
	s.run(ctx, refused)
}

func (s *Socket) deliver(from hub.Path, data []byte) {
	select {
	case s.inbox <- Datagram{from, slices.Clone(data)}:
	default:
	}
}

func (s *Socket) readPlainly(ctx context.Context, conn *net.UDPConn) {
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for buffer := make([]byte, sensorwire.MaxBytes+1); ctx.Err() == nil; {
		if n, from, err := conn.ReadFromUDPAddrPort(buffer); err == nil {
			s.deliver(plainPath{conn, from}, buffer[:n])
		}
	}
}

type plainPath struct {
	conn *net.UDPConn
	to   netip.AddrPort
}

func (p plainPath) Send(datagram []byte) { _, _ = p.conn.WriteToUDPAddrPort(datagram, p.to) }
func (plainPath) SpeaksFor(string) bool  { return true }
