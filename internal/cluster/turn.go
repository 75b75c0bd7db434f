package cluster

import (
	"context"
	"slices"
)

// Some entries are right only for the state that they were made from, and asides change that state unasked.
// So such entries take turns with the asides. A turn begins once those of the last have been applied, and ends with the leadership at the latest.

// turn is one proposer's.
type turn struct{ begin func(error) }

// askTurn calls begin, which may be nil, once the turn has come or never will. Each must be ended.
func (m *Member) askTurn(begin func(error)) *turn {
	t := &turn{begin}
	if !m.leading() {
		m.finish(begin, ErrNotLeader)
	} else if m.lead.turns = append(m.lead.turns, t); m.hasTurn(t) {
		m.finish(begin, nil)
	}
	return t
}

func (m *Member) hasTurn(t *turn) bool {
	return m.lead != nil && len(m.lead.turns) > 0 && m.lead.turns[0] == t
}

func (m *Member) endTurn(t *turn) {
	l, had := m.lead, m.hasTurn(t)
	if l == nil {
		return
	}
	if l.turns = slices.DeleteFunc(l.turns, func(other *turn) bool { return other == t }); had && len(l.turns) > 0 {
		m.finish(l.turns[0].begin, nil)
	}
}

func (m *Member) abandonTurns(l *leadership) {
	for _, t := range l.turns[min(1, len(l.turns)):] {
		m.finish(t.begin, ErrNotLeader)
	}
}

type turnKey struct{}

// InTurn calls propose once every aside in the log has been applied, and lets no other in until that returns.
// A proposal with the context that it is given fails with ErrNotLeader if another leadership may have let one in.
func (s *Server) InTurn(ctx context.Context, propose func(context.Context) error) error {
	var t *turn
	defer s.whileRunning(func() { s.member.endTurn(t) })
	if err := s.await(ctx, func(done func(error)) { t = s.member.askTurn(done) }); err != nil {
		return err
	}
	return propose(context.WithValue(ctx, turnKey{}, t))
}

// missedTurn is for the member's goroutine.
func (s *Server) missedTurn(ctx context.Context) bool {
	t, asked := ctx.Value(turnKey{}).(*turn)
	return asked && !s.member.hasTurn(t)
}
