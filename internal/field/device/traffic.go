package device

import (
	"context"
	"net"
	"sync/atomic"
)

// Traffic is running totals of what has really been exchanged with devices.
type Traffic struct {
	// Requests counts each read or interrogation that was sent, answered or not. Retries, heartbeats,
	// and the parts of a request that a device found too large each count.
	Requests int64
	// Bytes is all that the connections carried, both ways, without the headers of TCP and IP.
	Bytes int64
}

// Traffic returns the totals since the Network was made.
func (n *Network) Traffic() Traffic { return Traffic{n.requests.Load(), n.bytes.Load()} }

func (n *Network) dialCounted(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return countedConn{conn, &n.bytes}, nil
}

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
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
