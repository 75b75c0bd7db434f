package client

import (
	"cmp"
	"context"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// A round trip that is older than tripLasts may be of a slow spell, so the least that was ever seen is told.
const tripLasts = 10 * time.Second

// trips is how long the health checks took.
type trips struct {
	mu                  sync.Mutex
	last, recent, least time.Duration
	at                  clock.Time
}

// note takes the lesser of two, since any may have met a pause.
func (t *trips) note(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last, t.recent, t.least, t.at = took, min(cmp.Or(t.last, took), took), min(cmp.Or(t.least, took), took), clock.Now()
}

// timing returns the context for a health check, and what gives its round trip once it is back. That leaves out any handshakes.
func timing(ctx context.Context, handshakes int) (_ context.Context, roundTrip func() time.Duration) {
	var waited atomic.Int64
	var opened atomic.Bool
	began := time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(conn httptrace.GotConnInfo) {
		waited.Store(int64(time.Since(began)))
		opened.Store(!conn.Reused)
	}})
	return ctx, func() time.Duration {
		if opened.Load() {
			return time.Since(began) / time.Duration(1+handshakes)
		}
		return time.Since(began) - time.Duration(waited.Load())
	}
}

// handshakes is the round trips that it takes to open a connection.
func (s *server) handshakes() int {
	if strings.HasPrefix(s.url, "https:") {
		return 2
	}
	return 1
}

// roundTrip is zero if it is not known.
func (t *trips) roundTrip() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if clock.Now().Sub(t.at) > tripLasts {
		return t.least
	}
	return t.recent
}

// telling has one request say what its way takes, which a proxy hides: the wait for a connection, and the round trip.
// If that is not known yet, the connection's handshakes show it.
func (c caller) telling(ctx context.Context, spent, roundTrip time.Duration, handshakes int) (context.Context, caller) {
	began, told := time.Now(), []string{"0"}
	c.header = c.header.Clone()
	c.header[api.RoundTripHeader] = told
	var first sync.Once // An earlier try may still be reading the header.
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(conn httptrace.GotConnInfo) {
		first.Do(func() {
			opening := time.Since(began)
			if !conn.Reused {
				opening = max(opening, roundTrip) // A tunnel hides its own handshake.
			}
			told[0] = strconv.FormatInt((spent + opening + cmp.Or(roundTrip, opening/time.Duration(handshakes))).Milliseconds(), 10)
		})
	}}), c
}
