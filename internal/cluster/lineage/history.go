package lineage

import "slices"

const (
	// MaxRuns keeps a history short enough to go in every seek.
	MaxRuns       = 64
	maxSuperseded = 16
	maxLeaps      = 8
)

// Clone returns a copy that can be added to separately.
func (h History) Clone() History {
	h.Runs, h.Supersedes, h.Listed = slices.Clone(h.Runs), slices.Clone(h.Supersedes), slices.Clone(h.Listed)
	return h
}

// List takes a list of servers, and those of them that vote.
func (h *History) List(servers, voters []int) {
	h.Listed = slices.Compact(slices.Sorted(slices.Values(append(h.Listed, servers...))))
	h.Untried = h.Untried && len(voters) < 2
}

// Note takes the log's next change.
func (h *History) Note(change Position) {
	if last := h.Last(); last.Group == change.Group && last.Term == change.Term {
		h.Runs[len(h.Runs)-1] = change
		return
	}
	if h.Runs = append(h.Runs, change); len(h.Runs) > MaxRuns {
		h.Since, h.Runs = h.Runs[0].Index, h.Runs[1:]
	}
}

// Asked is the last change that a caller asked for.
func (h *History) Asked() Position {
	if h.Last() == h.Unasked {
		return h.AskedBefore
	}
	return h.Last()
}

// Confirm takes a change that is on every server's disk. It is late if no caller waits to hear that.
func (h *History) Confirm(change Position, late bool) {
	switch {
	case late && change.Index > h.Confirmed.Index:
		h.Awaited = h.lastAwaited()
		h.Confirmed, h.ConfirmedLate = change, true
	case !late && change.Index >= h.Confirmed.Index:
		h.Confirmed, h.ConfirmedLate, h.Awaited = change, false, Position{}
	}
}

func (h *History) lastAwaited() Position {
	if h.ConfirmedLate {
		return h.Awaited
	}
	return h.Confirmed
}

// Leap takes the ballots between the highest that a group's founders had promised, and the group's own.
func (h *History) Leap(skipped Range) {
	if skipped.Has(skipped.Above + 1) {
		h.Leaps = append(slices.Clip(h.Leaps[max(0, len(h.Leaps)+1-maxLeaps):]), skipped)
	}
}

// Supersede takes the clusters that a restored backup names.
func (h *History) Supersede(clusters []string) {
	for _, cluster := range clusters {
		if !slices.Contains(h.Supersedes, cluster) {
			h.Supersedes = append(h.Supersedes, cluster)
		}
	}
	h.Supersedes = h.Supersedes[max(0, len(h.Supersedes)-maxSuperseded):]
}

// Unnamed stands for the cluster that wrote a backup before backups had names in them.
const Unnamed = "unnamed"

// MayBeUnnamed holds for a cluster that is older than its history, and has not itself taken the place of such a cluster.
func (h *History) MayBeUnnamed() bool { return h.Since > 0 && !slices.Contains(h.Supersedes, Unnamed) }

// Last is zero if there has been no change.
func (h *History) Last() Position {
	if len(h.Runs) == 0 {
		return Position{}
	}
	return h.Runs[len(h.Runs)-1]
}

// Has reports whether the log is known to hold a change, and so all before it.
func (h *History) Has(change Position) bool {
	return change == Position{} || slices.ContainsFunc(h.Runs, func(run Position) bool {
		return run.Group == change.Group && run.Index >= change.Index && (run.Term == change.Term || run.Term == 0 || change.Term == 0)
	})
}

// Lacks is not the opposite of has: of a change from before its runs, a history cannot tell.
func (h *History) Lacks(change Position) bool { return change.Index > h.Since && !h.Has(change) }

// mayHaveForgotten reports whether a change is old enough to have been in a run that has been dropped.
func (h *History) mayHaveForgotten(change Position) bool {
	return change.Index <= h.Since && len(h.Runs) > 0 && change.Term <= h.Runs[0].Term
}
