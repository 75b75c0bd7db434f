package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPartThatStillHoldsAgreesWithAFreshTally(t *testing.T) {
	b := newBench(t, within(5), within(1).around(40).jumps(3, 70), within(2).around(60).cut(4), within(8).away(300*ms).jumps(5, 20))
	q := testtool.MustGet(b.catalog.Resolve("sum(load)", false))
	random, g, held := rand.New(rand.NewPCG(3, 4)), &group{layout: b.reader.layOut(q.Sets[0].Members)}, 0
	for b.now < clock.Time(12*time.Second) {
		r := &round{lane: &lane{Arithmetic: tally.ArithmeticOf(q), deadline: 2 * time.Second}, instant: evidence.Instant{At: b.now}, lastReplyBy: b.now.Add(2 * time.Second), needsNoted: true}
		kept := make([]partTally, len(g.parts))
		for range 1300 {
			for part := range int32(len(kept)) {
				var fresh partTally
				b.reader.tallyPart(b.now, r, g, part, &fresh)
				if was := &kept[part]; !b.reader.stillHolds(b.now, g.layout, &was.partRead) {
					*was = fresh
				} else if held++; was.Known(r.lane.Arithmetic) != fresh.Known(r.lane.Arithmetic) || was.Coming != fresh.Coming || was.heldUp != fresh.heldUp {
					t.Fatalf("part %d at %v: kept %+v, but it is now %+v", part, b.now, was, fresh)
				}
			}
			if b.step(); random.IntN(700) == 0 {
				b.Prober.probe(b.now, b.now, random.Int32N(4))
			}
		}
	}
	if held == 0 {
		t.Error("no part held")
	}
}
