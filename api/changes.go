package api

import (
	"maps"
	"slices"
)

// Covers reports whether r, an earlier reply to the same question, still says all that next does. For a decision
// that is the verdict. For any other question it is an interval that holds next's, so r is as true now as it was.
// Every list must hold too, with its values and labels, and so must the counts of sensors.
func (r *Reply) Covers(next *Reply) bool {
	whole := func(r *Reply) Group {
		return Group{Status: r.Status, Verdict: r.Verdict, Low: r.Low, High: r.High, Sensors: r.Sensors, Reachable: r.Reachable}
	}
	if r == nil || r.Reason != next.Reason || r.Unit != next.Unit || !slices.Equal(r.Certain, next.Certain) || !slices.Equal(r.Possible, next.Possible) ||
		!slices.Equal(r.Skipped, next.Skipped) || !slices.Equal(r.OutOfRange, next.OutOfRange) || !slices.EqualFunc(r.Groups, next.Groups, Group.covers) ||
		r.Unreachable != next.Unreachable || !slices.Equal(r.Blockers, next.Blockers) || !slices.EqualFunc(r.Listed, next.Listed, Listed.covers) {
		return false
	}
	return len(r.Groups) > 0 || whole(r).covers(whole(next))
}

func (g Group) covers(next Group) bool {
	return g.Value == next.Value && g.Status == next.Status && g.Verdict == next.Verdict && g.Sensors == next.Sensors && g.Unreachable == next.Unreachable &&
		(g.Verdict != "" || g.Low <= next.Low && next.High <= g.High) && slices.EqualFunc(g.Listed, next.Listed, Listed.covers) && g.Reachable.covers(next.Reachable)
}

func (r *Reachable) covers(next *Reachable) bool {
	if r == nil || next == nil {
		return r == next
	}
	whole := func(r *Reachable) Group {
		return Group{Verdict: r.Verdict, Low: r.Low, High: r.High, Sensors: r.Sensors, Listed: r.Listed}
	}
	return whole(r).covers(whole(next))
}

func (l Listed) covers(next Listed) bool {
	return l.ID == next.ID && l.Group == next.Group && maps.Equal(l.Labels, next.Labels) && l.Low <= next.Low && next.High <= l.High
}
