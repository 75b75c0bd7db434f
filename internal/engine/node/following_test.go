package node

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/deal"
)

// After a founding on old disks, both the generation and the inventory's version may have been used before.
func TestRoundOfAnotherEraGetsNoReport(t *testing.T) {
	g := newRig(t, 1)
	g.pass(time.Second)
	for group := range uint64(2) {
		members, reports := g.members, 0
		members.Group += group
		open := &deal.Open{Query: "sum(load)", Instant: deal.Dating{At: g.now, Echo: g.now}, Deadline: time.Second, Left: time.Second}
		g.servers[0].FromFront(g.now, g.now, &deal.Message{Round: deal.Round{Number: group}, Era: EraOf(members), Open: open}, nil, func(m *deal.Message) {
			if m.Report != nil && !m.Report.Void {
				reports++
			}
		})
		if g.pass(time.Second); (reports > 0) != (group == 0) {
			t.Errorf("a round of group %d got %d reports", group, reports)
		}
	}
}

func TestGenerationBelowTheAskersFenceGivesNoReport(t *testing.T) {
	g := newRig(t, 1)
	g.pass(time.Second)
	for above := range uint64(2) {
		reports := 0
		open := &deal.Open{Query: "sum(load)", Instant: deal.Dating{At: g.now, Echo: g.now}, Deadline: time.Second, Left: time.Second}
		asked := &deal.Message{Round: deal.Round{Number: above}, Era: EraOf(g.members), Fence: g.members.Generation + above, Open: open}
		g.servers[0].FromFront(g.now, g.now, asked, nil, func(m *deal.Message) {
			if m.Report != nil {
				reports++
			}
		})
		if g.pass(time.Second); (reports > 0) != (above == 0) {
			t.Errorf("with a fence %d above the generation, there were %d reports", above, reports)
		}
	}
}
