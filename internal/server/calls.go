package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/transport/peer"
)

//go:generate go tool msgp -file calls.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple envelope
//msgp:ignore calls

const (
	// maxCalls bounds the calls from other servers that are being performed at once.
	maxCalls = 256
	// A call of more than one piece is turned away while the bodies of those have over maxPieces together.
	maxPieces = 128 << 20 / bodyPiece
	// inquireEvery is about how long it takes to notice that a call or its outcome was lost.
	inquireEvery = 500 * time.Millisecond
)

var errCallLost = errors.New("the call or its outcome was lost between the servers")

// envelope holds a call or its outcome. With neither, it is an Inquiry whether that call is in hand, or says that it is Lost:
// the receiver does not have it, or the caller has given it up. Any other is a later release's, and is skipped.
type envelope struct {
	ID      uint64
	Call    *rpc.Call
	Outcome *rpc.Outcome
	Lost    bool
	// Body is the call's, in pieces. The runtime cannot interrupt a copy, and that of a whole backup could stop a server for seconds.
	Body    [][]byte
	Inquiry bool
}

const bodyPiece = 256 << 10

func sealed(id uint64, call rpc.Call) *envelope {
	body := slices.Collect(slices.Chunk(call.Body, bodyPiece))
	call.Body = nil
	return &envelope{ID: id, Call: &call, Body: body}
}

func (e *envelope) opened() *rpc.Call {
	call := *e.Call
	if len(e.Body) > 1 {
		call.Body = make([]byte, 0, len(e.Body)*bodyPiece)
	}
	for _, piece := range e.Body {
		call.Body = append(call.Body, piece...)
		runtime.Gosched()
	}
	return &call
}

// calls carries administration and status requests between servers, on a stream of their own so that
// an inventory on its way to the leader delays no query. The stream loses what it holds when its connection breaks,
// but keeps the order: an inquiry never overtakes its call, nor Lost an outcome.
type calls struct {
	ctx     context.Context
	perform func(context.Context, *rpc.Call) *rpc.Outcome
	send    func(server int, e *envelope)
	slots   chan struct{}
	pieces  atomic.Int64
	pending sync.Map // ID to chan *envelope
	inHand  sync.Map // ID to context.CancelFunc
}

func newCalls(ctx context.Context) *calls {
	return &calls{ctx: ctx, slots: make(chan struct{}, maxCalls)}
}

func (c *calls) open(mesh *peer.Mesh, perform func(context.Context, *rpc.Call) *rpc.Outcome) {
	c.perform = perform
	// A call can arrive before Typed has returned the means to answer it.
	opened := make(chan struct{})
	c.send = peer.Typed(mesh, "calls", func(from int, e *envelope) {
		<-opened
		c.receive(from, e)
	})
	close(opened)
}

// call may have been performed even if it returns an error.
func (c *calls) call(ctx context.Context, server int, call *rpc.Call) (*rpc.Outcome, error) {
	id, done := rand.Uint64(), make(chan *envelope, 1)
	c.pending.Store(id, done)
	defer c.pending.Delete(id)
	for next := sealed(id, *call); ; next = (&envelope{ID: id, Inquiry: true}) {
		c.send(server, next)
		select {
		case e := <-done:
			if e.Lost {
				return nil, errCallLost
			}
			return e.Outcome, nil
		case <-ctx.Done():
			c.send(server, &envelope{ID: id, Lost: true}) // A change that is not yet proposed must not overtake its own undoing.
			return nil, ctx.Err()
		case <-time.After(inquireEvery):
		}
	}
}

func (c *calls) receive(from int, e *envelope) {
	switch {
	case e.Call != nil:
		c.start(from, e)
	case e.Outcome != nil || e.Lost:
		if done, ok := c.pending.LoadAndDelete(e.ID); ok {
			done.(chan *envelope) <- e
		} else if cancel, ok := c.inHand.Load(e.ID); ok {
			cancel.(context.CancelFunc)()
		}
	case e.Inquiry:
		if _, ok := c.inHand.Load(e.ID); !ok {
			c.send(from, &envelope{ID: e.ID, Lost: true})
		}
	}
}

func (c *calls) start(from int, e *envelope) {
	slots, pieces := c.slots, int64(len(e.Body))
	if pieces > 1 && c.pieces.Load() > maxPieces {
		slots = nil
	}
	select {
	case slots <- struct{}{}:
		c.pieces.Add(pieces)
		ctx, cancel := context.WithCancel(c.ctx)
		c.inHand.Store(e.ID, cancel)
		go func() {
			defer cancel()
			call := e.opened()
			e.Body = nil // One copy is enough while the call waits.
			c.send(from, &envelope{ID: e.ID, Outcome: c.perform(ctx, call)})
			c.inHand.Delete(e.ID)
			c.pieces.Add(-pieces)
			<-c.slots
		}()
	default:
		c.send(from, &envelope{ID: e.ID, Outcome: rpc.TooBusy()})
	}
}
