package planner

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
)

func TestSecondTryHurriesAStationOnlyIfItSaysWhatWasSpent(t *testing.T) {
	for name, c := range map[string]struct {
		deadlineMs, spentMs int
		hurries             bool
	}{
		"a short deadline": {deadlineMs: 120},
		"spent_ms":         {deadlineMs: 200, spentMs: 80, hurries: true},
		"both":             {deadlineMs: 150, spentMs: 30, hurries: true},
	} {
		t.Run(name, func(t *testing.T) {
			b, r := newBench(t, within(1)), request("sum(load)", 5, c.deadlineMs)
			b.vouchEvery(2)
			b.runUntil(3015 * ms)
			station := b.store.Station(0)
			usual := station.Patience
			r.SpentMs = c.spentMs
			b.Ask(b.now, 0, Ask{Request: r, Left: 85 * ms}, clock.Never)
			if reply := b.await(); reply.Status != api.Answer || b.asked != 1 {
				t.Fatalf("%d vouches gave %+v", b.asked, reply)
			}
			if needed := prospect.PatienceFor(b.needs[0].Deadline); (station.Patience < usual) != c.hurries || (needed < usual) != c.hurries {
				t.Errorf("a patience of %v became %v, and %v was noted as needed", usual, station.Patience, needed)
			}
		})
	}
}
