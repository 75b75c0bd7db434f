package cluster

import (
	"context"
	"errors"
	"testing"
)

func TestProposalThatOutlivesItsTurnIsRefused(t *testing.T) {
	s := threeServers(t)
	var late context.Context
	s.await("a proposal in turn", func() bool {
		leader := s.leaderAfter(0)
		return leader.InTurn(t.Context(), func(ctx context.Context) error {
			late = ctx
			return leader.Propose(ctx, []byte("in turn"), false)
		}) == nil
	})
	s.expectEverywhere([]byte("in turn"))
	if err := s.leaderAfter(0).Propose(late, []byte("late"), false); !errors.Is(err, ErrNotLeader) {
		t.Errorf("got %v", err)
	}
}
