package node

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestAnchorIsCopiedAlthoughASnapshotComesFirst(t *testing.T) {
	g := rigWithRate(t, 1, 40, "0.01")
	g.mustAnswer(1)
	g.tapUp = func(up *wire.Up) {
		for i := range up.Frames {
			up.Frames[i].Reports, up.Frames[i].Promises = nil, nil
		}
	}
	g.members.Generation++
	for server := range 3 {
		g.admit(server+1, true)
	}
	g.pass(time.Second)
	g.lose = func(_, _ int, m *Message) bool { return m.Copy != nil }
	g.restart(3)
	g.pass(100 * rigTick)
	for _, s := range g.servers[:2] {
		s.gateway.AskSnapshot(g.now, 0)
	}
	g.pass(100 * rigTick)
	g.lose = nil
	g.pass(2 * time.Second)
	if g.servers[2].store.Recollect(g.now, wire.SitePartition, 0) == nil {
		t.Error("the server that restarted has no anchors")
	}
}
