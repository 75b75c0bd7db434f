// Package dnp3 reads the static values of a DNP3 outstation over TCP. It never writes, polls events or confirms them.
//
// A reply names its points, but only four bits tie it to a request. Two things can therefore pass an old reply for a new one.
// An outstation repeats its last reply if a request has the same number as the one before, which may have been another process's.
// And a gateway may hand a late reply to the next connection.
//
// So a marker goes first whenever the last request is not known to have been answered in full. It reads a point that no source
// can name. Its number is not that of the unanswered read, and replies come in order. So once it has a reply, only those of
// other markers can be left, and they hold no value that was asked for.
package dnp3

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/field/device/dnp3/link"
	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// These are among the errors that a reply indicates.
const noFunction, noObject, badParameter, alreadyExecuting, corruptSettings = 0x01, 0x02, 0x04, 0x10, 0x20

// mostFragments keeps a reply that never ends from holding the line.
const mostFragments = 256

var errBacklog = errors.New("the outstation is still replying to earlier requests")

// channel is one address on the network: an outstation, or a gateway to several.
type channel struct {
	network     *line.Network
	address     string
	guard       *line.MasterGuard
	parts       *line.Parts[source.Association]
	outstations map[source.Association]*outstation
	inUse       *associations
	*connection
}

// outstation is what is known of the requests that one association has been sent.
type outstation struct {
	// last is the number of the latest, and lastRead that of the latest that was no marker.
	last, lastRead byte
	// clear says that no old reply can pass for that of the next read.
	clear bool
	// drained says that a read has been given points since the last marker, so that no marker's reply is left either.
	drained bool
}

// Speak is the line.Speaker of this protocol.
func Speak(n *line.Network, to source.Line) (line.Protocol, *line.Lock) {
	address := to.(source.Channel).Address
	return &channel{
		network: n, address: address, guard: line.NewMasterGuard(address, n),
		parts: line.NewParts[source.Association](n.Options.Wait), outstations: map[source.Association]*outstation{},
		inUse: &associations{requests: map[source.Association]int{}},
	}, line.NewLock(n, address)
}

func (c *channel) Connect(ctx context.Context) error {
	if err := c.guard.Allow(); err != nil {
		return err
	}
	conn, err := c.network.DialCounted(ctx, c.address)
	if err != nil {
		return err
	}
	if err := c.guard.Started(); err != nil {
		return errors.Join(err, conn.Close())
	}
	c.guard.Accepted()
	c.forget()
	guard := c.guard
	c.connection = newConnection(conn, c.network.Options.Wait, guard.TestAfter(), c.inUse, func(cause error) { guard.Ended(errors.Is(cause, errClosed)) })
	go guard.WatchApproval(c.open, c.close)
	return nil
}

func (c *channel) HangUp() { c.close() }

// Follow implements line.SharedProtocol. A check and a station have one address, so each ends the other's connection.
func (c *channel) Follow(visit bool) (reconnect bool) {
	c.parts.Shared()
	if c.forget(); visit {
		c.guard.Excuse()
	}
	return visit
}

func (c *channel) forget() {
	for _, o := range c.outstations {
		o.clear = false
	}
}

func (c *channel) Prepare(prepared *source.Request) line.Asker {
	q := &request{points: line.SourcesOf[source.Static](prepared)}
	q.analogs = make([]analog, len(q.points))
	to := q.points[0].Association
	c.inUse.add(to, 1)
	return func(ctx context.Context, readings []line.Reading) error {
		part, began := c.parts.Get(to), time.Now()
		if err := part.Resting(); err != nil {
			return err
		}
		defer c.guard.Used()
		if q.learntOn != c.connection {
			q.reconnected()
			q.learntOn = c.connection
		}
		wait := c.parts.WaitFor(part)
		t := turn{request: q, readings: readings, seekFor: max(c.network.Options.Wait, prepared.Period/2), exchange: func(points []source.Static) (reply, error) {
			defer func() { wait = c.network.Options.Wait }() // There is another request only if this one is answered.
			return c.readPoints(ctx, points, began, wait)
		}}
		err := t.readAll()
		if err == nil {
			c.parts.Answered(part, began)
		} else if errors.Is(err, line.ErrLate) {
			c.parts.Failed(part, line.ErrLate, began)
		}
		return err
	}
}

// Release is for a request that will not be made again.
func (c *channel) Release(prepared *source.Request) {
	c.inUse.add(prepared.Sources[0].(source.Static).Association, -1)
}

