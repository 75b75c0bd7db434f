package line

import (
	"os"
	"syscall"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestNameThatCannotBeOverwrittenIsOneVisit(t *testing.T) {
	n := NewNetwork(Options{Dir: t.TempDir()}, nil)
	n.Write = func(f *os.File, _ []byte) (int, error) {
		testtool.MustGet(f.WriteString(visitorMark + "check"))
		return 0, syscall.EROFS
	}
	l, visits := NewLock(n, "127.0.0.1:2404"), 0
	testtool.Must(t, l.place(t.Context()))
	for range 5 {
		if other, _ := l.take(t.Context()); other != "" {
			visits++
		}
		l.Held.Give()
	}
	if visits != 1 {
		t.Errorf("five turns followed %d visits", visits)
	}
}
