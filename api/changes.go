package api

import "slices"

// Covers reports whether r, an earlier reply to the same question, still says all that next does. For a decision
// that is the verdict. For any other question it is an interval that holds next's, so r is as true now as it was.
// A ranking must hold too. The values that only accompany Certain and Possible need not.
func (r *Reply) Covers(next *Reply) bool {
	whole := func(r *Reply) Group {
		return Group{Status: r.Status, Verdict: r.Verdict, Low: r.Low, High: r.High, Reachable: r.Reachable}
	}
	if r == nil || r.Reason != next.Reason || r.Unit != next.Unit || !slices.Equal(r.Certain, next.Certain) || !slices.Equal(r.Possible, next.Possible) ||
		!slices.Equal(r.Skipped, next.Skipped) || !slices.Equal(r.OutOfRange, next.OutOfRange) || !slices.EqualFunc(r.Groups, next.Groups, Group.covers) ||
		len(r.Certain)+len(r.Possible) == 0 && !slices.EqualFunc(r.Listed, next.Listed, Listed.covers) {
		return false
	}
	return len(r.Groups) > 0 || whole(r).covers(whole(next))
}

func (g Group) covers(next Group) bool {
	return g.Value == next.Value && g.Status == next.Status && g.Verdict == next.Verdict &&
		(g.Verdict != "" || g.Low <= next.Low && next.High <= g.High) && slices.EqualFunc(g.Listed, next.Listed, Listed.covers) && g.Reachable.covers(next.Reachable)
}

func (r *Reachable) covers(next *Reachable) bool {
	if r == nil || next == nil {
		return r == next
	}
	whole := func(r *Reachable) Group { return Group{Verdict: r.Verdict, Low: r.Low, High: r.High, Listed: r.Listed} }
	return whole(r).covers(whole(next))
}

func (l Listed) covers(next Listed) bool {
	return l.ID == next.ID && l.Low <= next.Low && next.High <= l.High
}
