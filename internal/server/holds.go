package server

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing/alarms"
)

func (c *Config) holdsPath() string { return filepath.Join(c.Data, "holds") }

// loadHolds lets no damage stop a server, since the other servers and the log have nearly all that the file has.
func (s *server) loadHolds(path string) {
	var saved []alarms.Saved
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err == nil {
		s.standing.Load(clock.Now(), time.Now(), saved)
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read which decisions held before this start", "file", path, "cause", err)
	}
}

// holdSaves lets a caller wait for keepHolds.
type holdSaves struct {
	mu sync.Mutex
	// tried is what Scheduler.Raised gave before the last save that has ended, well or not. ended is closed when the next does.
	tried uint64
	ended chan struct{}
	// overdue says that a caller has given up on the next.
	overdue bool
	// wake ends keepHolds's rest.
	wake func()
}

// rest ends early if a caller waits.
func (h *holdSaves) rest(ctx context.Context, d time.Duration) {
	ctx, wake := context.WithCancel(ctx)
	defer wake()
	h.mu.Lock()
	if h.wake = wake; h.ended != nil {
		wake()
	}
	h.mu.Unlock()
	clock.Sleep(ctx, d)
}

func (h *holdSaves) note(tried uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ended != nil {
		close(h.ended)
	}
	h.tried, h.ended, h.overdue = tried, nil, false
}

// next gives nil if there is nothing to wait for.
func (h *holdSaves) next(raised uint64) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tried >= raised || h.overdue {
		return nil
	}
	if h.ended == nil {
		h.ended = make(chan struct{})
	}
	if h.wake != nil {
		h.wake()
	}
	return h.ended
}

func (h *holdSaves) await(raised uint64, patience <-chan time.Time) {
	for ended := h.next(raised); ended != nil; ended = h.next(raised) {
		select {
		case <-ended:
		case <-patience:
			h.mu.Lock()
			h.overdue = h.tried < raised
			h.mu.Unlock()
			return
		}
	}
}

// awaitHolds comes between taking a hold from the scheduler and showing it. A disk that fails or hangs blinds no alarm.
func (s *server) awaitHolds() {
	const patience = 500 * time.Millisecond
	s.saves.await(s.standing.Raised(), time.After(patience))
}

// keepHolds saves the transitions of alarms that the log lacks.
func (s *server) keepHolds(ctx context.Context, path string) {
	// The rests bound what alarms that flap can ask of the disk. A hold that waits to be shown ends the long part of one.
	const leastRest, restPerByte, retryAfter = 50 * time.Millisecond, time.Microsecond, 5 * time.Second
	var retry <-chan time.Time
	for last := false; !last; {
		select {
		case <-s.standing.Unsaved():
		case <-retry:
		case <-ctx.Done():
			last = true
		}
		raised := s.standing.Raised()
		saved := s.standing.Save(time.Now())
		if _, err := os.Stat(path); saved == nil && err != nil {
			s.saves.note(raised)
			continue
		}
		text, err := json.Marshal(saved)
		if err == nil {
			err = durable.WriteFile(path, text)
		}
		s.saves.note(raised)
		if err != nil && retry == nil {
			slog.Warn("cannot save which decisions have held", "cause", err)
		}
		if retry = nil; err != nil {
			retry = time.After(retryAfter)
		}
		clock.Sleep(ctx, leastRest)
		s.saves.rest(ctx, time.Duration(len(text))*restPerByte)
	}
}
