package planner

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/planner/ondemand"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// This file is the planner's side of ondemand.Ahead.

// noteRecurring tells all servers what a round's new queries needed, if reads in time may not give that.
func (n *notes) noteRecurring(r *round, g *group) {
	if !g.onDemand || !slices.ContainsFunc(g.parts, func(part part) bool { return ondemand.MayBeSlow(n.store, part.sampleGroup, r.lane.deadline) }) {
		return
	}
	var asker *waiter
	asked := evidence.Asked{Ahead: true, Width: math.Inf(1), Deadline: r.lane.deadline}
	for _, w := range r.waiters {
		// Nobody is billed for reading ahead, so a client with a budget gets it only if it could pay for the worst case.
		if w.shapesDemand(r) {
			asker, asked.Width = w, min(asked.Width, w.wanted(r.lane.Arithmetic, g))
		}
	}
	if asker != nil {
		n.note(asker, g, asked)
	}
}

// Over implements ondemand.Rounds.
func (tg *tightener) Over(members []int32) ondemand.Tighten {
	l := tg.reader.layOut(members)
	return func(now clock.Time, q *query.Question, instant clock.Time, within time.Duration, width float64) time.Duration {
		tg.tightenAhead(now, q, l, instant, within, width)
		return time.Duration(len(l.parts)) * partSpacing
	}
}

// PauseAfter implements ondemand.Rounds.
func (tg *tightener) PauseAfter(sensors int) time.Duration {
	return time.Duration(sensors/maxPart) * partSpacing
}

// tightenAhead is a round with no query. It sends the reads that bring some members to a width at an instant.
func (tg *tightener) tightenAhead(now clock.Time, q *query.Question, members *layout, instant clock.Time, within time.Duration, width float64) {
	r := &round{
		lane: &lane{Arithmetic: tally.ArithmeticOf(q), deadline: within}, instant: evidence.Instant{At: instant},
		replyBy: now.Add(within), lastReplyBy: now.Add(within), groups: []group{{layout: members}},
	}
	g := &r.groups[0]
	tg.reader.readAll(now, r, g)
	if r.lane.Ranked {
		for _, c := range tg.chooser.chooseRanked(now, r, g, r.lane.AimAlone(&g.total, width)) {
			tg.prober.probe(now, now, c.Sensor)
		}
	} else if target := g.total.Room(r.lane.Arithmetic, width); g.total.Expected.Width() > target {
		for _, c := range tg.chooser.choose(now, r, g, target).probes {
			tg.prober.probe(now, now, c.Sensor)
		}
	}
}
