package memory

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const pieceBytes, hugePageBytes = 16 << 20, 2 << 20

// heapPieces is the addresses that UseHugePages marked, ascending. Go fills the lowest first.
var heapPieces []uintptr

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
	pieces := make([][]byte, size/pieceBytes)
	heapPieces = nil
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // It fails if the kernel has none.
		heapPieces = append(heapPieces, uintptr(unsafe.Pointer(&pieces[i][0])))
	}
	slices.Sort(heapPieces)
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}

// PopulateHeap takes now the memory that the heap will fill before its next collection. On a virtual machine a fresh
// huge page takes 2 ms, and a cold start would otherwise meet a hundred of them just when it has no time to spare.
func PopulateHeap() {
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	for _, piece := range heapPieces[:min(len(heapPieces), int(goal[0].Value.Uint64()/pieceBytes))] {
		for page := piece; page < piece+pieceBytes; page += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_POPULATE_WRITE) // It changes no contents. Old kernels refuse.
		}
	}
}
