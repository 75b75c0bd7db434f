package device

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/wire"
)

const (
	redialAfter = time.Second
	// idleLimit is longer than the minute between checks of a device that nobody asks about.
	// A closed connection costs no bytes, and cannot be dropped unnoticed by a firewall.
	idleLimit = 90 * time.Second
)

// protocol is one line's connection, and what has been learnt of the devices on it.
// Apart from prepare, its methods and askers are called by one goroutine at a time.
type protocol interface {
	prepare(*source.Request) asker
	connect(context.Context) error
	hangUp()
}

// asker makes a request on the open connection. It fills in readings as they come, and returns the cause of any that did not.
type asker func(ctx context.Context, readings []Reading) error

// broken marks an error after which the connection is of no use.
type broken struct{ error }

func (b broken) Unwrap() error { return b.error }

// askAgain marks an error that may pass. The line serves other requests meanwhile.
type askAgain struct {
	error
	after time.Duration
	// atLeast is how long it is worth going on.
	atLeast time.Duration
}

func (a askAgain) Unwrap() error { return a.error }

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
	protocol      protocol
	connectWithin time.Duration
	// readers is guarded by the Network's lock.
	readers int
	ctx     context.Context
	cancel  context.CancelFunc

	// turn guards the protocol and the fields below.
	turn      turn
	connected bool
	idle      *time.Timer
	dialErr   error
	dialedAt  time.Time
	// lock is nil unless the protocol is a sharedProtocol.
	lock       *lineLock
	lockFailed bool
}

func newLine(p protocol, lock *lineLock, connectWithin time.Duration) *line {
	l := &line{protocol: p, lock: lock, connectWithin: connectWithin, turn: newTurn()}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.turn.take(l.ctx) // so that the timer's function sees its timer
	defer l.turn.give()
	l.idle = time.AfterFunc(idleLimit, l.hangUpInTurn)
	return l
}

// exchange needs the turn. Its error is also in each reading that it concerns.
func (l *line) exchange(request *source.Request, ask asker) (Reply, error) {
	l.idle.Stop()
	defer l.idle.Reset(idleLimit)
	reply := Reply{Asked: clock.Now(), Readings: allUnknown(request, errUnread)}
	release, err := l.share()
	defer release()
	wasConnected := l.connected
	if err == nil {
		err = l.attempt(ask, &reply)
	}
	// Many devices drop idle connections, so a failure on an old one earns a try on a new one.
	if wasConnected && !l.connected {
		reply.Readings = allUnknown(request, errUnread)
		err = l.attempt(ask, &reply)
	}
	if errors.Is(err, errMayBeOld) {
		reply.Readings = allUnknown(request, errUnread)
		err = l.attempt(ask, &reply)
	}
	if l.lock.lost() {
		reply.Readings, err = allUnknown(request, errUnread), askAgain{error: errLineInUse}
	}
	if request.Kind == wire.Live {
		coverSteps(request, reply.Readings)
	}
	reply.Answered, reply.Unanswered = clock.Now(), err != nil && !reply.HasValue()
	for i, r := range reply.Readings {
		if err != nil && errors.Is(r.Err, errUnread) {
			reply.Readings[i].Err = err
		}
	}
	return reply, err
}

var (
	errUnread = errors.New("the device's reply left it out")
	// errMayBeOld is from a request that has only cleared the line of old replies, or learnt new addresses.
	// It is repeated in the same turn, before another process can spoil that.
	errMayBeOld = errors.New("the device's reply could be to an earlier request")
)

func (l *line) attempt(ask asker, reply *Reply) (err error) {
	defer func() {
		// A fault that a device's reply finds in a library must not stop the station's other devices.
		if p := recover(); p != nil {
			err = broken{fmt.Errorf("malformed reply: %v", p)}
		}
		if _, ok := errors.AsType[broken](err); ok {
			l.hangUp()
		}
	}()
	if l.lock.lost() {
		return errLineInUse
	}
	if err := l.connect(); err != nil {
		return err
	}
	reply.Asked = clock.Now()
	return ask(l.ctx, reply.Readings)
}

func (l *line) connect() error {
	if l.connected || l.dialErr != nil && time.Since(l.dialedAt) < redialAfter {
		return l.dialErr
	}
	ctx, cancel := context.WithTimeout(l.ctx, l.connectWithin)
	defer cancel()
	l.dialErr = l.protocol.connect(ctx)
	l.connected, l.dialedAt = l.dialErr == nil, time.Now()
	if l.lock != nil {
		l.lock.placed = false
	}
	return l.dialErr
}

func (l *line) hangUp() {
	if l.connected {
		l.connected = false
		l.protocol.hangUp()
	}
}

func (l *line) hangUpInTurn() {
	l.turn.take(context.Background())
	defer l.turn.give()
	l.idle.Stop()
	l.hangUp()
}

func (l *line) close() {
	l.cancel()
	l.hangUpInTurn()
}