func (c *channel) readPoints(ctx context.Context, points []source.Static, began time.Time, wait time.Duration) (reply, error) {
	to := points[0].Association
	if c.outstations[to] == nil {
		c.outstations[to] = &outstation{last: byte(rand.Uint32()) & sequence}
	}
	o := c.outstations[to]
	for range len(c.fragments) {
		c.stray(<-c.fragments)
	}
	if !o.clear {
		if err := c.clearWay(ctx, to, points[0].Form, wait); err != nil {
			return reply{}, err
		}
		wait = c.network.Options.Wait // A short wait is for an outstation that may be dead, and this one has just answered.
	}
	heldUp := time.Since(began)
	o.last = (o.last + 1) & sequence
	o.lastRead = o.last
	r, err := c.exchange(ctx, to, appendRanges(nil, points), wait)
	r.heldUp, r.takes = heldUp, time.Since(began)-heldUp
	o.drained = o.drained || len(r.points) > 0
	o.clear, r.mayBeOld = o.clear && err == nil && o.drained, !o.drained
	return r, err
}

// clearWay sends markers until one is answered with no other reply before it.
func (c *channel) clearWay(ctx context.Context, to source.Association, form source.Form, wait time.Duration) error {
	const mostMarkers = 3
	o := c.outstations[to]
	for markers := 0; !o.clear; markers++ {
		if markers == mostMarkers {
			return errBacklog
		}
		// Numbers in order could keep step with a backlog of markers. Nor may the read that follows have the last one's.
		for previous := o.last; o.last == previous || o.last == o.lastRead || (o.last+1)&sequence == o.lastRead; {
			o.last = byte(rand.Uint32()) & sequence
		}
		o.clear, o.drained = true, false
		if _, err := c.exchange(ctx, to, appendRange(nil, form, source.NoIndex, source.NoIndex), wait); err != nil {
			o.clear = false
			return err
		}
	}
	return nil
}

// stray takes a reply that nobody awaits. Others may follow it, or its request may have been the outstation's last.
func (c *channel) stray(f fragment) {
	if o := c.outstations[f.from]; o != nil {
		o.clear = false
		c.parts.Get(f.from).RepliedLate()
	}
}

type reply struct {
	points found
	errors byte
	// mayBeOld says that it is empty, and may have been a marker's.
	mayBeOld bool
	// heldUp and takes are as in a line.Reading.
	heldUp, takes time.Duration
}

// exchange sends a read with the outstation's last number, and gathers the fragments of its reply.
func (c *channel) exchange(ctx context.Context, to source.Association, ranges []byte, wait time.Duration) (reply, error) {
	r, number := reply{points: found{}}, c.outstations[to].last
	c.network.Requests.Add(1)
	c.garbled.Store(false)
	if err := c.send(to, first|final|number, read, ranges); err != nil {
		return r, line.Broken{Cause: errClosed}
	}
	for awaited := range mostFragments {
		f, err := c.await(ctx, to, awaited == 0, (number+byte(awaited))&sequence, wait)
		if err != nil {
			return r, line.Broken{Cause: err}
		}
		if err := parseObjects(f.objects, r.points); err != nil {
			return r, err
		}
		if r.errors |= f.errors; f.control&wantsConfirm != 0 {
			if err := c.send(to, first|final|f.control&sequence, confirm, nil); err != nil {
				return r, line.Broken{Cause: errClosed}
			}
		}
		if f.control&final != 0 {
			return r, nil
		}
	}
	return r, line.Broken{Cause: errMalformed}
}

func (c *channel) await(ctx context.Context, from source.Association, isFirst bool, number byte, wait time.Duration) (fragment, error) {
	late := time.NewTimer(wait)
	defer late.Stop()
	for {
		select {
		case f := <-c.fragments:
			if f.from == from && f.control&sequence == number && (f.control&first != 0) == isFirst {
				return f, nil
			}
			c.stray(f)
		case <-c.open.Done():
			if len(c.fragments) == 0 {
				return fragment{}, context.Cause(c.open)
			}
		case <-late.C:
			if c.garbled.Load() {
				return fragment{}, fmt.Errorf("%w: %w", line.ErrLate, link.ErrGarbled)
			}
			return fragment{}, line.ErrLate
		case <-ctx.Done():
			return fragment{}, ctx.Err()
		}
	}
}
