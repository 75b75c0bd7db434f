package standing

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// result is never changed once an entry has it.
type result struct {
	Outcome
	// The round was asked between these two times of this server's clock.
	asked, askedBy clock.Time
}

func (r *result) isBlank() bool { return r.Server == 0 }

func (r *result) sameClock(other *result) bool {
	return other != nil && r.Server == other.Server && r.Start == other.Start
}

func (r *result) sameRound(other *result) bool { return r.sameClock(other) && r.Asked == other.Asked }

// since is the least time that can lie between an earlier round and this one, so doubt can only shorten a run.
// It is exact for two rounds of one server, and negative unless their order is certain.
func (r *result) since(earlier *result) time.Duration {
	if r.sameClock(earlier) {
		return time.Duration(r.Asked - earlier.Asked)
	}
	return r.asked.Sub(earlier.askedBy)
}

// isAfter is false both ways for two rounds whose order cannot be told.
func (r *result) isAfter(other *result) bool { return other == nil || r.since(other) > 0 }

// cutTo returns r with no run that began before it did in an earlier result, or before that reply's instant if it was not yes.
// Between two clocks, it takes off an unseen stop, which would make r seem later than it was.
// An earlier yes that was slow, as after a pause, cuts only as far as the last no before it, which had ended by its deadline.
func (r *result) cutTo(earlier *result, unseenStop, deadline time.Duration) *result {
	cut := *r
	if earlier != nil {
		cut.Off = r.offAfter(earlier.Off)
		since, cloned := r.since(earlier), false
		if !r.sameClock(earlier) {
			since = max(since-unseenStop, min(since, 0))
		}
		for group, run := range r.Runs {
			before, yes := earlier.Runs[group]
			if !yes {
				before = -earlier.Window
			}
			if yes && earlier.Clear > 0 && !r.sameRound(earlier) {
				before = max(before, earlier.Clear-earlier.Window)
			}
			most := max(before, -deadline) + since
			if !r.sameRound(earlier) {
				cut.Clear = min(cut.Clear, max(0, most+r.Window))
			}
			if run > most {
				if !cloned {
					cut.Runs, cloned = maps.Clone(r.Runs), true
				}
				cut.Runs[group] = most
			}
		}
	}
	return &cut
}

// with adds what another copy of the same round knows.
func (r *result) with(same *result) *result {
	both := r.cutTo(same, 0, math.MaxInt64)
	both.Holders, both.asked, both.askedBy = union(r.Holders, same.Holders), max(r.asked, same.asked), min(r.askedBy, same.askedBy)
	both.Recorded, both.Agreed, both.Clear = r.Recorded || same.Recorded, r.Agreed || same.Agreed, min(r.Clear, same.Clear)
	both.Off, both.Raised = r.offWith(same), r.raisedWith(same)
	if both.On == nil { // An older release passes a result on without them.
		both.On = same.On
	}
	return both
}

func (r *result) withoutHolders() *result {
	if r == nil {
		return nil
	}
	bare := *r
	bare.Holders = nil
	return &bare
}

// aged allows for r's having been asked up to that much earlier.
func (r *result) aged(by time.Duration) *result {
	if r == nil {
		return nil
	}
	return &result{r.Outcome, max(r.asked.Add(-by), r.askedBy.Add(-clock.AnyLoss)), r.askedBy}
}

// countOn gives a new result its runs. A run ends at any other verdict, and unless the result follows on from the one before.
// Only a no ends an alarm that was on.
func (r *result) countOn(e *entry, follows bool, took time.Duration) {
	before, noes := e.latest, map[string]bool{}
	for _, group := range e.parts(r) {
		if noes[group.Value] = e.ends(r, group); group.Verdict != api.Yes {
			continue
		}
		if r.Runs == nil {
			r.Runs = map[string]time.Duration{}
		}
		r.Runs[group.Value] = -took
		if follows {
			if run, was := before.Runs[group.Value]; was {
				r.Runs[group.Value] = run + r.since(before)
			}
		}
	}
	r.Uncleared = slices.DeleteFunc(e.alarmsOn(before), func(group string) bool { return noes[group] })
	r.Uncleared = r.Uncleared[:min(len(r.Uncleared), r.groups()+MaxGroups)]
}

func (r *result) saysNo() bool { return says(r.Reply, api.No) }

func says(reply *api.Reply, verdict api.Verdict) bool {
	return slices.ContainsFunc(Groups(reply), func(group api.Group) bool { return group.Verdict == verdict })
}

// groups is how many of the site's groups a result holds.
func (r *result) groups() int {
	if r == nil || r.Reply == nil {
		return 0
	}
	return len(r.Reply.Groups) + len(r.Findings)
}

// union returns a new, sorted list.
func union[T cmp.Ordered](a, b []T) []T {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}
