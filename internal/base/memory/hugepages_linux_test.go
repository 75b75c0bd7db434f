package memory

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"halden.example/bracket/internal/testkit/testtool"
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

func TestPopulatedHeapIsResidentAndKeepsItsContents(t *testing.T) {
	UseHugePages()
	t.Cleanup(func() { heapPieces = nil })
	if unix.Madvise(testtool.MustGet(unix.Mmap(-1, 0, 1, unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)), unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("this kernel cannot populate memory")
	}
	live := bytes.Repeat([]byte{7}, 40<<20)
	runtime.GC()
	PopulateHeap()
	var size, resident int
	testtool.MustGet(fmt.Sscan(string(testtool.MustGet(os.ReadFile("/proc/self/statm"))), &size, &resident))
	if resident *= os.Getpagesize(); resident < 2*len(live) || bytes.Count(live, []byte{7}) != len(live) {
		t.Errorf("%d bytes are resident for a heap of %d, or it has changed", resident, len(live))
	}
}

func TestReserveStaysWithinAContainer(t *testing.T) {
	usual := containerLimit
	t.Cleanup(func() { containerLimit = usual })
	containerLimit = func() (uint64, error) { return 128 << 20, nil }
	if got := Reserve(1 << 30); got != 32<<20 {
		t.Errorf("it took %d MiB of a container's 128", got>>20)
	}
}
