package line

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

const redialAfter = time.Second

// Protocol is one line's connection, and what has been learnt of the devices on it.
// Apart from Prepare, its methods and askers are called by one goroutine at a time.
type Protocol interface {
	Prepare(*source.Request) Asker
	Connect(context.Context) error
	HangUp()
}

// releaser is a Protocol that is told when a prepared request will not be made again. Like Prepare, that needs no turn.
type releaser interface{ Release(*source.Request) }

// Speaker returns the protocol of a line, and its lock if processes must take turns on it.
type Speaker func(*Network, source.Line) (Protocol, *Lock)

// Asker makes a request on the open connection. It fills in readings as they come, and returns the cause of any that did not.
type Asker func(ctx context.Context, readings []Reading) error

// Broken marks an error after which the connection is of no use.
type Broken struct{ Cause error }

func (b Broken) Error() string { return b.Cause.Error() }
func (b Broken) Unwrap() error { return b.Cause }

// AskAgain marks an error that may pass. The line serves other requests meanwhile.
type AskAgain struct {
	Cause error
	After time.Duration
	// AtLeast is how long it is worth going on.
	AtLeast time.Duration
}

func (a AskAgain) Error() string { return a.Cause.Error() }
func (a AskAgain) Unwrap() error { return a.Cause }

// turn is a lock that is given in order of arrival, and whose waiters can leave.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) take(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	select {
	case t <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (t turn) give() { <-t }

// line carries one request at a time over one connection. Many gateways accept only one connection,
// and others hand a reply to the wrong one of several.
type line struct {
	Protocol      Protocol
	connectWithin time.Duration
	// readers is guarded by the Network's lock.
	readers int
	ctx     context.Context
	cancel  context.CancelFunc

	// turn guards the protocol and the fields below.
	turn      turn
	holder    turnHolder
	connected bool
	files     allowance
	idle      *time.Timer
	dialErr   error
	dialedAt  time.Time
	// usedAt is when the last exchange ended.
	usedAt     time.Time
	forgetting forgetting
	// Lock is nil unless the protocol is a SharedProtocol.
	Lock       *Lock
	lockFailed bool
}

func newLine(p Protocol, lock *Lock, connectWithin time.Duration, files *descriptors) *line {
	l := &line{Protocol: p, Lock: lock, connectWithin: connectWithin, turn: newTurn(), files: allowance{from: files}}
	l.ctx, l.cancel = context.WithCancel(context.WithValue(context.Background(), turnKey{}, &l.holder))
	l.turn.take(l.ctx) // so that the timer's function sees its timer
	defer l.turn.give()
	l.idle = time.AfterFunc(IdleLimit, l.HangUpInTurn)
	return l
}

// exchange needs the turn. Its error is also in each reading that it concerns.
func (l *line) exchange(r *Reader, ask Asker) (Reply, error) {
	request := &r.Request
	l.holder.Store(r)
	defer l.holder.Store(nil)
	l.idle.Stop()
	idle := time.Since(l.usedAt)
	defer func() {
		l.usedAt = time.Now()
		l.idle.Reset(l.idleLimit())
	}()
	if err := l.files.beginTurn(l.ctx); err != nil {
		return unasked(request, err), err
	}
	defer func() { l.files.endTurn(l.connected) }()
	reply := Reply{Asked: clock.Now(), Readings: allUnknown(request, ErrUnread)}
	release, err := l.share()
	defer release()
	wasConnected := l.connected
	if err == nil {
		err = l.attempt(ask, &reply)
	}
	// Many devices drop idle connections, so a failure on an old one earns a try on a new one.
	if silent := errors.Is(err, ErrLate); wasConnected && !l.connected {
		reply.Readings = allUnknown(request, ErrUnread)
		if err = l.attempt(ask, &reply); silent && l.connected && !errors.Is(err, ErrLate) {
			l.forgetting.lostAfter(idle)
		}
	}
	if errors.Is(err, ErrMayBeOld) {
		reply.Readings = allUnknown(request, ErrUnread)
		err = l.attempt(ask, &reply)
	}
	if l.Lock.Lost() {
		reply.Readings, err = allUnknown(request, ErrUnread), AskAgain{Cause: ErrLineInUse}
	}
	if request.Kind == wire.Live {
		coverSteps(request, reply.Readings)
	}
	reply.Answered, reply.Unanswered = clock.Now(), err != nil && !reply.HasValue()
	for i, r := range reply.Readings {
		if err != nil && errors.Is(r.Err, ErrUnread) {
			reply.Readings[i].Err = err
		}
	}
	return reply, err
}

var (
	ErrUnread = errors.New("the device's reply left it out")
	// ErrMayBeOld is from a request that has only cleared the line of old replies, or learnt new addresses.
	// It is repeated in the same turn, before another process can spoil that.
	ErrMayBeOld = errors.New("the device's reply could be to an earlier request")
)

func (l *line) attempt(ask Asker, reply *Reply) (err error) {
	defer func() {
		// A fault that a device's reply finds in a library must not stop the station's other devices.
		if p := recover(); p != nil {
			err = Broken{Cause: fmt.Errorf("malformed reply: %v", p)}
		}
		if _, ok := errors.AsType[Broken](err); ok {
			l.hangUp()
		}
	}()
	if l.Lock.Lost() {
		return ErrLineInUse
	}
	if !l.holder.mayAsk() {
		return ErrNotPermitted
	}
	if err := l.connect(); err != nil {
		return err
	}
	reply.Asked = clock.Now()
	err = ask(l.ctx, reply.Readings)
	// Time that went on clearing the line does not make the values older.
	reply.Asked = reply.Asked.Add(slices.MinFunc(reply.Readings, func(a, b Reading) int { return cmp.Compare(a.HeldUp, b.HeldUp) }).HeldUp)
	return err
}

func (l *line) connect() error {
	if l.connected || l.dialErr != nil && time.Since(l.dialedAt) < redialAfter {
		return l.dialErr
	}
	ctx, cancel := context.WithTimeout(l.ctx, l.connectWithin)
	defer cancel()
	l.dialErr = l.Protocol.Connect(ctx)
	l.connected, l.dialedAt = l.dialErr == nil, time.Now()
	if l.Lock != nil {
		l.Lock.placed = false
	}
	return l.dialErr
}

func (l *line) hangUp() {
	if l.connected {
		l.connected = false
		l.Protocol.HangUp()
	}
}

func (l *line) HangUpInTurn() {
	l.turn.take(context.Background())
	defer l.turn.give()
	l.idle.Stop()
	l.hangUp()
	l.files.endConnection()
}

func (l *line) close() {
	l.cancel()
	l.HangUpInTurn()
}

// SourcesOf returns the sources of a request as those of its protocol.
func SourcesOf[T source.Source](request *source.Request) []T {
	sources := make([]T, len(request.Sources))
	for i, s := range request.Sources {
		sources[i] = s.(T)
	}
	return sources
}
