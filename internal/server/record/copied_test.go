package record

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/testtool"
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
