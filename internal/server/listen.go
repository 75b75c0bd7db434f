package server

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"

	"halden.example/bracket/internal/transport/socket"
)

// listenAddress is where to listen so as to be reached at address. Debian gives a machine its own name as 127.0.1.1,
// though every other machine knows it by its real address. A guarded server takes such a name to mean all its addresses.
func listenAddress(ctx context.Context, names *socket.Dialer, address string, guarded bool) (string, error) {
	host, port, _ := net.SplitHostPort(address) // Listening reports a malformed one.
	if !guarded || !socket.IsName(host) || socket.IsLoopback(host) {
		return address, nil
	}
	ips, err := names.LookUp(ctx, host)
	if err != nil {
		return "", err
	}
	ip := ips[max(0, slices.IndexFunc(ips, netip.Addr.Is4))] // as net.Listen chooses
	if !ip.IsLoopback() {
		return net.JoinHostPort(ip.String(), port), nil
	}
	slog.Info("listening on all addresses, since this name means loopback here", "name", address, "loopback", ip)
	return net.JoinHostPort("", port), nil
}

// httpForOthers is where those who reach this server's peer address surely find it serving clients, or empty.
// A console takes its token there, so it must never be a guess.
func (c *Config) httpForOthers() string {
	host, port, _ := net.SplitHostPort(c.HTTP)
	peerHost, _, _ := net.SplitHostPort(c.Peers[c.ID])
	// Only listening at the peer address shows that its host is this machine, and not one that forwards some ports to it.
	if isEveryAddress(host) && c.peerListen() == c.Peers[c.ID] {
		host = peerHost
	}
	if isEveryAddress(host) || socket.IsLoopback(host) && !socket.IsLoopback(peerHost) {
		return ""
	}
	return net.JoinHostPort(host, port)
}

func isEveryAddress(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
