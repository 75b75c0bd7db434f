package device

import (
	"context"
	"net"
	"sync/atomic"

	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/wire"
)

// Traffic returns the totals since the Network was made.
func (n *Network) Traffic() wire.Traffic {
	return wire.Traffic{Requests: uint64(n.requests.Load()), Bytes: uint64(n.bytes.Load())}
}

func (n *Network) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if peer, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		if old, known := n.peers.Swap(source.PlainAddress(address), peer.String()); known && old != peer.String() {
			n.followMove(ctx, old.(string), peer)
		}
	}
	return conn, nil
}

func (n *Network) peerOf(plainAddress string) string {
	if peer, ok := n.peers.Load(plainAddress); ok {
		return peer.(string)
	}
	return plainAddress
}

func (n *Network) dialCounted(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return countedConn{conn, &n.bytes}, nil
}

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

// abortOnClose has the kernel drop what is still unsent when the connection is closed, or the process ends.
func (c countedConn) abortOnClose() {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // It fails only on a connection that has ended.
	}
}

func (c countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.bytes.Add(int64(n))
	return n, err
}

func (c countedConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.bytes.Add(int64(n))
	return n, err
}
