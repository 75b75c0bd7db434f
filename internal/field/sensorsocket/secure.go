package sensorsocket

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"golang.org/x/time/rate"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/creds"
	"halden.example/bracket/internal/sensorwire"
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
	identity *creds.Identity
	// current has a *connection for each device's name.
	current sync.Map
}

type connection struct {
	*dtls.Conn
	device, fingerprint string
}

func (c *connection) Send(datagram []byte)         { _, _ = c.Write(datagram) }
func (c *connection) SpeaksFor(device string) bool { return device == c.device }

func (s *Socket) listenSecurely(local *net.UDPAddr, identity *creds.Identity) error {
	options := append(identity.ForDevices(), dtls.WithListenConfig(net.ListenConfig{Control: lengthenQueue}))
	listener, err := dtls.ListenWithOptions("udp", local, options...)
	s.run = func(ctx context.Context, refused func(net.Addr, error)) {
		(&secure{Socket: s, identity: identity}).accept(ctx, listener, refused)
	}
	return err
}

func (s *secure) accept(ctx context.Context, listener net.Listener, refused func(net.Addr, error)) {
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() {
		s.closeRevoked(ctx)
		_ = listener.Close()
	})
	var latest [maxHandshakes]context.CancelFunc
	for n := 0; ctx.Err() == nil; n = (n + 1) % maxHandshakes {
		conn, err := listener.Accept()
		if err != nil {
			clock.Sleep(ctx, 10*time.Millisecond)
			continue
		}
		if latest[n] != nil {
			latest[n]()
		}
		greeting, stop := context.WithTimeout(ctx, handshakeWait)
		latest[n] = stop
		serving.Go(func() {
			defer func() { _ = conn.Close() }()
			c := &connection{Conn: conn.(*dtls.Conn)}
			err := c.HandshakeContext(greeting)
			if stop(); err == nil {
				c.device, c.fingerprint, err = creds.PeerOf(c.Conn)
			}
			if err == nil {
				s.read(ctx, c)
			} else if ctx.Err() == nil {
				refused(conn.RemoteAddr(), err)
			}
		})
	}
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
