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
	"halden.example/bracket/internal/model/clock"
)

// Pings pass between the hosts' keepers and not the programs under test, so that no failure of those can look like one of the network.
// A ping is the field host's number, and its echo is one byte.
const (
	pingBytes = 4
	// A host pings one server. Only while that goes unanswered does it ping them all, and faster.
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

// ping logs each time, from zero on, in which this field host reaches no server.
func (m *Member) ping(ctx context.Context, zero time.Time) error {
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
	ask := func(wait time.Duration, whom ...net.Addr) (answered net.Addr) {
		for _, server := range whom {
			_, _ = conn.WriteTo(binary.BigEndian.AppendUint32(nil, uint32(m.Host.Number)), server) // A failure shows as silence.
		}
		_ = conn.SetReadDeadline(time.Now().Add(wait))
		if _, from, err := conn.ReadFrom(make([]byte, 1)); err == nil {
			return from
		}
		return nil
	}
	// Echoes that came late would hide the start of a parting.
	drain := func(until time.Time) {
		for ask(time.Until(until)) != nil {
		}
	}
	clock.Sleep(ctx, time.Until(zero))
	for server := servers[m.Host.Number%len(servers)]; ctx.Err() == nil && err == nil; {
		sent, searches := time.Now(), 0
		for server = ask(pingEvery, server); server == nil && ctx.Err() == nil; server = ask(searchEvery, servers...) {
			if searches++; searches == leastSearches {
				err = m.log.Add(hostlog.Event{Kind: hostlog.Parted, At: sent})
			}
		}
		if searches >= leastSearches && server != nil {
			err = errors.Join(err, m.log.Note(hostlog.Reached))
		}
		drain(time.Now().Add(pingEvery))
	}
	return err
}
