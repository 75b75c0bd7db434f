package record

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyAFolderThatWasPutBackHasAGapSinceItsStop(t *testing.T) {
	t.Parallel()
	dir, putBack := t.TempDir(), t.TempDir()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	testtool.MustGet(Open(dir, 1<<20)).Run(stopped, noAccounts{})
	time.Sleep(time.Second)
	lostMs := time.Now().UnixMilli()
	time.Sleep(500 * time.Millisecond)
	testtool.Must(t, os.CopyFS(putBack, os.DirFS(dir)))
	for dir, want := range map[string]bool{dir: false, putBack: true} {
		got := slices.ContainsFunc(testtool.MustGet(Open(dir, 1<<20)).segments, func(s segment) bool {
			return s.bytes == 0 && s.span.FromMs <= lostMs && lostMs <= s.span.UntilMs
		})
		if got != want {
			t.Errorf("put back: %t, has a gap: %t", want, got)
		}
	}
}

func TestCopyOfARunningFolderHasAGapWhateverItsFilesTimes(t *testing.T) {
	t.Parallel()
	for count := range 2 {
		dir, putBack := t.TempDir(), t.TempDir()
		l := testtool.MustGet(Open(dir, 1<<20))
		records := night(1)
		records[0].AtMs = time.Now().UnixMilli() - 1
		testtool.Must(t, errors.Join(l.noteUnfinished(), put(l, records[:count])))
		lost := Record{AtMs: time.Now().UnixMilli()}
		time.Sleep(50 * time.Millisecond)
		testtool.Must(t, os.CopyFS(putBack, os.DirFS(dir)))
		if !accounted(t, testtool.MustGet(Open(putBack, 1<<20)), lost) {
			t.Errorf("with %d records, it vouches for a time after them", count)
		}
	}
}

func TestFolderThatWasSetAsideHasAGapSinceItsStop(t *testing.T) {
	t.Parallel()
	for _, moved := range []string{"", "data", "data/replies"} {
		root := t.TempDir()
		open := func() *Log {
			movedAt := MovedAt(root + "/data")
			l := testtool.MustGet(Open(root+"/data/replies", 1<<20))
			l.AdmitMove(movedAt)
			return l
		}
		stop(t, open())
		lost := Record{AtMs: time.Now().UnixMilli()}
		if time.Sleep(50 * time.Millisecond); moved != "" {
			testtool.Must(t, errors.Join(os.Rename(root+"/"+moved, root+"/old"), os.Rename(root+"/old", root+"/"+moved)))
		}
		if got := accounted(t, open(), lost); got != (moved != "") {
			t.Errorf("after a move of %q, it has a gap: %t", moved, got)
		}
	}
}

func TestNewModeOfAStoppedFolderIsNoGap(t *testing.T) {
	t.Parallel()
	dir := t.TempDir() + "/replies"
	stop(t, testtool.MustGet(Open(dir, 1<<20)))
	meanwhile := Record{AtMs: time.Now().UnixMilli()}
	time.Sleep(50 * time.Millisecond)
	testtool.Must(t, os.Chmod(dir, testtool.MustGet(os.Stat(dir)).Mode()))
	if accounted(t, testtool.MustGet(Open(dir, 1<<20)), meanwhile) {
		t.Error("it has a gap")
	}
}

func TestKnownBugNewModeOfEveryFileLooksLikeAGap(t *testing.T) {
	t.Parallel()
	dir := t.TempDir() + "/replies"
	stop(t, testtool.MustGet(Open(dir, 1<<20)))
	meanwhile := Record{AtMs: time.Now().UnixMilli()}
	time.Sleep(1500 * time.Millisecond) // A change within a second passes for part of the stop.
	for _, path := range append(testtool.MustGet(filepath.Glob(dir+"/*")), dir) {
		testtool.Must(t, os.Chmod(path, testtool.MustGet(os.Stat(path)).Mode()))
	}
	if !accounted(t, testtool.MustGet(Open(dir, 1<<20)), meanwhile) {
		t.Error("it has no gap, so update docs/known-issues.md")
	}
}

func TestGapOfACrashBeginsNoEarlierThanTheLastStop(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l := testtool.MustGet(Open(dir, 1<<20))
	idle := Record{AtMs: time.Now().UnixMilli()}
	time.Sleep(50 * time.Millisecond)
	stop(t, l)
	testtool.Must(t, testtool.MustGet(Open(dir, 1<<20)).noteUnfinished())
	lost := Record{AtMs: time.Now().UnixMilli()}
	if l = testtool.MustGet(Open(dir, 1<<20)); accounted(t, l, idle) || !accounted(t, l, lost) {
		t.Errorf("it has a gap before the stop: %t, and after it: %t", accounted(t, l, idle), accounted(t, l, lost))
	}
}

func TestGapOfACrashHasTheRepliesThatWereOwed(t *testing.T) {
	t.Parallel()
	for blocksSince := range 3 {
		dir, asked := t.TempDir(), time.Now().Add(-time.Minute)
		l := testtool.MustGet(Open(dir, 1<<20))
		l.beganMs.Store(0)
		testtool.Must(t, errors.Join(l.raiseBeginning(1), l.noteUnfinished()))
		l.Owed = func() time.Time { return asked }
		for range 1 + blocksSince {
			l.Add(&Record{AtMs: time.Now().UnixMilli()})
			testtool.Must(t, errors.Join(l.noteOwed(), l.write(1, func([]Record) {})))
			l.Owed = func() (none time.Time) { return none }
		}
		if got := accounted(t, testtool.MustGet(Open(dir, 1<<20)), Record{AtMs: asked.UnixMilli()}); got != (blocksSince < 2) {
			t.Errorf("%d blocks after it was owed, it is in a gap: %t", blocksSince, got)
		}
	}
}
