// Package line is what the device protocols share: connections, turns, readings and the device folder.
//
// source.Group turns sensors into requests. A Reader makes one of them whenever it is told to,
// and a Network sees that each line has one connection and carries one request at a time.
//
// A part of a line that keeps failing while others answer is tried less often, down to once a minute.
// A connection is closed after 90 idle seconds. It is closed sooner if an OPC UA server grants a shorter session,
// and for a day after a router on the way has forgotten an idle one.
package line

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/transport/socket"
)

// DefaultWait covers a satellite or a poor cellular link.
const DefaultWait = 5 * time.Second

// maxAttempts bounds how often one Read follows an askAgain, once its atLeast has passed.
const maxAttempts = 5

var ErrLate = errors.New("no reply in time")

// Options are what a station knows of its devices beyond the inventory.
type Options struct {
	// Dir holds this machine's OPC UA certificate and passwords, and what it must remember of devices.
	Dir string
	// Wait is the longest that a device may take to reply. Zero means DefaultWait.
	Wait time.Duration
	// FirstConnections are the RTUs, as HOST:PORT, that may be connected to without an approval in Dir. Connecting makes one.
	FirstConnections []string
	// Visitor says that this process reads each device once, perhaps beside a station.
	Visitor bool
	// OpenFiles is how many files the process may have open. Zero means its own limit.
	OpenFiles int
}

// Reading is a value in the inventory's unit, or NaN and the cause. The value may lie outside the sensor's limits.
type Reading struct {
	Value float64
	// Age is how old the device said that the value was when it replied. It is zero if the device does not say.
	// On demand it also covers the time since a heartbeat.
	Age time.Duration
	// Margin is how long the rate of a sensor on demand takes to cover the value's error, such as its rounding. It is no part of its age.
	Margin time.Duration
	// Cached is how long before the request a gateway may have taken the value from its device.
	Cached time.Duration
	// Dated says that those two leave nothing out, by the word of the device or of its source.
	Dated bool
	// Takes is how long its request holds a sound line when the values have changed. If it is zero, the reply's own time says so.
	Takes time.Duration
	// HeldUp is how long the turn had gone on, at least, before this value was asked for.
	HeldUp time.Duration
	// Untidy says that the next read of it would begin with other requests, which can be made before it is due.
	Untidy bool
	Err    error
	// Step is the least by which a whole number's value can change. It is 0 for a float.
	Step float64
	// BeatAfter is a time after which its heartbeat has changed.
	BeatAfter clock.Time
	// Node is what an OPC UA server took the source for.
	Node string
}

// Lag is how long before its request the value may have been measured. Unless it is dated, a device may show it a period late.
func (r Reading) Lag(period time.Duration) time.Duration {
	if r.Dated {
		period = 0
	}
	return max(r.Age, r.Cached, period)
}

func Unknown(cause error) Reading { return Reading{Value: math.NaN(), Err: cause} }

func ReadingOf(value float64, err error) Reading {
	if err != nil {
		return Unknown(err)
	}
	return Reading{Value: value}
}

// Scaled takes any type that source.Decimal does.
func Scaled(raw any, scaling source.Scaling) Reading {
	number, err := source.Decimal(raw)
	if err != nil {
		return Unknown(err)
	}
	r := ReadingOf(scaling.Apply(number))
	switch raw.(type) {
	case float32, float64:
	default:
		r.Step = scaling.Step()
	}
	return r
}

// longestStep is as long as the longest period.
const longestStep = time.Hour

// coverSteps gives each value that is read on demand a margin for its step.
// The period does not help, since the device may lag by all of that before it rounds.
func coverSteps(request *source.Request, readings []Reading) {
	for i, r := range readings {
		if r.Err != nil || r.Step == 0 {
			continue
		}
		if seconds := r.Step / request.MaxRates[i]; seconds > longestStep.Seconds() {
			readings[i] = Unknown(fmt.Errorf("its max_rate takes over %v to cover its step of %v, so read it each period", longestStep, r.Step))
		} else {
			readings[i].Margin += time.Duration(seconds * float64(time.Second))
		}
	}
}

// Reply is the outcome of one request.
type Reply struct {
	// The device gave each value at some time from Asked to Answered. Queueing and connecting come before Asked.
	Asked, Answered clock.Time
	// Readings[i] is of the request's Sensors[i]. Callers share it, and must not change it.
	Readings []Reading
	// Unanswered says that the request as a whole failed, so that the readings tell nothing about their values.
	Unanswered bool
}

// HasValue reports whether any of the readings is known.
func (r Reply) HasValue() bool {
	return slices.ContainsFunc(r.Readings, func(r Reading) bool { return r.Err == nil })
}

func allUnknown(request *source.Request, cause error) []Reading {
	return slices.Repeat([]Reading{Unknown(cause)}, len(request.Sensors))
}

type dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	LookUp(ctx context.Context, host string) ([]netip.Addr, error)
}

// newDialer sends no keep-alives. They would be billed on a cellular link, and the next read finds a dead connection anyway.
// It is slow to try a name's next address, since both may lead to a device that takes only one connection.
func newDialer(wait time.Duration) *socket.Dialer {
	return &socket.Dialer{Dialer: net.Dialer{KeepAlive: -1, FallbackDelay: wait / 2}, AskAllAfter: socket.AskAllSparingly}
}

