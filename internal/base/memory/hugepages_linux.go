package memory

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const pieceBytes, hugePageBytes, leastReserved = 16 << 20, 2 << 20, 1 << 30

// heapPieces is the addresses that UseHugePages marked, ascending. Go fills the lowest first.
var heapPieces []uintptr

// UseHugePages has the heap's first gigabyte put on huge pages, where Linux gives them only to those who ask.
// The engine mostly waits for memory, so that saves about a tenth of a busy server's CPU. Call it once, early.
//
// Go has no setting for it. So this marks allocations that are never touched, and frees them for the heap to use again.
func UseHugePages() { heapPieces = mark(1 << 30) }

// Reserve is for a heap that is about to grow by gigabytes, at a moment when there will be no time to spare.
// It has that much put on huge pages and handed over now. Small amounts are not worth it, and it takes at most a quarter of the machine or container.
func Reserve(bytes uint64) (reserved uint64) {
	if bytes < leastReserved {
		return 0
	}
	pieces := mark(bytes)
	populate(withGaps(pieces))
	return uint64(len(pieces)) * pieceBytes
}

// withGaps adds the rest of the heap, which lies below the pieces and between them. Its free gaps are too small for a piece, and are the first that Go fills.
func withGaps(pieces []uintptr) (all []uintptr) {
	if len(pieces) == 0 {
		return nil
	}
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	for below := uintptr(0); below < uintptr(heap.HeapSys+heap.StackSys); below += pieceBytes {
		all = append(all, pieces[len(pieces)-1]-below)
	}
	return all
}

func mark(bytes uint64) (addresses []uintptr) {
	size := min(bytes, Limit()/4)
	// Go clears all of an allocation that begins in used memory, which for the whole gigabyte takes seconds.
	pieces := make([][]byte, size/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // It fails if the kernel has none.
		addresses = append(addresses, uintptr(unsafe.Pointer(&pieces[i][0])))
	}
	slices.Sort(addresses)
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	return addresses
}

// PopulateHeap takes now the memory that the heap will fill before its next collection. On a virtual machine a fresh
// huge page takes 2 ms, and a cold start would otherwise meet a hundred of them just when it has no time to spare.
func PopulateHeap() {
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	populate(heapPieces[:min(len(heapPieces), int(goal[0].Value.Uint64()/pieceBytes))])
}

func populate(pieces []uintptr) {
	var work errgroup.Group
	work.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for _, piece := range pieces {
		work.Go(func() error {
			for page := piece; page < piece+pieceBytes; page += hugePageBytes {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_POPULATE_WRITE) // It changes no contents. Old kernels refuse.
			}
			return nil
		})
	}
	_ = work.Wait()
}
