package node

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/wire"
)

// Its station calls it silent only once a sample is overdue, and each round probes it again.
func TestSlowMeterThatIsNeverHeardHoldsUpAVerdictOnlyBriefly(t *testing.T) {
	g := rigReading(t, 1, 40, func(g *rig) {
		g.tapUp = func(up *wire.Up) {
			for i := range up.Frames {
				up.Frames[i].Reports, up.Frames[i].Promises, up.Frames[i].Health = nil, nil, nil
			}
		}
	})
	s := g.servers[0]
	expect := func(want api.Verdict) {
		t.Helper()
		s.Ask(g.now, uint64(len(s.replies)), Ask{Request: api.Request{Query: "sum(load) > 9000", DeadlineMs: 500}, Left: 500 * ms})
		if g.pass(600 * ms); s.replies[len(s.replies)-1].Verdict != want {
			t.Errorf("got %+v, want %s", s.replies[len(s.replies)-1], want)
		}
	}
	expect(api.Unknown)
	for end := g.now.Add(5 * time.Second); g.now < end; g.pass(100 * ms) {
		g.ask(1)
	}
	expect(api.No)
}
