package planner

import (
	"maps"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A slice is as long as the server's other work took since the last, within these bounds. So the planner
	// gets at least half of a server that is behind, and keeps no beat waiting for long.
	shortestSlice, longestSlice = 2 * time.Millisecond, 8 * time.Millisecond
	// While frames wait, it is only briefSlice. Rounds would take the evidence in those for late, and probe for it.
	briefSlice = time.Millisecond
	// shareHalfLife is how long a caller's use of time is held against it.
	shareHalfLife = time.Second
)

// shares divides the planner's time between callers. When there is too little, those that have used least go first.
type shares struct {
	used map[caller]*share
	// The present slice began at began on the stopwatch, and has been charged for up to charged.
	began, charged         clock.Time
	fadedAt                clock.Time
	slice                  time.Duration
	framesWaiting, hurried bool
	// allowance is nil unless the planner is a partition's.
	allowance *Allowance
}

// caller is a client, or one name of a client.
type caller struct {
	client, name string
	named        bool
}

type share struct{ used time.Duration }

type payer struct{ client, name *share }

func (s *shares) of(client, name string) payer {
	find := func(c caller) *share {
		if s.used[c] == nil {
			s.used[c] = new(share)
		}
		return s.used[c]
	}
	return payer{find(caller{client: client}), find(caller{client, name, true})}
}

func (s *shares) begin(stopwatch clock.Time) {
	s.slice = min(max(stopwatch.Sub(s.charged), shortestSlice), longestSlice)
	if s.framesWaiting {
		s.slice = briefSlice
	} else if s.hurried {
		s.slice = min(s.slice, hurriedSlice)
	}
	if s.allowance != nil {
		s.slice = min(s.slice, s.allowance.longestSlice())
	}
	s.began, s.charged = stopwatch, stopwatch
}

func (s *shares) spent() bool { return s.charged.Sub(s.began) >= s.slice }

// charge splits the time since the last charge between the waiters that it served, and returns it.
func (s *shares) charge(stopwatch clock.Time, payers []payer) time.Duration {
	took := stopwatch.Sub(s.charged)
	s.charged = stopwatch
	s.bill(took, payers)
	return took
}

func (s *shares) bill(took time.Duration, payers []payer) {
	each := took / time.Duration(max(1, len(payers)))
	for _, p := range payers {
		p.client.used += each
		p.name.used += each
	}
}

func (s *shares) fade(now clock.Time) {
	age := now.Sub(s.fadedAt)
	s.fadedAt = now
	maps.DeleteFunc(s.used, func(_ caller, one *share) bool {
		one.used = clock.Faded(one.used, max(0, age), shareHalfLife)
		return one.used < time.Microsecond
	})
}

// SetFramesWaiting tells the next tick whether some frames have come that the store has yet to take.
func (p *Planner) SetFramesWaiting(waiting bool) { p.shares.framesWaiting = waiting }
