package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"halden.example/bracket/internal/transport/socket"
)

const (
	// dialPatience is shorter than the second that the kernel waits to repeat a lost SYN, and under half of the time that a starting server listens.
	dialPatience = 400 * time.Millisecond
	// longestTrip is the round trip beyond which a link counts as cut.
	longestTrip = 3 * time.Second
)

var errNoAnswerYet = errors.New("no answer")

type dialed struct {
	address string
	conn    net.Conn
	err     error
}

// connect dials, and takes the first dial to end, which may be from an earlier call.
// So a slow link connects, and one that was cut is still tried afresh every dialPatience.
func (s *sender) connect() dialed {
	mesh := s.stream.mesh
	address := mesh.nextAddress(s.to)
	mesh.start(func() {
		ctx, cancel := context.WithTimeout(mesh.ctx, 2*longestTrip)
		defer cancel()
		conn, err := mesh.dial(ctx, address)
		select {
		case s.dialed <- dialed{address, conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = conn.Close()
			}
		}
	})
	select {
	case d := <-s.dialed:
		return d
	case <-time.After(dialPatience):
		return dialed{address: address, err: fmt.Errorf("%w from %s in %v", errNoAnswerYet, address, dialPatience)}
	case <-mesh.ctx.Done():
		return dialed{err: mesh.ctx.Err()}
	}
}

func newDialer() *socket.Dialer {
	return &socket.Dialer{Dialer: net.Dialer{Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(socket.ResendSoon.Control(network, address, raw), socket.GiveUpWhenUnheard(raw, longestTrip))
	}}}
}

func (m *Mesh) dial(ctx context.Context, address string) (net.Conn, error) {
	if address == "" {
		return nil, errors.New("its address is unknown")
	}
	conn, err := socket.Dial(ctx, m.dialer, address)
	if err != nil || m.config.ClientTLS == nil {
		return conn, err
	}
	secured := socket.Secure(conn, m.config.ClientTLS(), address)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return secured, nil
}
