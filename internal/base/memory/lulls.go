package memory

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Crowds of queries make most of the garbage, so Go would collect in nearly every one, and make each goroutine help.

const (
	// Over crowdPending queries in hand are a crowd, and up to lullPending a lull.
	crowdPending, lullPending = 1000, 64
	// What lasts for longestCrowd is a load. Another crowd is expected for crowdMemory after the last.
	longestCrowd, crowdMemory = 2 * time.Second, 10 * time.Second
	// The heap may grow by crowdsOfRoom times a crowd's garbage, within these percentages of what is live.
	crowdsOfRoom, usualPercent, mostPercent = 3, 100, 200
)

// heap is in bytes. allocated counts from the start, and goal is the size at which Go will have collected.
type heap struct{ allocated, used, live, goal uint64 }

func readHeap() heap {
	s := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(s)
	return heap{s[0].Value.Uint64(), s[1].Value.Uint64(), s[2].Value.Uint64(), s[3].Value.Uint64()}
}

// lulls decides when to collect. Its times are since it began.
type lulls struct {
	// allocated is the heap's at calmAt, which is the last look in a lull.
	calmAt, crowdedAt time.Duration
	allocated         uint64
	// needed is the garbage of a crowd, or zero if none is expected.
	needed uint64
}

// look returns a new percentage for the collector, or zero, and whether to collect now.
func (l *lulls) look(now time.Duration, pending int, read func() heap) (percent int, collect bool) {
	if pending > crowdPending {
		l.crowdedAt = now
	}
	if l.needed > 0 && (now-l.calmAt >= longestCrowd || now-l.crowdedAt >= crowdMemory) {
		l.needed = 0
		return usualPercent, false
	}
	if pending > lullPending {
		return 0, false
	}
	h := read()
	if l.crowdedAt > l.calmAt && now-l.calmAt < longestCrowd {
		l.needed = min(max(h.allocated-l.allocated, l.needed-l.needed/8), h.live)
		percent = int(min(max(100*crowdsOfRoom*l.needed/max(1, h.live), usualPercent), mostPercent))
	} else {
		collect = l.needed > 0 && h.used+l.needed > h.goal-h.goal/8 && h.used > h.live+l.needed/2
	}
	l.calmAt, l.allocated = now, h.allocated
	return percent, collect
}

// CollectInLulls keeps room in the heap for the next crowd of queries, for as long as crowds come. It returns when ctx ends. GOGC overrides it.
func CollectInLulls(ctx context.Context, pending func() int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	var l lulls
	for began, looks := time.Now(), time.Tick(50*time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return
		case <-looks:
		}
		if percent, collect := l.look(time.Since(began), pending(), readHeap); percent > 0 {
			debug.SetGCPercent(percent)
		} else if collect {
			runtime.GC()
		}
	}
}
