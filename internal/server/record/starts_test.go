package record

import (
	"os"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyAFolderThatMissedAStartAdmitsAGap(t *testing.T) {
	live, copied := t.TempDir(), t.TempDir()
	witness := testtool.MustGet(Open(t.TempDir(), 1<<20)).Starts(2)
	run := func(dir string) (damaged bool) {
		time.Sleep(2 * time.Millisecond)
		l := testtool.MustGet(Open(dir, 1<<20))
		starts := l.Starts(1)
		witness.Hear(1, starts.Of(1))
		starts.Hear(1, witness.Of(1))
		starts.Settle()
		stop(t, l)
		starts.Save()
		_, c := l.Since(t.Context(), 0)
		return c.Damaged
	}
	first := run(live)
	testtool.Must(t, os.CopyFS(copied, os.DirFS(live)))
	if second, putBack, emptied := run(live), run(copied), run(t.TempDir()); first || second || !putBack || emptied {
		t.Errorf("damage is %v and %v in the live folder, %v in its old copy, and %v in an empty one", first, second, putBack, emptied)
	}
}

func TestAStartIsDatedAgainWhenItsClockIsSetForward(t *testing.T) {
	const behindMs = 3_600_000
	dir := t.TempDir()
	testtool.Must(t, testtool.MustGet(Open(dir, 1<<20)).noteUnfinished())
	crashed, empty := testtool.MustGet(Open(dir, 1<<20)), testtool.MustGet(Open(t.TempDir(), 1<<20))
	lost := Record{AtMs: time.Now().UnixMilli() - behindMs/2}
	for name, l := range map[string]*Log{"after a crash": crashed, "on an empty disk": empty} {
		l.start.wallMs -= behindMs
		l.beganMs.Add(-behindMs)
		if testtool.Must(t, put(l, nil)); !accounted(t, l, lost) {
			t.Errorf("%s, it vouches for a time before its true start", name)
		}
	}
}
