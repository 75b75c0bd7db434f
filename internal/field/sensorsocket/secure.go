package sensorsocket

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"golang.org/x/time/rate"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/transport/creds"
)

const (
	// Beyond maxHandshakes under way, the oldest makes room. So strangers who never finish one cannot keep a quick device out.
	maxHandshakes, handshakeWait = 4096, 30 * time.Second
	// What a device sends beyond mostPerSecond is lost, so that it cannot fill the queue of all.
	mostPerSecond = 500
	revokeEvery   = time.Second
)

// secure keeps one connection for each device.
type secure struct {
	*Socket
	// current has a *connection for each device's name.
	current sync.Map
}

type connection struct {
	*dtls.Conn
	device, fingerprint string
}

func (c *connection) Send(datagram []byte)         { _, _ = c.Write(datagram) }
func (c *connection) SpeaksFor(device string) bool { return device == c.device }

func (s *secure) accept(ctx context.Context, refused func(net.Addr, error)) {
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { s.closeRevoked(ctx) })
	var latest [maxHandshakes]context.CancelFunc
	board, options, n := newSwitchboard(s.port), slices.Clip(s.identity.ForDevices()), 0
	s.port.receive(ctx, func(from route, data []byte) {
		l := board.take(from, data)
		if l == nil {
			return
		}
		if n = (n + 1) % maxHandshakes; latest[n] != nil {
			latest[n]()
		}
		greeting, stop := context.WithTimeout(ctx, handshakeWait)
		latest[n] = stop
		serving.Go(func() {
			defer func() { _ = l.Close() }()
			c, err := greet(greeting, l, options)
			if stop(); err == nil {
				s.read(ctx, c)
			} else if ctx.Err() == nil {
				refused(from, err)
			}
		})
	})
}

func greet(ctx context.Context, l *line, options []dtls.ServerOption) (*connection, error) {
	conn, err := dtls.ServerWithOptions(l, l.origin, append(options, dtls.WithConnectionIDGenerator(func() []byte { return l.id[:] }))...)
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: conn}
	if err = conn.HandshakeContext(ctx); err == nil {
		c.device, c.fingerprint, err = creds.PeerOf(conn)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	l.settle()
	return c, nil
}

func (s *secure) read(ctx context.Context, c *connection) {
	if old, had := s.current.Swap(c.device, c); had {
		_ = old.(*connection).Close()
	}
	defer s.current.CompareAndDelete(c.device, c)
	// Close ends a Read before it has told the device, and a second Close would not wait for that.
	hangUp := sync.OnceFunc(func() {
		if ctx.Err() != nil {
			c.Send(sensorwire.Goodbye())
		}
		_ = c.Close()
	})
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	allowance := rate.NewLimiter(mostPerSecond, mostPerSecond)
	for buffer := make([]byte, sensorwire.MaxBytes); ; {
		// Anyone can cause an error by forging the device's address, so few of them end the connection.
		switch n, err := c.Read(buffer); {
		case errors.Is(err, io.EOF) || errors.Is(err, dtls.ErrConnClosed):
			return
		case err == nil && allowance.Allow():
			s.deliver(c, buffer[:n])
		}
	}
}

func (s *secure) closeRevoked(ctx context.Context) {
	for clock.Sleep(ctx, revokeEvery) {
		s.current.Range(func(_, c any) bool {
			if c := c.(*connection); s.identity.Revokes(c.fingerprint) {
				_ = c.Close()
			}
			return true
		})
	}
}
