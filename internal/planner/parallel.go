package planner

import (
	"runtime"
	"sync"
	"sync/atomic"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
)

// Reading is a wait for memory, so a large group is read in chunks on several cores. A read writes only to its group and
// to what is kept of its own bank, and no bank is in two chunks. The result is the same on any number of cores.

const (
	chunkParts = 256
	// Waking another core takes as long as a chunk, so each must have chunksEach to read.
	chunksEach, mostReaders = 2, 4
)

type chunk struct {
	first, end int32
	group      group
	requests   evidence.Requests
}

// readChunks is readRange for all of an emptied group.
func (p *Planner) readChunks(now clock.Time, r *round, g *group) {
	var chunks []chunk
	for first, end := 0, 0; first < len(g.parts); first = end {
		for end = min(first+chunkParts, len(g.parts)); end < len(g.parts) && g.parts[end].bank == g.parts[end-1].bank; {
			end++
		}
		chunks = append(chunks, chunk{first: int32(first), end: int32(end), group: group{layout: g.layout, counted: g.counted, exact: g.exact, rested: g.rested}})
	}
	var taken atomic.Int32
	var unread sync.WaitGroup
	unread.Add(len(chunks))
	read := func() {
		for i := taken.Add(1) - 1; int(i) < len(chunks); i = taken.Add(1) - 1 {
			c, reader := &chunks[i], *p
			reader.Requests = &c.requests
			reader.readRange(now, r, &c.group, c.first, c.end)
			unread.Done()
		}
	}
	// A busy machine may not run the others in time. They then find nothing left, and are not waited for.
	for range min(len(chunks)/chunksEach, mostReaders, runtime.GOMAXPROCS(0)/2) - 1 {
		go read()
	}
	read()
	unread.Wait()
	for i := range chunks {
		c := &chunks[i].group
		r.lane.add(&g.exact, &c.exact)
		r.lane.add(&g.rested, &c.rested)
		g.open, g.loose, g.idle = append(g.open, c.open...), append(g.loose, c.loose...), append(g.idle, c.idle...)
		p.Requests.Needs = append(p.Requests.Needs, chunks[i].requests.Needs...)
	}
}
