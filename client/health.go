package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// health orders servers from best to worst.
type health int32

const (
	ready   health = iota
	unready        // replies, but only to refuse
	silent         // neither replies nor fails: paused, or cut off
	down           // connections fail
)

const (
	// A slow reply says nothing about its server, since healthy replies wait for sensors.
	// So a server that owes replies and sends none for this long is sent a health check.
	quietSpell = 10 * time.Millisecond
	// A server is silent once that check has taken this much longer than three usual ones.
	checkGrace   = 20 * time.Millisecond
	checkTimeout = 500 * time.Millisecond
)

// server is what the client knows about one server.
// A sick server is tried again by health checks alone, so finding out never risks a query.
type server struct {
	url     string
	state   atomic.Int32
	fault   atomic.Pointer[error] // why it last failed
	owed    atomic.Int64          // queries sent and not yet finished
	replies atomic.Uint64
	wake    chan struct{}
	changes *broadcast

	checkTime time.Duration // smoothed; only the monitor uses it
}

func newServer(url string, changes *broadcast) *server {
	return &server{url: url, wake: make(chan struct{}, 1), changes: changes}
}

func (s *server) health() health { return health(s.state.Load()) }

func (s *server) setHealth(h health) {
	if s.health() != h {
		s.state.Store(int32(h))
		s.changes.fire()
	}
}

func (s *server) fail(h health, err error) {
	if errors.Is(err, io.ErrUnexpectedEOF) && strings.HasPrefix(s.url, "http:") {
		err = fmt.Errorf("%w (a server with credentials needs HTTPS and the site's ca.pem)", err)
	}
	err = fmt.Errorf("%s: %w", s.url, err)
	s.fault.Store(&err)
	s.setHealth(h)
}

// attend starts the monitor, which sleeps while nobody uses the client.
func (s *server) attend() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *server) monitor(ctx context.Context, transport *http.Transport) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		for busy := true; busy && ctx.Err() == nil; busy = s.owed.Load() > 0 {
			replies := s.replies.Load()
			time.Sleep(quietSpell)
			if s.health() != ready || (s.owed.Load() > 0 && s.replies.Load() == replies) {
				s.check(ctx, transport)
			}
		}
	}
}

func (s *server) check(ctx context.Context, transport *http.Transport) {
	start := time.Now()
	patience := checkGrace + 3*s.checkTime
	result := make(chan error, 1)
	var status int
	go func() {
		var err error
		status, err = s.readiness(ctx, transport)
		result <- err
	}()
	for {
		due, before := time.Now().Add(patience), s.replies.Load()
		select {
		case <-time.After(patience):
			// A timer that fires late means that this process was stalled, and may not have read what came.
			if s.replies.Load() == before && time.Since(due) < quietSpell && s.health() < silent {
				s.fail(silent, errSilent)
			}
		case err := <-result:
			if err != nil {
				if s.replies.Load() == before {
					s.fail(down, err)
				}
				return
			}
			// The cap keeps one long pause from teaching the client to put up with the next.
			s.checkTime += (min(time.Since(start), patience) - s.checkTime) / 4
			if status == http.StatusOK {
				s.setHealth(ready)
			} else {
				s.setHealth(unready)
			}
			return
		}
	}
}

func (s *server) readiness(ctx context.Context, transport *http.Transport) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout+6*s.checkTime)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/readyz", nil)
	if err != nil {
		return 0, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, maxErrorBytes))
	return response.StatusCode, err
}
