package server

import (
	"context"
	"time"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/costs"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/transport/peer"
)

// keepRecord writes the record of replies, each with its part of the pushes and vouches.
func (s *server) keepRecord(ctx context.Context) {
	accountant := &costs.Accountant{Catalog: func() *query.Catalog { return s.engine.Status().Catalog }}
	tell := peer.Typed(s.mesh, "uses", func(_ int, uses *costs.Uses) { accountant.Hear(*uses) })
	accountant.Tell = func(uses costs.Uses) {
		for _, server := range s.others() {
			tell(server, &uses)
		}
	}
	accountant.Self = s.engine.self
	tellDivision := peer.Typed(s.mesh, "divisions", func(_ int, d *costs.Division) { accountant.HearDivision(d) })
	accountant.TellDivision = func(d *costs.Division) {
		for _, server := range s.others() {
			tellDivision(server, d)
		}
	}
	accountant.Spent = func() (costs.Spending, error) { return s.takeSpending(ctx) }
	recording, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	context.AfterFunc(ctx, func() {
		s.settleStandingRecords()
		end()
	})
	s.record.Owed = s.oldestOwed
	s.record.Run(recording, accountant)
}

// settleStandingRecords comes before the record's last write. It is too late to learn which noes have been shown, so they make a gap.
func (s *server) settleStandingRecords() {
	for _, add := range s.standing.TakeRecords() {
		add()
	}
	if oldest := s.oldestOwed(); !oldest.IsZero() {
		s.record.MissSince(oldest)
	}
}

// oldestOwed is when the oldest standing no that may yet be recorded was asked, or zero.
func (s *server) oldestOwed() time.Time {
	if oldest := s.standing.OldestUnrecorded(); oldest != clock.Never {
		return time.Now().Add(oldest.Sub(clock.Now()))
	}
	return time.Time{}
}

func (s *server) takeSpending(ctx context.Context) (costs.Spending, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	take := func(n *node.Node, _ clock.Time) costs.Spending {
		shared := n.TakeSharedCost()
		return costs.Spending{Catalog: n.Grid.Catalog, Pushes: shared.Pushes, Stations: shared.Stations}
	}
	spent := costs.Spending{Catalog: s.engine.Status().Catalog, Stretch: record.Stretch(time.Now())}
	if !spent.Catalog.Site().IsSplit() {
		return inspect(ctx, s.host, wire.SitePartition, take)
	}
	spent.Parts = inspectAll(ctx, s.host, func(n *node.Node, now clock.Time) *costs.PartSpending {
		if part := take(n, now); n.Ready(now) && len(part.Pushes) > 0 {
			return &costs.PartSpending{Partition: n.Partition, Spending: part}
		}
		return nil
	})
	return spent, nil
}
