package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestAgedReadsAgreeWithTheSlowTwin(t *testing.T) {
	for seed := range *twinSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 8))
			p, taken := newPlant(random, motley(random, 20), Config{}), new(shortCuts)
			for range 1500 {
				if p.run(time.Duration(random.IntN(64)) * ms); random.IntN(8) == 0 {
					p.disturb()
				}
				testtool.Must(t, compareAged(p, taken, []func() string{p.someQuestion, p.someQuestionOfRatings}[random.IntN(2)]()))
			}
			if taken.all == 0 {
				t.Error("no short cut was taken")
			}
		})
	}
}

// compareAged reads a question twice, a moment apart, so that a round which looks back may use what its lane has kept.
func compareAged(p *plant, taken *shortCuts, text string) error {
	r, g := p.unreadRound(text)
	r.lane.use, r.patient, r.witness, g.memory = evidence.AtStill, true, taken, memory{}
	if g.kept = g.keptAtStill(p.now, r, p.now); p.random.IntN(2) == 0 {
		r.lane.use, g.kept = evidence.Earlier, make([]earlierPart, len(g.parts))
	}
	r.instant.At = p.now.Add(-time.Duration(p.random.IntN(4000)) * ms)
	now := p.tickedAt
	for range 2 {
		if !r.lane.looksBack() || p.random.IntN(2) == 0 { // Otherwise its step has paused.
			now = p.tickedAt
		}
		p.reader.readAll(now, r, g)
		a := r.lane.Arithmetic
		want, _ := slowRead(p.store, p.tickedAt, r, g.members)
		got, wanted := a.Join(g.total.Proven, a.Join(g.total.Blocked, g.total.Awaited)), a.Join(want.Proven, a.Join(want.Blocked, want.Awaited))
		within := func(x, y interval.Interval) bool { return x.Lo >= y.Lo-1e-6 && x.Hi <= y.Hi+1e-6 }
		// A part that is remembered keeps the bounds on its clock, so it may prove more near a boundary.
		nearBoundary := slices.ContainsFunc(g.parts, func(part part) bool {
			_, near := p.mover.nearBoundary(r, &part, r.instant.At)
			return near
		})
		if !within(got, wanted) || !nearBoundary && !within(wanted, got) || r.lane.use == evidence.AtStill && !sameTally(g.total.Tally, want.Tally, 0) {
			return fmt.Errorf("%s for use %d at %+v, at %v:\n got %+v,\nwant %+v", text, r.lane.use, r.instant, time.Duration(p.now), g.total.Tally, want.Tally)
		}
		p.run(time.Duration(p.random.IntN(1<<p.random.IntN(11))) * ms)
		r.instant.At = min(p.now, r.instant.At.Add(time.Duration(p.random.IntN(2)*p.random.IntN(20))*ms))
	}
	return nil
}
