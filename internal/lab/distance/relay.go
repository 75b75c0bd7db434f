package distance

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/transport/socket"
)

// A relay reads up to pieceBytes at a time, and has up to piecesInFlight of those on their way in each direction.
const pieceBytes, piecesInFlight = 16 << 10, 128

// Cut is the loss of one centre. The zero value has not begun.
type Cut struct{ mended atomic.Pointer[chan struct{}] }

// Begin silences the relays that have this cut, until mend is called.
func (c *Cut) Begin() (mend func()) {
	mended := make(chan struct{})
	c.mended.Store(&mended)
	return func() {
		c.mended.Store(nil)
		close(mended)
	}
}

func (c *Cut) inForce() bool { return c != nil && c.mended.Load() != nil }

func (c *Cut) outlast() {
	if c == nil {
		return
	}
	if mended := c.mended.Load(); mended != nil {
		<-*mended
	}
}

// Relay is the way from one centre to one port of a server.
type Relay struct {
	From      int
	To        string
	RoundTrip time.Duration
	// Cut is nil if this way is never lost. It must be mended before the relay ends.
	Cut *Cut
	// HTTP has each request tell the round trip. A server would learn that from TCP, but a relay hides it.
	HTTP bool
}

// Start has the relay listen until ctx ends.
func (r Relay) Start(ctx context.Context) error {
	listener, err := socket.Listen(ctx, Via(r.From, r.To), socket.ResendSoon)
	if err != nil {
		return fmt.Errorf("listen for a centre's relay, which needs all of 127.0.0.0/8 to be loopback: %w", err)
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for ctx.Err() == nil {
			if caller, err := listener.Accept(); err == nil {
				go r.serve(ctx, caller)
			}
		}
	}()
	return nil
}

func (r Relay) serve(ctx context.Context, caller net.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	if r.Cut.inForce() {
		// A real cut would not let it connect, so what it sends must never arrive.
		go func() {
			_, _ = io.Copy(io.Discard, caller)
			hangUp()
		}()
		r.Cut.outlast()
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", r.To)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	// Plain callers open hundreds of connections ahead of a run, one after another, and have no time for a round trip on each.
	var opening atomic.Bool
	depart := func(data []byte) piece {
		if opening.Load() {
			return piece{bytes: data}
		}
		return piece{time.Now().Add(r.RoundTrip / 2), data}
	}
	go func() {
		r.carry(ctx, server, caller, func(data []byte) piece {
			if r.HTTP {
				opening.Store(bytes.HasPrefix(data, []byte("GET /healthz ")))
				data = r.tellRoundTrip(data)
			}
			return depart(data)
		})
		hangUp()
	}()
	r.carry(ctx, caller, server, depart)
}

type piece struct {
	due   time.Time
	bytes []byte
}

// carry returns once it has delivered all that was sent, or can deliver no more.
func (r Relay) carry(ctx context.Context, to io.Writer, from io.Reader, depart func([]byte) piece) {
	pieces := make(chan piece, piecesInFlight)
	go func() {
		defer close(pieces)
		buffer := make([]byte, pieceBytes)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			select {
			case pieces <- depart(bytes.Clone(buffer[:n])):
			case <-ctx.Done():
			}
		}
	}()
	for p := range pieces {
		time.Sleep(time.Until(p.due))
		r.Cut.outlast()
		if _, err := to.Write(p.bytes); err != nil {
			return
		}
	}
}

// tellRoundTrip takes a request to begin a piece, as it does for any caller that waits for each reply.
func (r Relay) tellRoundTrip(piece []byte) []byte {
	line, rest, whole := bytes.Cut(piece, []byte("\r\n"))
	if !whole || !bytes.HasPrefix(line, []byte("POST /")) || bytes.Contains(rest, []byte(api.RoundTripHeader)) {
		return piece
	}
	return slices.Concat(line, fmt.Appendf(nil, "\r\n%s: %d\r\n", api.RoundTripHeader, r.RoundTrip.Milliseconds()), rest)
}
