package client

import (
	"context"
	"errors"
	"net/http"
	"time"

	"halden.example/bracket/internal/model/stutter"
)

const (
	// A slow reply says nothing about its server, since healthy replies wait for sensors.
	// So a server that owes replies and sends none for this long is sent a health check.
	// On a stream, the check also makes TCP notice a lost packet at once.
	quietSpell = 10 * time.Millisecond
	// checkEvery keeps a busy client aware of a server that has lost its majority.
	checkEvery = stutter.CheckEvery
	// A server is silent once that check has taken this much longer than three usual ones.
	checkGrace = 20 * time.Millisecond
	// After as much silence as checkTimeout and two such waits, the connection is given up.
	// That doubles each time, up to longestCheck, since the server may only be far away.
	checkTimeout, longestCheck = 500 * time.Millisecond, 4 * time.Second
)

var (
	errSilent = errors.New("no reply in time")
	errLost   = errors.New("no reply to a health check")
)

func (s *server) monitor(ctx context.Context) {
	var checked, heardAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		for busy := true; busy && ctx.Err() == nil; busy = s.owed.Load() > 0 || s.pool.races.present() {
			heard := s.heard.Load()
			time.Sleep(quietSpell)
			quiet := s.heard.Load() == heard
			if !quiet {
				heardAt = time.Now()
			}
			if s.health() != ready || (s.owed.Load() > 0 && quiet) || time.Since(checked) > checkEvery {
				s.check(ctx, time.Since(heardAt))
				checked = time.Now()
			}
		}
	}
}

// check is told how long nothing has come from the server.
func (s *server) check(ctx context.Context, quiet time.Duration) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	start, patience, timeout := time.Now(), s.grace+3*s.checkTime, max(s.timeout, checkTimeout)
	ctx, roundTrip := timing(ctx, s.handshakes())
	result := make(chan error, 1)
	go func() { result <- s.carrier.check(ctx) }()
	for silence := time.Duration(0); ; {
		due, heard := time.Now().Add(patience), s.heard.Load()
		select {
		case <-time.After(patience):
			// A timer that fires late means that this process was stalled, and may not have read what came.
			if s.heard.Load() != heard || time.Since(due) >= quietSpell {
				silence = 0
			} else if silence += patience; silence > timeout+2*patience {
				s.timeout = min(2*timeout, longestCheck)
				giveUp(errLost)
			} else if s.health() < silent {
				s.fail(errSilent)
			}
		case err := <-result:
			if s.judge(err); s.health() < silent {
				took := time.Since(start)
				// The cap keeps one long pause from teaching the client to put up with the next.
				s.checkTime += (min(took, patience) - s.checkTime) / 4
				s.timeout = min(2*took, longestCheck)
				s.noteTrip(roundTrip(), quiet)
			}
			return
		}
	}
}

// judge takes the result of a health check.
func (s *server) judge(err error) {
	foreign, ok := errors.AsType[foreignError](err)
	s.unchecked.Store(ok && foreign < http.StatusInternalServerError)
	switch {
	case err == nil || isMistake(err): // A server that refuses the token is well, and only a query can report that to the caller.
		s.setHealth(ready)
	case !s.unchecked.Load():
		s.fail(err)
	case s.health() == silent:
		s.setHealth(ready)
	case s.health() == down:
		s.setHealth(unready)
	}
}
