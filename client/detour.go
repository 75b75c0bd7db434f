package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A stream that owes more replies than this is not left, since as many separate requests could swamp a server that is only busy.
	mostDiverted = 64
	// A stream that was left is tried again this often, by health checks alone.
	retryStreamEvery = time.Second
)

var errHeldBack = fmt.Errorf("%w on a stream, although other requests pass", errSilent)

// detour carries queries on a stream, but as separate requests while only those get through.
// A proxy may refuse an unfinished request or hold back its lines, and a firewall may have forgotten its connection.
type detour struct {
	stream *streamer
	posts  *posts
	taken  atomic.Bool
}

func (d *detour) ask(caller context.Context, request []byte, deadline time.Time, done func([]byte, error)) {
	if d.taken.Load() {
		d.posts.ask(caller, request, deadline, done)
	} else {
		d.stream.ask(caller, request, deadline, done)
	}
}

func (d *detour) reconnect() {
	d.stream.reconnect()
	d.posts.reconnect()
}

// doubt leaves the stream alone, since its health checks go where its queries do.
func (d *detour) doubt() { d.posts.doubt() }

func (d *detour) check(ctx context.Context) error {
	if d.taken.Load() {
		return d.posts.check(ctx)
	}
	ctx, checked := context.WithCancel(ctx)
	defer checked()
	defer time.AfterFunc(checkGrace, func() { d.compare(ctx) }).Stop()
	err := d.stream.check(ctx)
	if !isTurnedAway(ctx, err) {
		return err
	}
	if separate := d.posts.check(ctx); separate != nil && !saysOutcome(separate) {
		return err
	}
	if err = d.stream.check(ctx); !isTurnedAway(ctx, err) { // The server may have just restarted.
		return err
	}
	d.take()
	return errHeldBack
}

// isTurnedAway reports whether a stream was ended once it had connected, and not by an error of the server's own.
func isTurnedAway(ctx context.Context, err error) bool {
	_, own := errors.AsType[*serverError](err)
	return err != nil && ctx.Err() == nil && !own && !isMistake(err) && !hadNoEffect(err)
}

// compare takes the detour if two separate health checks, one after the other, pass while nothing comes on the stream.
func (d *detour) compare(ctx context.Context) {
	heard := d.stream.server.heard.Load()
	for range 2 {
		began := time.Now()
		if d.stream.server.owed.Load() > mostDiverted || d.posts.check(ctx) != nil ||
			!clock.Sleep(ctx, checkGrace+time.Since(began)) || d.stream.server.heard.Load() != heard {
			return
		}
	}
	d.take()
}

func (d *detour) take() {
	if d.taken.Swap(true) {
		return
	}
	d.stream.abort(errHeldBack)
	go func() {
		for clock.Sleep(d.stream.ctx, retryStreamEvery) && !d.streamIsPrompt() {
			d.stream.abort(errHeldBack)
		}
		d.taken.Store(false)
	}()
}

// streamIsPrompt allows its first check the time to connect.
func (d *detour) streamIsPrompt() bool {
	prompt := checkGrace + 2*d.stream.server.trips.roundTrip()
	for _, allowed := range []time.Duration{connectTimeout, prompt, prompt} {
		ctx, cancel := context.WithTimeout(d.stream.ctx, allowed)
		err := d.stream.check(ctx)
		if cancel(); err != nil {
			return false
		}
	}
	return true
}
