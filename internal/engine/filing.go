package engine

import (
	"slices"
	"sync"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/fetch"
	"halden.example/bracket/internal/interval"
)

// More than manyParts parts are tallied by several goroutines, in shares of shareParts.
const manyParts, shareParts = 1536, 512

// filing is tallied parts, sorted by what may yet become of them.
type filing struct {
	// exact is the parts that no probe could tighten. Loose parts await nothing, and open ones do.
	exact       tally
	loose, open []filedPart
	needs       []need
}

type filedPart struct {
	part int32
	partTally
}

func (f *filing) reset(a arithmetic) {
	*f = filing{exact: a.empty(), loose: f.loose[:0], open: f.open[:0], needs: f.needs[:0]}
}

func (f *filing) add(a arithmetic, part int32, t *partTally) {
	switch {
	case t.waiting():
		f.open = append(f.open, filedPart{part, *t})
	case t.exact():
		f.exact.proven, f.exact.magnitude = a.join(f.exact.proven, t.proven), f.exact.magnitude+t.magnitude
	default:
		f.loose = append(f.loose, filedPart{part, *t})
	}
}

var spareFilings = sync.Pool{New: func() any { return new(filing) }}

// fileUnread tallies the unread parts into the group, and sums it.
func (e *Engine) fileUnread(now clock.Time, r *round, g *group, rested int) {
	if len(r.shard.unread) > manyParts {
		e.fileInParallel(now, r, g)
	} else {
		e.file(now, r, g, r.shard.unread, &g.filing)
	}
	r.shard.needs, g.needs = append(r.shard.needs, g.needs...), g.needs[:0]
	unreachable := g.total.unreachable
	g.sum(r.lane.arithmetic, rested)
	if g.total.unreachable < unreachable {
		r.lane.nextRenewal = now // A sensor that is back may now be worth a probe.
	}
	e.sumDecimals(r, g)
}

// fileInParallel is safe because a tally writes only what belongs to its own part.
func (e *Engine) fileInParallel(now clock.Time, r *round, g *group) {
	shares := slices.Collect(slices.Chunk(r.shard.unread, shareParts))
	filings := make([]*filing, len(shares))
	inParallel(helpers, len(shares), func(i int) {
		f := spareFilings.Get().(*filing)
		f.reset(r.lane.arithmetic)
		e.file(now, r, g, shares[i], f)
		filings[i] = f
	})
	for _, f := range filings {
		r.lane.add(&g.exact, &f.exact)
		g.loose, g.open, g.needs = append(g.loose, f.loose...), append(g.open, f.open...), append(g.needs, f.needs...)
		spareFilings.Put(f)
	}
}

func (e *Engine) file(now clock.Time, r *round, g *group, unread []int32, into *filing) {
	for batch := range slices.Chunk(unread, fetchBatch) {
		if r.lane.census != nil {
			e.fileCounted(now, r, g, batch, into)
		} else {
			e.fileJoined(now, r, g, batch, into)
		}
	}
}

// fileCounted tallies only the sensors that are not settled, and settles more of them.
func (e *Engine) fileCounted(now clock.Time, r *round, g *group, batch []int32, into *filing) {
	var settled [fetchBatch]settledPart
	var room [fetchBatch]reading
	readings := room[:0]
	e.settleParts(r, g, batch, &settled, into)
	for i, index := range batch {
		if settled[i].unsettled != 0 {
			readings = append(readings, reading{index, settled[i].unsettled})
		}
	}
	e.fetchReadings(r, g, readings, false)
	for i, index := range batch {
		if s := &settled[i]; s.unsettled == 0 {
			into.exact.proven = interval.Point(into.exact.proven.Lo + float64(s.count))
		} else {
			var t partTally
			e.tallyPart(now, r, g, reading{index, s.unsettled}, float64(s.count), &t, into)
			into.add(r.lane.arithmetic, index, &t)
			s.unsettled, s.count = t.unsettled, uint8(t.known(r.lane.arithmetic).Lo)
		}
		if g.roll != nil {
			g.roll.enter(index, &settled[i])
		}
	}
}

// fileJoined is for any question but a count. It tallies a part unless the lane has kept a tally that still stands.
func (e *Engine) fileJoined(now clock.Time, r *round, g *group, batch []int32, into *filing) {
	var room [fetchBatch]reading
	a, readings := r.lane.arithmetic, room[:0]
	for _, index := range batch {
		fetch.Value(&g.parts[index])
		if g.kept != nil {
			fetch.Value(&g.kept[index])
		}
	}
	for _, index := range batch {
		if t := g.keptFor(r, index); t != nil && r.instant < t.ends && e.unchanged(now, t) {
			into.add(a, index, t)
		} else {
			readings = append(readings, reading{index, g.parts[index].everyone()})
		}
	}
	e.fetchReadings(r, g, readings, false)
	for _, reading := range readings {
		var t partTally
		e.tallyPart(now, r, g, reading, a.none().Lo, &t, into)
		into.add(a, reading.part, &t)
		if g.keptFor(r, reading.part) != nil {
			g.kept[reading.part] = t
		}
	}
}

// keptFor is the lane's tally of a part, or nil if it has none or has moved on to a later instant.
func (g *group) keptFor(r *round, index int32) *partTally {
	if g.kept == nil || r.instant < g.kept[index].instant {
		return nil
	}
	return &g.kept[index]
}
