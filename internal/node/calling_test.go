package node

import (
	"testing"
	"time"

	"halden.example/bracket/internal/wire"
)

type greeter struct {
	*leader
	greeted map[uint64]int
}

func (g greeter) ToField(link uint64, down *wire.Down) {
	if down.Key != 0 {
		g.greeted[link]++
	}
}

func TestNewLeaderGreetsThousandsOfLinksInTurnAndEachOnce(t *testing.T) {
	const links = 3000
	g := greeter{newLeader(t), map[uint64]int{}}
	g.Follow(g.now, 0)
	g.out = g
	for link := range uint64(links) {
		g.LinkUp(g.now, 1+link)
	}
	g.Lead(g.now, epoch+1)
	for step, before := 0, 0; step < 150; step++ {
		if len(g.greeted)-before > links/10 {
			t.Fatalf("step %d greeted %d links", step, len(g.greeted)-before)
		}
		before, g.now = len(g.greeted), g.now.Add(2*time.Millisecond)
		g.Tick(g.now)
	}
	for link := range uint64(links) {
		if g.greeted[1+link] != 1 {
			t.Fatalf("link %d was greeted %d times", 1+link, g.greeted[1+link])
		}
	}
}
