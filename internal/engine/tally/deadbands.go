package tally

import "slices"

// A sensor that is as narrow as its deadband is spent if it has been probed, and idle if it has been vouched for. That is chance,
// so a round that is about to refuse decides for them all. They block only if the reachable part would miss its goal with them in it.

// Deadbands is how a set tallies such sensors.
type Deadbands uint8

// A set goes through these in order, and may skip the second.
const (
	DeadbandsAsHeard Deadbands = iota
	DeadbandsSpared
	DeadbandsBlock
)

// Next takes the whole set's total as it was tallied under d, once no probe is left to send.
func (d Deadbands) Next(a Arithmetic, t *Total, goals []Goal) Deadbands {
	switch {
	case d == DeadbandsBlock || a.Extreme && !a.Ranked:
	case d == DeadbandsAsHeard && 0 < t.Spent && t.Spent < t.Blockers:
		return DeadbandsSpared
	case slices.ContainsFunc(goals, func(goal Goal) bool { return !goal.MetWhereReachable(t) }):
		return DeadbandsBlock
	}
	return d
}
