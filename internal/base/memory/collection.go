package memory

import (
	"os"
	"runtime"
	"runtime/debug"
)

// PutOffCollection lets the heap grow by that much before its next collection. Later ones come as usual. GOGC overrides it.
func PutOffCollection(bytes uint64) {
	runtime.GC()
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	if bytes <= heap.HeapAlloc || os.Getenv("GOGC") != "" {
		return
	}
	usual := debug.SetGCPercent(int(100 * bytes / heap.HeapAlloc))
	runtime.AddCleanup(new(*byte), func(percent int) { debug.SetGCPercent(percent) }, usual)
}
