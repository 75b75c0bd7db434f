package summary

import (
	"cmp"
	"slices"

	"halden.example/bracket/api"
)

// Run is a time in which a question was never overdue.
type Run struct {
	Stretch
	// OverdueMs is how long after each of its replies the next could come. An older release gives none.
	OverdueMs int64 `json:"overdue_ms,omitempty"`
}

// runOf does not go by an older instant, which many rounds may share.
func runOf(q *api.Standing, instantMs, leftMs int64) Run {
	atMs := instantMs
	if q.MaxAgeMs > 0 {
		atMs = leftMs
	}
	return Run{Stretch{atMs, atMs}, q.OverdueAfter().Milliseconds()}
}

// JoinRuns makes the fold small enough to send, and leaves the runs in order.
func (f *Fold) JoinRuns() {
	slices.SortFunc(f.Runs, func(a, b Run) int { return cmp.Compare(a.FromMs, b.FromMs) })
	joined := f.Runs[:0]
	for _, run := range f.Runs {
		if last := len(joined) - 1; last >= 0 && run.OverdueMs == joined[last].OverdueMs && run.FromMs-joined[last].UntilMs <= run.OverdueMs {
			joined[last].UntilMs = max(joined[last].UntilMs, run.UntilMs)
		} else {
			joined = append(joined, run)
		}
	}
	f.Runs = joined
}

// silences judges each pause by the reply before it, since the question may have been edited since.
func (f *Fold) silences(s *Subject) (all []Stretch) {
	f.JoinRuns()
	var last Run
	for _, run := range append(slices.Clip(f.Runs), Run{Stretch: Stretch{s.UntilMs, s.UntilMs}}) {
		pause := Stretch{max(s.FromMs, last.UntilMs), min(s.UntilMs, run.FromMs)}
		if pause.UntilMs-last.UntilMs > last.OverdueMs && pause.UntilMs-pause.FromMs > s.OverdueMs {
			all = append(all, pause)
		}
		// A run of a quicker edition may lie within one that another server joined.
		if run.UntilMs >= last.UntilMs || run.OverdueMs < last.OverdueMs {
			last = run
		}
		if run.FromMs >= s.UntilMs {
			break
		}
	}
	return all
}

// longest is the edition whose replies reach furthest.
var longest = api.Standing{Request: api.Request{DeadlineMs: api.MaxDeadlineMs, MaxAgeMs: api.MostAgeMs}, EveryMs: api.MaxEveryMs}

// After is when a reply to another edition, with a greater age, can have left and still speak of the time.
func (s *Subject) After() Stretch {
	return Stretch{s.UntilMs + s.ReachMs + 1, s.UntilMs + reachOf(&longest)}
}

// Before is when a reply can have left that shows that none was due at the start.
func (s *Subject) Before() Stretch {
	return Stretch{s.FromMs - longest.OverdueAfter().Milliseconds(), s.FromMs - 1}
}

// StartsSilent reports whether the fold needs the replies of s.Before.
func (f *Fold) StartsSilent(s *Subject) bool {
	silences := f.silences(s)
	return len(silences) > 0 && silences[0].FromMs == s.FromMs
}
