package record

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

type noAccounts struct{}

func (noAccounts) Early([]Record)                {}
func (noAccounts) Close([]Record) func([]Record) { return func([]Record) {} }

// platter returns a folder that gets only what is synced in the live one.
func platter(t *testing.T, live string) string {
	dir, usual := t.TempDir(), syncFile
	t.Cleanup(func() { syncFile = usual })
	var copying sync.Mutex
	syncFile = func(path string) error {
		if filepath.Dir(path) != live {
			return nil
		}
		copying.Lock()
		defer copying.Unlock()
		return os.WriteFile(filepath.Join(dir, filepath.Base(path)), testtool.MustGet(os.ReadFile(path)), 0o600)
	}
	return dir
}

func TestLossOfPowerTakesAtMost35Seconds(t *testing.T) {
	for _, segmentBytes := range []int64{mostSegmentBytes, 1000} {
		synctest.Test(t, func(t *testing.T) {
			l := testtool.MustGet(Open(t.TempDir(), 1<<30))
			lasting := platter(t, l.dir)
			l.segmentBytes = segmentBytes
			afterLoss := func() (int, Coverage) {
				synctest.Wait()
				dir := t.TempDir()
				testtool.Must(t, os.CopyFS(dir, os.DirFS(lasting)))
				found, coverage := testtool.MustGet(Open(dir, 1<<30)).Search(t.Context(), Filter{UntilMs: math.MaxInt64}, math.MaxInt)
				return len(found), coverage
			}
			ctx, stop := context.WithCancel(t.Context())
			go l.Run(ctx, noAccounts{})
			records := night(90)
			for i := range records {
				l.Add(&records[i])
				time.Sleep(time.Second)
			}
			if kept, coverage := afterLoss(); kept < len(records)-35 || !coverage.Damaged {
				t.Errorf("kept %d of 90 seconds, with %+v", kept, coverage)
			}
			stop()
			if kept, _ := afterLoss(); kept != len(records) {
				t.Errorf("kept %d of 90 seconds after an orderly stop", kept)
			}
		})
	}
}
