package record

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func put(l *Log, records []Record) error {
	for i := range records {
		l.Add(&records[i])
	}
	return l.write(math.MaxInt, func([]Record) {})
}

// wantSeen checks a search and a sum of the night from that millisecond on.
func wantSeen(t *testing.T, l *Log, from int64, replies int, damaged bool) {
	t.Helper()
	found, searched := l.Search(t.Context(), Filter{FromMs: midnight + from, UntilMs: math.MaxInt64}, math.MaxInt)
	sum, summed := l.Since(t.Context(), midnight+from)
	if len(found) != replies || sum.Costs.All.Replies != replies || searched.Damaged != damaged || summed.Damaged != damaged {
		t.Errorf("from %d: found %d with %+v and counted %d with %+v, want %d and damaged %v", from, len(found), searched, sum.Costs.All.Replies, summed, replies, damaged)
	}
}

func TestAPassingReadErrorHidesNothing(t *testing.T) {
	dir, records := t.TempDir(), night(5)
	testtool.Must(t, put(testtool.MustGet(Open(dir, 1<<30)), records))
	// The link is as long as the file, and leads to what cannot be read.
	file, aside, target := filepath.Join(dir, "0000000000"+blocksSuffix), filepath.Join(dir, "aside"), "."
	for int64(len(target)) < testtool.MustGet(os.Stat(file)).Size() {
		target += "/"
	}
	testtool.Must(t, os.Rename(file, aside))
	testtool.Must(t, os.Symlink(target, file))
	l := testtool.MustGet(Open(dir, 1<<30))
	wantSeen(t, l, 0, 0, true)
	id, _ := wire.ParseReplyID(records[0].ID)
	if _, coverage := l.Find(t.Context(), id); !coverage.Damaged {
		t.Error("a reply that cannot be read is called unknown")
	}
	testtool.Must(t, os.Rename(aside, file))
	wantSeen(t, l, 0, 5, false)
	wantSeen(t, testtool.MustGet(Open(dir, 1<<30)), 0, 5, false)
}

func TestASummaryOfNothingIsMadeAgain(t *testing.T) {
	dir := t.TempDir()
	testtool.Must(t, put(testtool.MustGet(Open(dir, 1<<30)), night(100)))
	testtool.Must(t, (&segment{dir: dir, span: noSpan}).writeSummary(new(Tally), new(index)))
	wantSeen(t, testtool.MustGet(Open(dir, 1<<30)), 0, 100, false)
}

func TestWhatCouldNotBeWrittenIsAGap(t *testing.T) {
	dir, records := t.TempDir(), night(500)
	l := testtool.MustGet(Open(dir, 1<<30))
	testtool.Must(t, put(l, records[:100]))
	testtool.Must(t, l.closeSegment())
	for block := range slices.Chunk(records[100:400], 100) {
		testtool.Must(t, os.Symlink("no/such/file", (&segment{dir: dir, number: l.next}).path(blocksSuffix)))
		if put(l, block) == nil {
			t.Fatal("the write did not fail")
		}
	}
	testtool.Must(t, put(l, records[400:]))
	if len(l.segments) != 3 || l.Lost() != 300 {
		t.Errorf("%d replies are lost, among %d segments", l.Lost(), len(l.segments))
	}
	for _, l := range []*Log{l, testtool.MustGet(Open(dir, 1<<30))} {
		wantSeen(t, l, 0, 200, true)
		wantSeen(t, l, 399, 100, true)
		wantSeen(t, l, 400, 100, false)
		if _, coverage := l.Search(t.Context(), Filter{UntilMs: midnight + 99}, 1000); coverage.Damaged {
			t.Error("the time before the gap is called damaged")
		}
	}
}

func TestALostEndWithNoSummaryReachesToTheFilesLastChange(t *testing.T) {
	for _, left := range []string{"", "torn"} {
		dir := t.TempDir()
		testtool.Must(t, put(testtool.MustGet(Open(dir, 1<<30)), night(100)))
		file := filepath.Join(dir, "0000000001"+blocksSuffix)
		testtool.Must(t, os.WriteFile(file, []byte(left), 0o600))
		testtool.Must(t, os.Chtimes(file, time.Time{}, time.UnixMilli(midnight+5000)))
		for range 2 {
			l := testtool.MustGet(Open(dir, 1<<30))
			wantSeen(t, l, 0, 100, true)
			wantSeen(t, l, 4000, 0, true)
			wantSeen(t, l, 6000, 0, false)
		}
	}
}

func TestWhatFoundNoRoomToWaitIsAGap(t *testing.T) {
	l, records := testtool.MustGet(Open(t.TempDir(), 1<<30)), night(2)
	l.waitingBytes = mostWaitingBytes
	l.Add(&records[1])
	wantSeen(t, l, 1, 0, true)
	testtool.Must(t, put(l, nil))
	wantSeen(t, l, 1, 0, true)
}

