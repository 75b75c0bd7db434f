package line

import (
	"context"
	"net"
	"sync/atomic"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// Traffic returns the totals since the Network was made.
func (n *Network) Traffic() wire.Traffic {
	return wire.Traffic{Requests: uint64(n.Requests.Load()), Bytes: uint64(n.Bytes.Load())}
}

func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Dialer.DialContext(ctx, "tcp", address)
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

func (n *Network) DialCounted(ctx context.Context, address string) (net.Conn, error) {
	if !turnIn(ctx).mayAsk() { // Even a new connection can throw the other process off.
		return nil, ErrNotPermitted
	}
	conn, err := n.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return CountedConn{conn, &n.Bytes, turnIn(ctx)}, nil
}

type CountedConn struct {
	net.Conn
	bytes *atomic.Int64
	turn  *turnHolder
}

// AbortOnClose has the kernel drop what is still unsent when the connection is closed, or the process ends.
func (c CountedConn) AbortOnClose() {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // It fails only on a connection that has ended.
	}
}

func (c CountedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.bytes.Add(int64(n))
	return n, err
}

func (c CountedConn) Write(b []byte) (int, error) {
	if !c.turn.mayAsk() {
		return 0, ErrNotPermitted
	}
	n, err := c.Conn.Write(b)
	c.bytes.Add(int64(n))
	return n, err
}
