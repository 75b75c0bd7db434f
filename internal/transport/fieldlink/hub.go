package fieldlink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/transport/socket"
)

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
	Rights func(tls.ConnectionState) Rights
}

// Rights is what one link may do. It must be safe for concurrent use.
type Rights interface {
	// Allow returns the frames to take, or says why the link must end. It is also asked every second with none.
	Allow([]wire.Frame) ([]wire.Frame, error)
	// Share is asked as often. It is nil if there is nothing to tell.
	Share() *Share
	// Process is the name in the link's certificate, and SpeaksFor says which stations that has at present.
	Process() string
	SpeaksFor(station string) bool
}

// unguarded is the rights of a plain link.
type unguarded struct{}

func (unguarded) Allow(frames []wire.Frame) ([]wire.Frame, error) { return frames, nil }
func (unguarded) Share() *Share                                   { return nil }
func (unguarded) Process() string                                 { return "" }
func (unguarded) SpeaksFor(string) bool                           { return true }

// Hub is a server's end of every field link.
type Hub struct {
	// Level turns away the processes that cannot work at it, and closes their links within a second.
	Level wire.InForce

	handler   Handler
	guard     *Guard
	judge     func(*Witness) bool
	keeper    Keeper
	links     sync.Map // link number to *link
	lobby     lobby
	writers   writers
	turns     chan struct{}
	complain  rate.Sometimes
	knowsTime atomic.Bool
	bytes     atomic.Uint64
}

type link struct {
	*stream
	rights Rights
	theirs preamble
	// kept is the witness that the process has, or nil until one has been judged. used says that it may be using this link.
	kept atomic.Pointer[Witness]
	used atomic.Bool
	// terse says that the process has been told so.
	terse atomic.Bool
	// shows limits the signatures that one process can have checked.
	shows *rate.Limiter
	// told is the share that the process has, or nil. offered is one that it has yet to confirm.
	told    atomic.Pointer[Share]
	offered atomic.Pointer[offer]
}

// NewHub returns a hub that is plain TCP and trusts everyone if guard is nil.
func NewHub(handler Handler, guard *Guard) *Hub {
	// However many links there are, writes and handshakes each leave half the processors to the rest of the server.
	share := max(1, runtime.GOMAXPROCS(0)/2)
	return &Hub{
		handler: handler, guard: guard, writers: writers{most: share}, turns: make(chan struct{}, share),
		lobby:    lobby{places: make(chan struct{}, maxGreeting)},
		judge:    func(*Witness) bool { return false },
		complain: rate.Sometimes{First: 10, Interval: 10 * time.Second},
	}
}

// Send never blocks. The message is lost if the link is gone or full. The caller must not change it afterwards.
func (h *Hub) Send(number uint64, down *wire.Down) {
	value, ok := h.links.Load(number)
	if !ok {
		return
	}
	l, queued := value.(*link), clock.Now()
	if down.Terse {
		l.terse.Store(true)
	}
	l.send(func(c *wire.Connection, to []byte) []byte {
		// Time in the queue would otherwise count as part of a round trip, and so as doubt about the station's clock.
		sent := *down
		sent.Sent = sent.Sent.Add(clock.Now().Sub(queued))
		return c.Down.AppendDown(to, &sent)
	})
}

// Bytes counts what the sockets have carried in both directions, TLS included.
func (h *Hub) Bytes() uint64 { return h.bytes.Load() }

// Serve accepts links from a socket.Listen until ctx ends, and returns when all are closed. Link numbers start at 1 and are never reused.
func (h *Hub) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var links sync.WaitGroup
	defer links.Wait()
	links.Go(func() { h.recheck(ctx) })
	for number := uint64(1); ; number++ {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			h.complain.Do(func() { slog.Warn("cannot accept a field link", "cause", err) })
			time.Sleep(redialAfter)
			continue
		}
		guest := h.lobby.enter(ctx, socket)
		if guest == nil {
			_ = socket.Close()
			return
		}
		end := func(cause error) {
			_ = socket.Close()
			if ctx.Err() == nil && !hungUp(cause) {
				h.complain.Do(func() { slog.Warn("closed a field link", "from", socket.RemoteAddr(), "cause", cause) })
			}
		}
		links.Go(func() {
			l, err := h.admit(ctx, guest)
			h.lobby.leave(guest)
			if err != nil {
				end(err)
				return
			}
			// A new goroutine leaves behind the large stack that the handshake grew.
			links.Go(func() { end(h.carry(number, l)) })
		})
	}
}

func (h *Hub) admit(ctx context.Context, socket *guest) (*link, error) {
	var conn net.Conn = countingConn{socket, &h.bytes}
	l := &link{rights: unguarded{}, shows: rate.NewLimiter(20, 100)}
	if h.guard != nil {
		patient := takeTurns(conn, h.turns)
		defer patient.finish()
		conn = tls.Server(patient, h.guard.TLS)
	}
	var err error
	if l.theirs, err = greet(ctx, conn, h.greeting()); err != nil {
		return nil, err
	}
	if secured, ok := conn.(*tls.Conn); ok {
		l.rights = h.guard.Rights(secured.ConnectionState())
	}
	if _, err := l.rights.Allow(nil); err != nil {
		return nil, err
	}
	if err := giveUpWhenUnheard(socket.Conn); err != nil {
		return nil, err
	}
	h.Level.Meet(l.theirs.Levels)
	l.stream = newStream(ctx, conn, &h.writers)
	l.raw = rawOf(socket.Conn)
	return l, nil
}

// recheck closes the links that are no longer allowed, and tells the others of new shares.
func (h *Hub) recheck(ctx context.Context) {
	for clock.Sleep(ctx, recheckEvery) {
		for _, value := range h.links.Range {
			l := value.(*link)
			_, forbidden := l.rights.Allow(nil)
			if err := cmp.Or(forbidden, preambleAt(h.Level.Levels()).agree(l.theirs)); err != nil {
				l.fail(err)
			} else {
				l.offerShare()
			}
		}
	}
}

func (h *Hub) carry(number uint64, l *link) error {
	h.links.Store(number, l)
	defer h.links.Delete(number)
	h.handler.LinkUp(number)
	defer h.handler.LinkDown(number)
	first, usedFor := true, uint64(0)
	known := notices{witnessNotice: witnessReader(func(w *Witness) error { return h.takeWitness(l, w) }), shareNotice: shareReader(maxPreamble, l.takeShare)}
	if h.keeper != nil {
		known[custodyNotice] = func(data []byte) error { return h.takeClaims(number, l, data) }
		defer h.keeper.Drop(number)
	}
	return l.run(known.before(func(data []byte) error {
		up, err := l.codecs.Up.ReadUp(data)
		if err != nil {
			return err
		}
		if up.Frames, err = l.rights.Allow(up.Frames); err != nil {
			return err
		}
		if first && l.kept.Load() == nil {
			h.judge(nil)
		}
		first = false
		// A link that is a spare for one partition may be in use for another.
		if up.Move != 0 || up.Partition == usedFor {
			usedFor = up.Partition
			l.used.Store(up.Move != 0)
		}
		if h.handler.FromField(number, up); l.terse.Load() && up.Routine() {
			socket.AcknowledgeNow(l.raw)
		}
		return nil
	}))
}

// hungUp reports whether the other side simply went away, which is no cause for a warning.
func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
