package feeding

import (
	"testing"
	"time"
)

// edits has one for each column. An edit of what a rate is declared for begins a new comparison, so it may hide a jump.
var edits = []struct {
	column     string
	redeclares bool
	apply      func(*quantity)
}{
	{"read", false, func(q *quantity) { q.onDemand = !q.onDemand }},
	{"read and station", false, func(q *quantity) { q.onDemand, q.station = !q.onDemand, 1 }},
	{"station", false, func(q *quantity) { q.station = 1 }},
	{"min", false, func(q *quantity) { q.lowest-- }},
	{"max", false, func(q *quantity) { q.overTop++ }},
	{"cost", false, func(q *quantity) { q.extraCost++ }},
	{"unit", false, func(q *quantity) { q.unit = "m" }},
	{"a label", false, func(q *quantity) { q.label = "x" }},
	{"period_ms", true, func(q *quantity) { q.period /= 2 }},
	{"max_rate", true, func(q *quantity) { q.spareRate++ }},
	{"source", true, func(q *quantity) { q.deadband++ }},
}

func TestEditNeitherBreaksASoundRateNorHidesAJump(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+(*seeds+9)/10; seed++ {
		for _, edit := range edits {
			w := newWorld(seed)
			if *seeds == 1 {
				w.trace = t.Output()
			}
			onDemand, jumps := seed&1 == 0, seed&2 == 0 && !edit.redeclares
			if w.editAcross(edit.apply, onDemand, jumps); len(w.faults) > 0 {
				t.Errorf("seed %d, with an edit of %s: %s", seed, edit.column, w.faults[0])
			}
		}
	}
}

func (w *world) editAcross(edit func(*quantity), onDemand, jumps bool) {
	q := w.quantities[0]
	w.healed, q.rated, q.onDemand, q.heartbeat = true, true, onDemand, 3*q.period
	w.nextGrid()
	w.startServer()
	w.keepAsking(6)
	w.pass(w.between(time.Second, 12*time.Second))

	for _, f := range w.feeders {
		f.silentUntil = w.now.Add(time.Second)
	}
	if w.pass(200 * ms); jumps {
		q.jumpedAt = w.now
	}
	edit(q)
	w.node.Built(w.now, w.nextGrid())
	w.pass(3 * time.Second)
	if w.keepAsking(4); jumps && !q.foundBroken {
		w.failf("the rate of %s is still trusted", q.id)
	}
}