func TestALookUpGivesUpOnAStuckDisk(t *testing.T) {
	l := fill(t, t.TempDir(), 1<<30, night(1000))
	l.writing <- struct{}{}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, one := l.Find(ctx, wire.ReplyID{})
	_, searched := l.Search(ctx, Filter{UntilMs: math.MaxInt64}, 1)
	if _, summed := l.Since(ctx, 0); one.StoppedAtMs == 0 || searched.StoppedAtMs == 0 || summed.StoppedAtMs == 0 {
		t.Errorf("got %+v, %+v and %+v", one, searched, summed)
	}
}

func TestAnEmptyRecordDoesNotClaimThePast(t *testing.T) {
	for _, bound := range []int64{0, 1 << 20} {
		if _, coverage := testtool.MustGet(Open(t.TempDir(), bound)).Since(t.Context(), 0); coverage.KeptFromMs == 0 {
			t.Errorf("with a bound of %d: %+v", bound, coverage)
		}
	}
}

func TestAWaitForTheFirstReplyIsNoGap(t *testing.T) {
	l := testtool.MustGet(Open(t.TempDir(), 1<<20))
	l.beganMs.Store(midnight - 60_000)
	testtool.Must(t, put(l, night(10)))
	if _, coverage := l.Since(t.Context(), 0); coverage.KeptFromMs != l.beganMs.Load() {
		t.Errorf("opened at %d, but got %+v", l.beganMs.Load(), coverage)
	}
}

func TestARestartIsNoGap(t *testing.T) {
	dir := t.TempDir()
	keptFromMs := func(l *Log) int64 {
		_, coverage := l.Since(t.Context(), 0)
		return coverage.KeptFromMs
	}
	restart := func(bound int64) *Log {
		time.Sleep(2 * time.Millisecond)
		return testtool.MustGet(Open(dir, bound))
	}
	first := keptFromMs(restart(1 << 20))
	idle := restart(1 << 20)
	records := night(1)
	records[0].AtMs = time.Now().UnixMilli()
	testtool.Must(t, put(idle, records))
	if used := restart(1 << 20); keptFromMs(idle) != first || keptFromMs(used) != first {
		t.Errorf("it began at %d, but vouches from %d and then %d", first, keptFromMs(idle), keptFromMs(used))
	}
	dir = t.TempDir()
	restart(1 << 20)
	if unrecorded := keptFromMs(restart(0)); keptFromMs(restart(1<<20)) < unrecorded {
		t.Error("it vouches for a time in which it recorded nothing")
	}
}

func TestRecordsThatWereDeletedByHandAreAGap(t *testing.T) {
	dir, records := t.TempDir(), night(1)
	records[0].AtMs = time.Now().UnixMilli()
	testtool.Must(t, put(testtool.MustGet(Open(dir, 1<<20)), records))
	for _, path := range testtool.MustGet(filepath.Glob(filepath.Join(dir, "0*"))) {
		testtool.Must(t, os.Remove(path))
	}
	time.Sleep(5 * time.Millisecond)
	if _, coverage := testtool.MustGet(Open(dir, 1<<20)).Since(t.Context(), 0); coverage.KeptFromMs <= records[0].AtMs+2 {
		t.Errorf("it vouches from %d, and the record of %d is gone", coverage.KeptFromMs, records[0].AtMs)
	}
}

func TestAStartThatLeftRepliesUnwrittenIsAGap(t *testing.T) {
	stopped, killed, off := t.TempDir(), t.TempDir(), t.TempDir()
	ended, end := context.WithCancel(t.Context())
	end()
	idle, records := seeing(func([]Record) {}), night(1)
	records[0].AtMs = time.Now().UnixMilli() - 60_000
	for _, dir := range []string{stopped, off} {
		testtool.Must(t, put(testtool.MustGet(Open(dir, 1<<20)), records))
	}
	// A kill on a hung disk leaves the folder as it was when a write began.
	kill := sync.OnceFunc(func() { testtool.Must(t, os.CopyFS(killed, os.DirFS(stopped))) })
	testtool.MustGet(Open(stopped, 1<<20)).Run(ended, seeing(func([]Record) { kill() }))
	for range 2 {
		testtool.MustGet(Open(off, 0)).Run(ended, idle)
	}
	lastMs := time.Now().UnixMilli()
	for dir, gap := range map[string]bool{stopped: false, killed: true, off: true} {
		for range 2 {
			l := testtool.MustGet(Open(dir, 1<<20))
			_, then := l.Search(t.Context(), Filter{FromMs: lastMs - 1000, UntilMs: lastMs}, 1)
			found, before := l.Search(t.Context(), Filter{UntilMs: records[0].AtMs}, 2)
			_, after := l.Since(t.Context(), time.Now().UnixMilli()+1)
			if then.Damaged != gap || before.Damaged || after.Damaged || len(found) != 1 {
				t.Errorf("with a gap %v: %+v, then %+v, then %+v", gap, before, then, after)
			}
			l.Run(ended, idle)
		}
	}
}

func TestAFileThatIsDeletedUnderARunningServerIsAGap(t *testing.T) {
	l := testtool.MustGet(Open(t.TempDir(), 1<<30))
	testtool.Must(t, put(l, night(100)))
	testtool.Must(t, l.closeSegment())
	testtool.Must(t, l.last().remove())
	wantSeen(t, l, 0, 0, true)
}
