package server

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"halden.example/bracket/internal/lab/testtool"
)

func TestAskingForHugePagesTouchesLittleMemory(t *testing.T) {
	peakKiB := func() int64 {
		var usage unix.Rusage
		testtool.Must(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return usage.Maxrss
	}
	runtime.KeepAlive(make([]byte, 20<<20)) // The heap now ends in memory that has been used.
	runtime.GC()
	before := peakKiB()
	UseHugePages()
	if grown := peakKiB() - before; grown > 200<<10 {
		t.Errorf("the peak of memory rose by %d KiB", grown)
	}
}

func TestLaterAllocationsMayHaveHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	UseHugePages()
	// Smaller ones may fill gaps that other tests have left.
	for range 8 {
		later := make([]byte, 100<<20)
		defer runtime.KeepAlive(later)
		address, within := uintptr(unsafe.Pointer(&later[len(later)/2])), false
		for line := range strings.Lines(string(testtool.MustGet(os.ReadFile("/proc/self/smaps")))) {
			var from, until uintptr
			if n, _ := fmt.Sscanf(line, "%x-%x", &from, &until); n == 2 {
				within = from <= address && address < until
			} else if within && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
				return
			}
		}
	}
	t.Error("none lay in memory that was marked for them")
}
