package server

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing/alarms"
)

func (c *Config) holdsPath() string { return filepath.Join(c.Data, "holds") }

// loadHolds lets no damage stop a server, since only monitoring needs the file.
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

// keepHolds saves the transitions of alarms that the log lacks. No result waits for that, so a bad disk blinds no alarm.
func (s *server) keepHolds(ctx context.Context, path string) {
	// The rests bound what alarms that flap can ask of the disk.
	const leastRest, restPerByte, retryAfter = 50 * time.Millisecond, time.Microsecond, 5 * time.Second
	var retry <-chan time.Time
	for last := false; !last; {
		select {
		case <-s.standing.Unsaved():
		case <-retry:
		case <-ctx.Done():
			last = true
		}
		saved := s.standing.Save(time.Now())
		if _, err := os.Stat(path); saved == nil && err != nil {
			continue
		}
		text, err := json.Marshal(saved)
		if err == nil {
			err = durable.WriteFile(path, text)
		}
		if err != nil && retry == nil {
			slog.Warn("cannot save which decisions have held", "cause", err)
		}
		if retry = nil; err != nil {
			retry = time.After(retryAfter)
		}
		clock.Sleep(ctx, leastRest+time.Duration(len(text))*restPerByte)
	}
}
