package server

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// UseHugePages has the heap's first gigabyte put on huge pages, where Linux gives them only to those who ask.
// The engine mostly waits for memory, so that saves about a tenth of a busy server's CPU. Call it once, early.
//
// Go has no setting for it. So this marks allocations that are never touched, and frees them for the heap to use again.
func UseHugePages() {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	size := min(1<<30, uint64(machine.Totalram)*uint64(machine.Unit)/4) //nolint:unconvert // The types differ between architectures.
	// Go clears all of an allocation that begins in used memory, which for the whole gigabyte takes seconds.
	const pieceBytes = 16 << 20
	pieces := make([][]byte, size/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // It fails if the kernel has none.
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
