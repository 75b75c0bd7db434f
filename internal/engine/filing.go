package engine

import (
	"sync"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
)

const (
	// More than manyParts parts are tallied by several goroutines, since the time goes to waiting for memory.
	// Their number and their shares are fixed, so the result does not depend on the machine.
	manyParts = 1500
	helpers   = 4
	// bankRun is how many neighbouring banks go to one of them.
	bankRun = 128
)

// filing is tallied parts, sorted by what may yet become of them.
type filing struct {
	// exact is the parts that no probe could tighten. Loose parts await nothing, and open ones do.
	exact       tally
	loose, open []filedPart
	work        time.Duration
}

type filedPart struct {
	part int32
	partTally
}

func (f *filing) reset(a arithmetic) {
	*f = filing{exact: a.empty(), loose: f.loose[:0], open: f.open[:0]}
}

// fileUnread tallies the parts listed in e.unread into the group, and sums it.
func (e *Engine) fileUnread(now clock.Time, r *round, g *group, rested int) {
	if len(e.unread) > manyParts {
		e.fileInParallel(now, r, g)
	} else {
		for _, index := range e.unread {
			e.file(now, r, g, index, &g.filing)
		}
	}
	e.unbilled, g.work = e.unbilled+g.work, 0
	g.sum(r.lane.arithmetic, rested)
}

// fileInParallel is safe because a tally writes only what belongs to its own bank.
func (e *Engine) fileInParallel(now clock.Time, r *round, g *group) {
	var all sync.WaitGroup
	for helper := range int32(helpers) {
		all.Go(func() {
			f := e.filings[helper] // a copy, which shares no cache line
			f.reset(r.lane.arithmetic)
			for _, index := range e.unread {
				if g.parts[index].bank/bankRun%helpers == helper {
					e.file(now, r, g, index, &f)
				}
			}
			e.filings[helper] = f
		})
	}
	all.Wait()
	for i := range e.filings {
		f := &e.filings[i]
		r.lane.add(&g.exact, &f.exact)
		g.loose, g.open, g.work = append(g.loose, f.loose...), append(g.open, f.open...), g.work+f.work/helpers
	}
}

// file tallies a part, unless the lane has kept a tally that still stands, and puts it where it belongs.
func (e *Engine) file(now clock.Time, r *round, g *group, index int32, into *filing) {
	var settled *settledPart
	if g.sketch != nil {
		if settled = new(settledPart); g.settled != nil {
			settled = &g.settled[index]
		}
		if !e.stands(settled, r) {
			work, ok := e.settleBySketch(now, r, g, index, settled)
			if into.work += work; !ok {
				settled = nil
			}
		}
		if settled != nil && settled.unsettled == 0 {
			into.exact.proven = interval.Point(into.exact.proven.Lo + float64(settled.count))
			return
		}
	}
	var scratch partTally
	t, stands := &scratch, false
	if r.lane.kept != nil {
		if kept := &r.lane.kept[g.index][index]; kept.ends == 0 || r.instant >= kept.instant {
			t, stands = kept, r.instant < kept.ends && kept.ends != 0 && kept.revision == e.revisions[kept.station] && now < kept.changes
		}
	}
	if into.work += keptWork; !stands {
		into.work += e.tallyPart(now, r, g, index, settled, t)
	}
	switch {
	case t.waiting():
		into.open = append(into.open, filedPart{index, *t})
	case t.exact():
		into.exact.proven, into.exact.magnitude = r.lane.join(into.exact.proven, t.proven), into.exact.magnitude+t.magnitude
	default:
		into.loose = append(into.loose, filedPart{index, *t})
	}
}
