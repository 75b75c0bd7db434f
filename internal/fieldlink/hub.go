package fieldlink

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/internal/wire"
)

// maxGreeting bounds the connections that have not yet proved who they are.
const maxGreeting = 1024

// Handler hears about links. For one link the calls come in order from one goroutine, and blocking slows only that link.
type Handler interface {
	LinkUp(link uint64)
	FromField(link uint64, up *wire.Up)
	LinkDown(link uint64)
}

// Guard closes the field port to all but known stations.
type Guard struct {
	TLS *tls.Config
	// Rights is asked once for each link.
	Rights func(tls.ConnectionState) Allow
}

// Allow says why a link may not carry these frames. It is also asked every second with none.
type Allow func([]wire.Frame) error

// Hub is a server's end of every field link.
type Hub struct {
	handler  Handler
	guard    *Guard
	streams  sync.Map // link number to *stream
	complain rate.Sometimes
}

// NewHub returns a hub that is plain TCP and trusts everyone if guard is nil.
func NewHub(handler Handler, guard *Guard) *Hub {
	return &Hub{handler: handler, guard: guard, complain: rate.Sometimes{First: 10, Interval: 10 * time.Second}}
}

// Send never blocks. The message is lost if the link is gone or full. The caller must not change it afterwards.
func (h *Hub) Send(link uint64, down *wire.Down) {
	if s, ok := h.streams.Load(link); ok {
		s.(*stream).send(down)
	}
}

// Serve accepts links until ctx ends, and returns when all are closed. Link numbers start at 1 and are never reused.
func (h *Hub) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var links sync.WaitGroup
	defer links.Wait()
	greeting := make(chan struct{}, maxGreeting)
	for link := uint64(1); ; link++ {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			h.complain.Do(func() { slog.Warn("cannot accept a field link", "cause", err) })
			time.Sleep(redialAfter)
			continue
		}
		greeting <- struct{}{}
		links.Go(func() {
			defer func() { _ = socket.Close() }()
			s, allow, err := h.admit(ctx, socket)
			<-greeting
			if err == nil {
				err = h.carry(ctx, link, s, allow)
			}
			if ctx.Err() == nil && !hungUp(err) {
				h.complain.Do(func() { slog.Warn("closed a field link", "from", socket.RemoteAddr(), "cause", err) })
			}
		})
	}
}

func (h *Hub) admit(ctx context.Context, socket net.Conn) (s *stream, allow Allow, err error) {
	if err := giveUpWhenUnheard(socket); err != nil {
		return nil, nil, err
	}
	if h.guard == nil {
		s, err = greet(ctx, socket)
		return s, func([]wire.Frame) error { return nil }, err
	}
	secured := tls.Server(socket, h.guard.TLS)
	if s, err = greet(ctx, secured); err != nil {
		return nil, nil, err
	}
	allow = h.guard.Rights(secured.ConnectionState())
	return s, allow, allow(nil)
}

func (h *Hub) carry(ctx context.Context, link uint64, s *stream, allow Allow) error {
	h.streams.Store(link, s)
	defer h.streams.Delete(link)
	h.handler.LinkUp(link)
	defer h.handler.LinkDown(link)
	return s.run(ctx, func(data []byte) error {
		up := new(wire.Up)
		if err := decode(data, up); err != nil {
			return err
		}
		if err := allow(up.Frames); err != nil {
			return err
		}
		h.handler.FromField(link, up)
		return nil
	}, func() error { return allow(nil) })
}

// hungUp reports whether the other side simply went away, which is no cause for a warning.
func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