// Network is the devices of one process. Its stations share it, because they may share a gateway.
type Network struct {
	Options Options
	speak   Speaker
	Dialer  dialer
	// Write and Sync are for the files of lines.
	Write func(*os.File, []byte) (int, error)
	Sync  func(*os.File) error

	Requests, Bytes atomic.Int64
	// peers has the IP address and port that each plain HOST:PORT last led to.
	peers sync.Map
	twins twins
	// records has what each Record remembers, since debts outlast the readers of their line.
	records sync.Map
	// unsynced has the paths of the records that wait for syncing.
	unsynced sync.Map
	syncing  sync.Mutex
	// lessons has what Learnt returns.
	lessons     sync.Map
	descriptors *descriptors

	mu    sync.Mutex
	lines map[source.Line]*line
}

// NewNetwork connects to nothing until the first read.
func NewNetwork(o Options, speak Speaker) *Network {
	o.Wait = cmp.Or(o.Wait, DefaultWait)
	return &Network{
		Options: o, speak: speak, Dialer: newDialer(o.Wait), lines: map[source.Line]*line{},
		descriptors: newDescriptors(cmp.Or(o.OpenFiles, socket.OpenFileLimit())),
		Write:       (*os.File).Write, Sync: (*os.File).Sync,
		twins: twins{byRow: map[row]*claim{}, byOrigin: map[source.Origin][]*claim{}},
	}
}

// Reader makes one request. It is safe for concurrent use.
type Reader struct {
	Request source.Request
	Network *Network
	Line    *line
	// Permit, unless it is nil, must be set before the first read.
	Permit Permit
	ask    Asker
	claims []*claim

	// begun counts the times that the request got its turn on the line.
	begun    atomic.Uint64
	lastTurn atomic.Int64
	// busy is held during a read, and guards last.
	busy turn
	last Reply
}

// Open returns the Reader of a request, which must be closed once.
func (n *Network) Open(request source.Request) *Reader {
	r := &Reader{Request: request, Network: n, busy: newTurn()}
	if request.Err != nil {
		return r
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lines[request.Line] == nil {
		p, lock := n.speak(n, request.Line)
		n.lines[request.Line] = newLine(p, lock, 2*n.Options.Wait, n.descriptors)
		n.descriptors.warnIfShort(len(n.lines))
	}
	r.Line = n.lines[request.Line]
	r.Line.readers++
	r.ask, r.claims = r.Line.Protocol.Prepare(&r.Request), n.twins.hold(&r.Request)
	return r
}

// Close ends the line's connection, and any read on it, if no other Reader uses the line.
func (r *Reader) Close() {
	if r.Line == nil {
		return
	}
	if !r.Network.Options.Visitor { // A visitor keeps them for its other lines.
		r.Network.twins.release(r.claims)
	}
	if p, ok := r.Line.Protocol.(releaser); ok {
		p.Release(&r.Request)
	}
	r.Network.mu.Lock()
	r.Line.readers--
	unused := r.Line.readers == 0
	if unused {
		delete(r.Network.lines, r.Request.Line)
	}
	r.Network.mu.Unlock()
	if unused {
		r.Line.close()
	}
}

// Read returns a reply that was asked for after the call began. Calls that wait together share one request, so however
// many there are, a Reader has one place in its line's queue. ctx ends only the waiting for a turn: once a request
// has left, the line is busy until the device replies or Options.Wait has passed.
func (r *Reader) Read(ctx context.Context) Reply { return r.read(ctx, true) }

func (r *Reader) read(ctx context.Context, isSample bool) Reply {
	if r.Line == nil {
		return unasked(&r.Request, r.Request.Err)
	}
	begunBefore := r.begun.Load()
	if !r.busy.take(ctx) {
		return unasked(&r.Request, ctx.Err())
	}
	defer r.busy.give()
	if r.begun.Load() > begunBefore {
		return r.last
	}
	for attempt, start := 1, time.Now(); r.Line.turn.take(ctx); attempt++ {
		r.begun.Add(1)
		if isSample {
			r.lastTurn.Store(int64(clock.Now()))
		}
		var err error
		r.last, err = r.Line.exchange(r, r.ask)
		r.Line.turn.give()
		r.Network.twins.judge(r.claims, r.Network.peerOf(r.claims[0].first.Device), r.last.Readings)
		again, ok := errors.AsType[AskAgain](err)
		if !ok || attempt >= maxAttempts && time.Since(start) >= again.AtLeast || !clock.Sleep(ctx, again.After) {
			return r.last
		}
	}
	return unasked(&r.Request, ctx.Err())
}

// LastTurn is when the request last got its turn on the line, which is no later than that reply's Asked. It is zero before the first.
func (r *Reader) LastTurn() clock.Time { return clock.Time(r.lastTurn.Load()) }

func unasked(request *source.Request, cause error) Reply {
	now := clock.Now()
	return Reply{Asked: now, Answered: now, Readings: allUnknown(request, cause), Unanswered: true}
}
