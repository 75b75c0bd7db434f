package placement

import "slices"

// keptMoves is how many a table remembers.
const keptMoves = 64

// Move is a finished change of a partition's servers.
type Move struct {
	// AtMs is in Unix milliseconds, by the leader's wall clock.
	AtMs      int64  `json:"at_ms"`
	Partition uint64 `json:"partition"`
	From      []int  `json:"from"`
	To        []int  `json:"to"`
	// Rebuilt says that the evidence was lost, so that the stations sent snapshots.
	Rebuilt bool `json:"rebuilt"`
}

// History is the moves since the site reached level 2. It outlasts eras.
type History struct {
	// Latest is oldest first.
	Latest []Move
	// Moves counts all of them, and Rebuilds those that were Rebuilt.
	Moves, Rebuilds uint64
}

// Newcomer is the server that a partition is being copied to, or zero.
func (r *Replicas) Newcomer() int {
	if r == nil || len(r.Seats) <= Copies {
		return 0
	}
	return slices.MaxFunc(r.Seats, func(a, b Seat) int { return int(a.Since) - int(b.Since) }).Server
}

// with adds a step, if that has finished a move.
func (h History) with(partition uint64, was, is *Replicas, unixMs int64) History {
	move := Move{AtMs: unixMs, Partition: partition, To: is.Servers(), Rebuilt: was.IsVoid() && !is.IsVoid()}
	move.From = slices.DeleteFunc(was.Servers(), func(server int) bool { return server == was.Newcomer() })
	if !move.Rebuilt && (is.Newcomer() != 0 || slices.Equal(move.From, move.To)) {
		return h
	}
	h.Latest = append(slices.Clip(h.Latest[max(0, len(h.Latest)+1-keptMoves):]), move)
	h.Moves, h.Rebuilds = h.Moves+1, h.Rebuilds+uint64(oneIf(move.Rebuilt))
	return h
}
