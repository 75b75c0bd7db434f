package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestOpenedDiskRemembersItsNote(t *testing.T) {
	for name, want := range map[string]note{
		"promised-9-40-80": {promised: 9, reached: 40, term: 80},
		"promised-9-40":    {promised: 9, reached: 40},
	} {
		dir := t.TempDir()
		writeSample(dir)
		check(os.WriteFile(filepath.Join(dir, name), nil, fileMode))
		// The first opening moves the note into the log.
		for opening := range 2 {
			d := must(Open(dir, 1, noLog))
			if got := (note{d.stored.Promised, d.stored.Reached, d.stored.ReachedTerm}); got != want {
				t.Errorf("%s, opening %d: got %+v, want %+v", name, opening+1, got, want)
			}
			check(d.Close())
		}
	}
}

func TestNoteNeedsNoNewFile(t *testing.T) {
	dir := t.TempDir()
	writeSample(dir)
	d := must(Open(dir, 1, noLog))
	defer func() { check(d.Close()) }()
	if paths := d.notePaths(); len(paths) != 1 || d.namedNote() != (note{}) {
		t.Fatalf("the notes are %v", paths)
	}
	spare := must(os.Stat(d.notePaths()[0]))
	d.noteFault(syscall.ENOSPC)
	if !d.doWithout([]Write{{Promised: 1 << 60}}) || d.namedNote().promised != 1<<60 || !os.SameFile(spare, must(os.Stat(d.notePaths()[0]))) {
		t.Errorf("the notes are %v", d.notePaths())
	}
}

func TestLogStaysUntilItHasBeenCopiedFrom(t *testing.T) {
	dir := t.TempDir()
	writeSample(dir)
	d := must(Open(dir, 1, noLog))
	defer func() { check(d.Close()) }()
	old, next := d.stored.Stamp(), *d.stored.Snapshot
	next.Group++
	next.Fill(next.State)
	for _, failure := range []error{syscall.ENOSPC, nil} {
		var shown Stored
		d.BeforeLeaving = func(log Stored) error { shown = log; return failure }
		err := d.store([]Write{{Snapshot: &next}})
		if replaced := d.stored.Snapshot == &next; shown.Stamp() != old || replaced != (failure == nil) || replaced != (err == nil) {
			t.Errorf("after %v, it was replaced: %v, with %v", failure, replaced, err)
		}
	}
}

func TestWriteThatHangsIsToldOfUntilItEnds(t *testing.T) {
	dir := t.TempDir()
	writeSample(dir)
	synctest.Test(t, func(t *testing.T) {
		d := must(Open(dir, 1, noLog))
		defer func() { check(d.Close()) }()
		next := *d.stored.Snapshot
		next.Group++
		next.Fill(next.State)
		d.BeforeLeaving = func(Stored) error {
			for _, hung := range []bool{false, true} {
				if time.Sleep(15 * time.Second); (d.Trouble() != nil) != hung || d.Fault() != nil {
					t.Errorf("the trouble is %v, and the fault %v", d.Trouble(), d.Fault())
				}
			}
			return nil
		}
		check(d.store([]Write{{Snapshot: &next}}))
		check(d.Trouble())
	})
}

func TestSlowDiskThatGetsOnIsNotCalledHung(t *testing.T) {
	dir := t.TempDir()
	writeSample(dir)
	synctest.Test(t, func(t *testing.T) {
		d := must(Open(dir, 1, noLog))
		defer func() { check(d.Close()) }()
		d.storingSince.Store(new(time.Now()))
		for range 2 {
			time.Sleep(15 * time.Second)
			if check(d.replaceFile()); d.Trouble() != nil {
				t.Error(d.Trouble())
			}
		}
	})
}

func TestFullDiskAcknowledgesASnapshotOnlyOnceItHasBeenCopiedFrom(t *testing.T) {
	dir := t.TempDir()
	writeSample(dir)
	d := must(Open(dir, 1, noLog))
	defer func() { check(d.Close()) }()
	next, copies := *d.stored.Snapshot, 0
	next.Group, next.History = next.Group+1, d.stored.History()
	d.noteFault(syscall.ENOSPC)
	for _, failure := range []error{syscall.ENOSPC, nil, nil} {
		d.BeforeDoingWithout = func(_, shown Stored) error {
			if shown.Snapshot == &next && failure == nil {
				copies++
			}
			return failure
		}
		if acknowledged := d.doWithout([]Write{{Snapshot: &next}}); acknowledged != (failure == nil) || acknowledged != (copies == 1) {
			t.Errorf("after %v and %d copies, it was acknowledged: %v", failure, copies, acknowledged)
		}
	}
}
