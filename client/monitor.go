package client

import (
	"context"
	"errors"
	"time"
)

const (
	// A slow reply says nothing about its server, since healthy replies wait for sensors.
	// So a server that owes replies and sends none for this long is sent a health check.
	// On a stream, the check also makes TCP notice a lost packet at once.
	quietSpell = 10 * time.Millisecond
	// checkEvery keeps a busy client aware of a server that has lost its majority.
	checkEvery = 100 * time.Millisecond
	// A server is silent once that check has taken this much longer than three usual ones.
	checkGrace = 20 * time.Millisecond
	// After as much silence as this and two such waits, the connection is given up.
	checkTimeout = 500 * time.Millisecond
)

var (
	errSilent = errors.New("no reply in time")
	errLost   = errors.New("no reply to a health check")
)

func (s *server) monitor(ctx context.Context) {
	var checked time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		for busy := true; busy && ctx.Err() == nil; busy = s.owed.Load() > 0 || s.races.present() {
			heard := s.heard.Load()
			time.Sleep(quietSpell)
			if s.health() != ready || (s.owed.Load() > 0 && s.heard.Load() == heard) || time.Since(checked) > checkEvery {
				s.check(ctx)
				checked = time.Now()
			}
		}
	}
}

func (s *server) check(ctx context.Context) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	start, patience := time.Now(), checkGrace+3*s.checkTime
	result := make(chan error, 1)
	go func() { result <- s.carrier.check(ctx) }()
	for silence := time.Duration(0); ; {
		due, heard := time.Now().Add(patience), s.heard.Load()
		select {
		case <-time.After(patience):
			// A timer that fires late means that this process was stalled, and may not have read what came.
			if s.heard.Load() != heard || time.Since(due) >= quietSpell {
				silence = 0
			} else if silence += patience; silence > checkTimeout+2*patience {
				giveUp(errLost)
			} else if s.health() < silent {
				s.fail(errSilent)
			}
		case err := <-result:
			// A server that refuses the token is well, and only a query can report that to the caller.
			if err == nil || isMistake(err) {
				s.setHealth(ready)
			} else {
				s.fail(err)
			}
			if s.health() < silent {
				// The cap keeps one long pause from teaching the client to put up with the next.
				s.checkTime += (min(time.Since(start), patience) - s.checkTime) / 4
			}
			return
		}
	}
}
