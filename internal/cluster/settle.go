package cluster

import (
	"context"
	"errors"

	"halden.example/bracket/internal/model/clock"
)

var errUnsettled = errors.New("this server has stored changes that it has yet to apply")

// Settle waits until this server has applied each change that it has helped to store, or that change has been dropped.
// A majority that has settled therefore shows every change that was committed before, with or without a leader.
func (s *Server) Settle(ctx context.Context) error {
	var until *uint64 // Later changes must not keep it waiting.
	for {
		err := s.await(ctx, func(done func(error)) {
			m := s.member
			if m.seat == nil || !m.seat.caughtUp {
				done(errUnsettled)
				return
			}
			stored := min(m.seat.acknowledged, m.ownSummary().History.Last().Index)
			if until == nil {
				until = &stored
			}
			if m.applied.Index < min(*until, stored) {
				done(errUnsettled)
				return
			}
			done(nil)
		})
		if !errors.Is(err, errUnsettled) || !clock.Sleep(ctx, tickInterval) {
			return err
		}
	}
}
