package mqttsocket

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/transport/socket"
)

// Dial connects for a publisher, with the same files as a station would use. Closing the connection drops what is still unsent.
func Dial(ctx context.Context, deviceDir string, to source.Broker, wait time.Duration) (_ net.Conn, password string, _ error) {
	secrets, err := readSecrets(deviceDir, to)
	if err != nil {
		return nil, "", err
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	tcp, err := new(socket.Dialer).DialContext(ctx, "tcp", to.Address)
	if err != nil {
		return nil, "", err
	}
	_ = tcp.(*net.TCPConn).SetLinger(0) // It fails only if the connection has ended.
	conn, err := secrets.secure(ctx, tcp)
	if err != nil {
		tcp.Close()
	}
	return conn, secrets.password, err
}

// secure returns a plain broker's connection as it is.
func (s *secrets) secure(ctx context.Context, conn net.Conn) (net.Conn, error) {
	if s.tls == nil {
		return conn, nil
	}
	secured := tls.Client(conn, s.tls)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, s.explain(err)
	}
	return secured, nil
}
