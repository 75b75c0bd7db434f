package connect

import (
	"context"
	"errors"
	"net"
	"slices"

	"github.com/pion/dtls/v3"
	dtlsnet "github.com/pion/dtls/v3/pkg/net"

	"halden.example/bracket/internal/transport/creds"
)

// nextAddress gives each of the station's addresses a try, in whatever order its name gives them, before any has another.
func (r *runner) nextAddress(ctx context.Context) (string, error) {
	name, port, err := net.SplitHostPort(r.Station)
	if err != nil || name == "" {
		return r.Station, err
	}
	if r.lookUp == nil {
		r.lookUp = net.DefaultResolver.LookupHost
	}
	hosts, err := r.lookUp(ctx, name)
	if err != nil {
		return "", err
	}
	i := slices.IndexFunc(hosts, func(host string) bool { return !slices.Contains(r.tried, host) })
	if i < 0 {
		i, r.tried = 0, nil
	}
	r.tried = append(r.tried, hosts[i])
	return net.JoinHostPort(hosts[i], port), nil
}

// dial uses a new port each time, so that nothing of an old connection can reach it.
func (r *runner) dial(ctx context.Context) (net.Conn, error) {
	address, err := r.nextAddress(ctx)
	if err != nil {
		return nil, err
	}
	plain, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil || r.identity == nil {
		return plain, err
	}
	conn, err := dtls.ClientWithOptions(dtlsnet.PacketConnFromConn(neverEmpty{plain}), plain.RemoteAddr(), r.identity.AsDevice()...)
	if err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	greeting, stop := context.WithTimeout(ctx, handshakeWait)
	defer stop()
	secure := &unrevoked{Conn: conn, revokes: r.identity.Revokes}
	if err = conn.HandshakeContext(greeting); err == nil {
		_, secure.fingerprint, err = creds.PeerOf(conn)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return secure, nil
}

// unrevoked sends nothing more once the station's certificate has been revoked.
type unrevoked struct {
	net.Conn
	fingerprint string
	revokes     func(fingerprint string) bool
}

func (c *unrevoked) Write(datagram []byte) (int, error) {
	if c.revokes(c.fingerprint) {
		return 0, errors.New("the station's certificate has been revoked")
	}
	return c.Conn.Write(datagram)
}

// neverEmpty passes over empty datagrams, which anyone can forge and DTLS takes for the end of the connection.
type neverEmpty struct{ net.Conn }

func (c neverEmpty) Read(datagram []byte) (n int, err error) {
	for n == 0 && err == nil {
		n, err = c.Conn.Read(datagram)
	}
	return n, err
}
