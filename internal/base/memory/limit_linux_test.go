package memory

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestSoftLimitIsTheLeastOfAGroupAndThoseAboveIt(t *testing.T) {
	dir := t.TempDir()
	put := func(name, text string) {
		testtool.Must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		testtool.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text+"\n"), 0o600))
	}
	put("cgroup", "1:name=systemd:/other\n0::/pod/slice/unit")
	put("mountinfo", "22 1 8:1 / / rw - ext4 /dev/sda1 rw\n30 22 0:26 /pod "+dir+"/groups rw shared:4 - cgroup2 cgroup2 rw")
	for _, c := range []struct {
		unit, slice string
		want        uint64
	}{{"max", "max", math.MaxUint64}, {"1000", "max", 1000}, {"1000", "900", 900}} {
		put("groups/slice/unit/memory.high", c.unit)
		put("groups/slice/memory.high", c.slice)
		if got := softLimit(dir); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestCollectorFollowsALimitThatChanges(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	var limit atomic.Uint64
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() { defer close(ended); followLimit(ctx, limit.Load, time.Millisecond) }()
	for _, bytes := range []uint64{16 << 30, 8 << 30} {
		limit.Store(bytes)
		testtool.Eventually(t, "the limit is in force", func() bool { return debug.SetMemoryLimit(-1) == int64(bytes/8*7) })
	}
	cancel()
	<-ended
}
