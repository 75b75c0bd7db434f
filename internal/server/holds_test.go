package server

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/server/standing/alarms"
	"halden.example/bracket/internal/testkit/testtool"
)

func (s *server) raise(question string) {
	s.standing.HearAlarms(clock.Now(), &alarms.Amendment{Counted: []alarms.Alarm{{Question: question, Transitions: 1}}})
}

func keepingHolds(t *testing.T, path string) *server {
	s := &server{standing: standing.NewScheduler(1, 1)}
	ctx, cancel := context.WithCancel(t.Context())
	var keeping sync.WaitGroup
	keeping.Go(func() { s.keepHolds(ctx, path) })
	t.Cleanup(func() { cancel(); keeping.Wait() })
	return s
}

func TestAHoldIsOnTheDiskOnceItHasBeenAwaited(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "holds")
	s := keepingHolds(t, path)
	for i := range 5 {
		question := fmt.Sprint("hot", i)
		s.raise(question)
		s.saves.await(s.standing.Raised(), nil)
		if text := string(testtool.MustGet(os.ReadFile(path))); !strings.Contains(text, question) {
			t.Fatalf("%s may be shown, and the disk has only %s", question, text)
		}
	}
}

// The rest after so large a save is 20 s.
func TestAHoldIsSavedAtOnceAfterAStorm(t *testing.T) {
	t.Parallel()
	s := keepingHolds(t, filepath.Join(t.TempDir(), "holds"))
	s.raise(strings.Repeat("x", 20<<20))
	s.saves.await(s.standing.Raised(), nil)
	time.Sleep(100 * time.Millisecond)
	s.raise("hot")
	if s.saves.await(s.standing.Raised(), time.After(15*time.Second)); s.saves.next(s.standing.Raised()+1) == nil {
		t.Error("it was shown unsaved")
	}
}

func TestNoHoldWaitsForADiskThatFails(t *testing.T) {
	t.Parallel()
	s := keepingHolds(t, t.TempDir()) // A folder cannot be written as a file.
	s.raise("hot")
	s.saves.await(s.standing.Raised(), nil)
	if s.saves.next(s.standing.Raised()) != nil {
		t.Error("it waits for the next try")
	}
}

func TestOnlyTheFirstHoldWaitsForADiskThatHangs(t *testing.T) {
	t.Parallel()
	s := &server{standing: standing.NewScheduler(1, 1)}
	s.raise("first")
	s.awaitHolds()
	if s.raise("second"); s.saves.next(s.standing.Raised()) != nil {
		t.Error("the second waits too")
	}
	if s.saves.note(1); s.saves.next(s.standing.Raised()) == nil {
		t.Error("the second does not wait once the disk is back")
	}
}
