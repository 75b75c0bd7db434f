package muster

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"strconv"
	"time"

	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
)

// Pings pass between the hosts' keepers and not the programs under test, so that no failure of those can look like one of the network.
// A ping is the field host's number, and its echo is one byte.
const (
	pingBytes = 4
	// A host pings the servers in turn, which also keeps firewalls and tunnels from forgetting any of them. It pings faster while none answers.
	pingEvery, searchEvery = 100 * time.Millisecond, 25 * time.Millisecond
	// It counts searches and not time, so that a freeze of its own is no parting.
	leastSearches = int(hostlog.LeastParting / searchEvery)
)

// echo answers pings, and logs when each field host fell silent. Nothing else can tell when a machine was lost.
func (m *Member) echo(ctx context.Context) error {
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp", net.JoinHostPort(m.Listen, strconv.Itoa(m.Port+portOffset)))
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	heard, packet := make([]time.Time, m.Hosts.Count(launch.Field)+1), make([]byte, pingBytes+1)
	for ctx.Err() == nil {
		_ = conn.SetReadDeadline(time.Now().Add(pingEvery))
		for n, from, err := conn.ReadFrom(packet); err == nil; n, from, err = conn.ReadFrom(packet) {
			if field := int64(binary.BigEndian.Uint32(packet)); n == pingBytes && field < int64(len(heard)) {
				heard[field] = time.Now()
				_, _ = conn.WriteTo(packet[:1], from)
			}
		}
		var silent []hostlog.Event
		for field, at := range heard {
			if !at.IsZero() && time.Since(at) > hostlog.LeastParting {
				silent, heard[field] = append(silent, hostlog.Event{Kind: hostlog.LastHeard, At: at, Field: field}), time.Time{}
			}
		}
		if err := m.log.Add(silent...); err != nil {
			return err
		}
	}
	return nil
}

// ping logs each time in which this field host reaches no server.
func (m *Member) ping(ctx context.Context) error {
	var servers []net.Addr
	for _, address := range m.Hosts.Servers(m.Port + portOffset) {
		server, err := net.ResolveUDPAddr("udp", address)
		if err != nil {
			return err
		}
		servers = append(servers, server)
	}
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp", net.JoinHostPort(m.Listen, "0"))
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	echoed := func(wait time.Duration) bool {
		_ = conn.SetReadDeadline(time.Now().Add(wait))
		_, _, err := conn.ReadFrom(make([]byte, 1))
		return err == nil
	}
	turn := m.Host.Number
	ask := func(wait time.Duration) bool {
		turn++
		_, _ = conn.WriteTo(binary.BigEndian.AppendUint32(nil, uint32(m.Host.Number)), servers[turn%len(servers)]) // A failure shows as silence.
		return echoed(wait)
	}
	for ctx.Err() == nil && err == nil {
		sent, searches := time.Now(), 0
		reached := ask(pingEvery)
		for ; !reached && ctx.Err() == nil; reached = ask(searchEvery) {
			if searches++; searches == leastSearches {
				err = m.log.Add(hostlog.Event{Kind: hostlog.Parted, At: sent})
			}
		}
		if searches >= leastSearches && reached {
			err = errors.Join(err, m.log.Note(hostlog.Reached))
		}
		// Echoes that came late would hide the start of a parting.
		for next := time.Now().Add(pingEvery); echoed(time.Until(next)); {
		}
	}
	return err
}
