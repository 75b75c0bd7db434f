package server

import (
	"context"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/peer"
	"halden.example/bracket/internal/server/costs"
	"halden.example/bracket/internal/server/record"
)

// keepRecord writes the record of replies, each with its part of the pushes and vouches.
func (s *server) keepRecord(ctx context.Context) {
	var accounts costs.Accounts
	tell := peer.Typed(s.mesh, "uses", func(_ int, uses *costs.Uses) { accounts.Hear(*uses) })
	notice := func(records []record.Record) {
		if uses := costs.UsesOf(s.engine.Catalog(), records); len(uses) > 0 {
			for _, server := range s.others() {
				tell(server, &uses)
			}
		}
	}
	s.record.Run(ctx, notice, func(records []record.Record) {
		patience, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		spent, err := inspect(patience, s.engine, func(clock.Time) costs.Spending {
			shared := s.engine.node.TakeSharedCost()
			return costs.Spending{Catalog: s.engine.node.Grid.Catalog, Pushes: shared.Pushes, Stations: shared.Stations}
		})
		if err != nil {
			return // The records matter more than their costs.
		}
		accounts.Charge(spent, records)
	})
}
