package feeding

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestServerCountsTheCostOfPingsAndClockChecks(t *testing.T) {
	costWith := func(extra ...*wire.Up) float64 {
		w := newWorld(1)
		w.pass(time.Second)
		const link = 99
		w.node.LinkUp(w.now, link)
		for _, up := range extra {
			w.node.FromField(w.now, w.now, link, up)
		}
		w.pass(2 * wire.IdlePing)
		return w.node.Report(w.now).StationCost
	}
	if added := costWith(&wire.Up{Process: 7, Ping: true}, &wire.Up{Process: 7}, &wire.Up{Process: 7}) - costWith(); added != 3 {
		t.Errorf("a ping and two answers about the time cost %v", added)
	}
}
