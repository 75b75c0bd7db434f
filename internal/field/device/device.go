// Package device reads real meters, over Modbus, OPC UA and IEC 60870-5-104. It never writes to one.
//
// source.Group turns sensors into requests. A Reader makes one of them whenever it is told to,
// and a Network sees that each line has one connection and carries one request at a time.
package device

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

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory/source"
)

// DefaultWait covers a satellite or a poor cellular link.
const DefaultWait = 5 * time.Second

// maxAttempts bounds how often one Read follows an askAgain, once its atLeast has passed.
const maxAttempts = 5

var errLate = errors.New("no reply in time")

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
}

// Reading is a value in the inventory's unit, or NaN and the cause. The value may lie outside the sensor's limits.
type Reading struct {
	Value float64
	// Age is how old the device said that the value was when it replied. It is zero if the device does not say.
	// On demand it also covers the time since a heartbeat, and the time that the live value may take to move by a step.
	Age time.Duration
	// SinceBeat is how long before the request the heartbeat may last have changed. A gateway's value can be as old.
	SinceBeat time.Duration
	Err       error
	// step is the least by which a whole number's value can change. It is 0 for a float.
	step float64
	// beatAfter is a time after which its heartbeat has changed.
	beatAfter clock.Time
	// node is what an OPC UA server took the source for.
	node string
}

func unknown(cause error) Reading { return Reading{Value: math.NaN(), Err: cause} }

func reading(value float64, err error) Reading {
	if err != nil {
		return unknown(err)
	}
	return Reading{Value: value}
}

// scaled takes any type that source.Decimal does.
func scaled(raw any, scaling source.Scaling) Reading {
	number, err := source.Decimal(raw)
	if err != nil {
		return unknown(err)
	}
	r := reading(scaling.Apply(number))
	switch raw.(type) {
	case float32, float64:
	default:
		r.step = scaling.Step()
	}
	return r
}

// longestStep is as long as the longest period.
const longestStep = time.Hour

// coverSteps dates back each value that is read on demand, until the widening by its rate covers its step.
func coverSteps(request *source.Request, readings []Reading) {
	for i, r := range readings {
		if r.Err != nil || r.step == 0 {
			continue
		}
		if seconds := r.step / request.MaxRates[i]; seconds > longestStep.Seconds() {
			readings[i] = unknown(fmt.Errorf("its max_rate takes over %v to cover its step of %v, so read it each period", longestStep, r.step))
		} else {
			readings[i].Age += max(0, time.Duration(seconds*float64(time.Second))-request.Period)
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
	return slices.Repeat([]Reading{unknown(cause)}, len(request.Sensors))
}

type dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

type netDialer struct {
	*net.Dialer
	*net.Resolver
}

// Network is the devices of one process. Its stations share it, because they may share a gateway.
type Network struct {
	options Options
	dialer  dialer
	// write is for the files of lines.
	write func(*os.File, []byte) (int, error)

	requests, bytes atomic.Int64
	// peers has the IP address and port that each plain HOST:PORT last led to.
	peers sync.Map
	twins twins

	mu    sync.Mutex
	lines map[source.Line]*line
}

// NewNetwork connects to nothing until the first read.
func NewNetwork(o Options) *Network {
	o.Wait = cmp.Or(o.Wait, DefaultWait)
	// Keep-alives would be billed on a cellular link, and the next read finds a dead connection anyway.
	return &Network{
		options: o, dialer: netDialer{&net.Dialer{KeepAlive: -1}, net.DefaultResolver}, lines: map[source.Line]*line{},
		write: (*os.File).Write, twins: twins{byOrigin: map[source.Origin][]*claim{}},
	}
}

// Reader makes one request. It is safe for concurrent use.
type Reader struct {
	request source.Request
	network *Network
	line    *line
	ask     asker
	claims  []claim
	closed  atomic.Bool

	// begun counts the times that the request got its turn on the line.
	begun    atomic.Uint64
	lastTurn atomic.Int64
	// busy is held during a read, and guards last.
	busy turn
	last Reply
}

// Open returns the Reader of a request, which must be closed once.
func (n *Network) Open(request source.Request) *Reader {
	r := &Reader{request: request, network: n, busy: newTurn()}
	if request.Err != nil {
		return r
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lines[request.Line] == nil {
		n.lines[request.Line] = n.newLine(request.Line)
	}
	r.line = n.lines[request.Line]
	r.line.readers++
	r.ask, r.claims = r.line.protocol.prepare(&r.request), claimsOf(&r.request)
	return r
}

func (n *Network) newLine(to source.Line) *line {
	var p protocol
	var lock *lineLock
	switch to := to.(type) {
	case source.Gateway:
		if to.RTU {
			lock = newLineLock(n, to.Address)
		}
		p = newModbus(n, to, lock)
	case source.Endpoint:
		p = newOPCUA(n, to)
	case source.Outstation:
		p, lock = newOutstation(n, to), newLineLock(n, to.Address)
	default:
		panic("a line of no known protocol")
	}
	return newLine(p, lock, 2*n.options.Wait)
}

// Close ends the line's connection, and any read on it, if no other Reader uses the line.
func (r *Reader) Close() {
	if r.line == nil {
		return
	}
	r.closed.Store(true)
	r.dropClaims()
	r.network.mu.Lock()
	r.line.readers--
	unused := r.line.readers == 0
	if unused {
		delete(r.network.lines, r.request.Line)
	}
	r.network.mu.Unlock()
	if unused {
		r.line.close()
	}
}

// dropClaims does so once the Reader is closed, which may be during a read. A visitor keeps them for its other lines.
func (r *Reader) dropClaims() {
	if r.closed.Load() && !r.network.options.Visitor {
		r.network.twins.forget(r.claims)
	}
}

// Read returns a reply that was asked for after the call began. Calls that wait together share one request, so however
// many there are, a Reader has one place in its line's queue. ctx ends only the waiting for a turn: once a request
// has left, the line is busy until the device replies or Options.Wait has passed.
func (r *Reader) Read(ctx context.Context) Reply { return r.read(ctx, true) }

func (r *Reader) read(ctx context.Context, isSample bool) Reply {
	if r.line == nil {
		return r.unasked(r.request.Err)
	}
	begunBefore := r.begun.Load()
	if !r.busy.take(ctx) {
		return r.unasked(ctx.Err())
	}
	defer r.busy.give()
	if r.begun.Load() > begunBefore {
		return r.last
	}
	for attempt, start := 1, time.Now(); r.line.turn.take(ctx); attempt++ {
		r.begun.Add(1)
		if isSample {
			r.lastTurn.Store(int64(clock.Now()))
		}
		var err error
		r.last, err = r.line.exchange(&r.request, r.ask)
		r.line.turn.give()
		r.network.twins.judge(r.claims, r.network.peerOf(r.claims[0].written[0].Device), r.last.Readings)
		r.dropClaims()
		again, ok := errors.AsType[askAgain](err)
		if !ok || attempt >= maxAttempts && time.Since(start) >= again.atLeast || !clock.Sleep(ctx, again.after) {
			return r.last
		}
	}
	return r.unasked(ctx.Err())
}

// LastTurn is when the request last got its turn on the line, which is no later than that reply's Asked. It is zero before the first.
func (r *Reader) LastTurn() clock.Time { return clock.Time(r.lastTurn.Load()) }

func (r *Reader) unasked(cause error) Reply {
	now := clock.Now()
	return Reply{Asked: now, Answered: now, Readings: allUnknown(&r.request, cause), Unanswered: true}
}
