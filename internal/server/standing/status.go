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

// Groups gives a reply's groups, or the whole of it as one with no name. No reply is like one that claims nothing.
func Groups(r *api.Reply) []api.Group {
	if r == nil || r.Unbounded() {
		return []api.Group{{Status: api.Refusal, Low: math.Inf(-1), High: math.Inf(1)}}
	}
	if len(r.Groups) > 0 {
		return r.Groups
	}
	return []api.Group{{Status: r.Status, Verdict: r.Verdict, Low: r.Low, High: r.High, Sensors: r.Sensors, Unreachable: r.Unreachable, Reachable: r.Reachable}}
}

// status has a part for each of the reply's groups, in their order, and then one for each uncleared group that has gone.
func (b *Scheduler) status(now clock.Time, e *entry) api.StandingStatus {
	current := b.current(now, e) && !b.hasOldLimits(e, e.shown)
	s := api.StandingStatus{Standing: e.question, Problem: "this server knows of no recent result"}
	r := cmp.Or(e.shown, new(result))
	if current {
		s.Server, s.Reply, s.Problem = r.Server, r.Reply, r.Problem
	}
	if s.Reply != nil {
		s.AgeMs = max(0, now.Sub(r.asked).Milliseconds())
	}
	gone, uncleared := map[string]bool{}, union(r.Uncleared, b.book.On(e.question.Name))
	for _, group := range uncleared {
		gone[group] = true
	}
	for _, group := range e.parts(r) {
		part := b.unknownPart(e, group.Value)
		if delete(gone, group.Value); current {
			part.State, part.YesMs = state(group, e.holds(r, group.Value)), e.lasted(r.Runs[group.Value]).Milliseconds()
			if e.latches() && b.book.Find(e.question.Name, group.Value).IsOn() && part.State != api.StateUnknown && !e.ends(r, group) {
				part.State = api.StateHolds
			}
			if part.State == api.StateNo && e.mayBeOn(r, group.Value) {
				part.State = api.StateUnknown
			}
		}
		if e.question.Each && len(r.Findings) > 0 && group.Value == "" {
			part.Others = new(group.Sensors)
		}
		if e.question.Each && current && !math.IsInf(group.High-group.Low, 0) {
			part.Low, part.High = new(group.Low), new(group.High)
		}
		s.Parts = append(s.Parts, b.withRaising(e, part))
	}
	for _, group := range uncleared {
		if gone[group] {
			s.Parts = append(s.Parts, b.withRaising(e, b.unknownPart(e, group)))
		}
	}
	return s
}

// withRaising goes by the part's own state where the book is a round behind it.
func (b *Scheduler) withRaising(e *entry, part api.Part) api.Part {
	alarm := b.book.Find(e.question.Name, part.Name())
	if alarm.Transitions > 0 && e.isDecision() && (alarm.IsOn() || part.State != api.StateHolds) {
		part.RaisedAtMs, part.Cleared = alarm.RaisedAtMs(), !alarm.IsOn() || part.State == api.StateNo
	}
	return part
}

func (b *Scheduler) unknownPart(e *entry, name string) api.Part {
	part := api.Part{Group: name, State: api.StateUnknown, TimesHeld: e.timesHeld[name]}
	if alarm := b.book.Find(e.question.Name, name); alarm.IsOn() {
		part.Hold = alarm.Transitions
	}
	if e.question.Each {
		part.Group, part.Sensor = "", name
	}
	return part
}

// Bounds gives what the latest reply says of each part of a status. One of which it says nothing is unbounded.
func Bounds(s *api.StandingStatus) []api.Group {
	bounds := slices.Repeat(Groups(nil), len(s.Parts))
	if !s.Each {
		copy(bounds, Groups(s.Reply))
	}
	for i, part := range s.Parts {
		if part.Low != nil && part.High != nil {
			bounds[i].Low, bounds[i].High = *part.Low, *part.High
		}
	}
	return bounds
}

func state(group api.Group, longEnough bool) api.State {
	switch {
	case group.Status != api.Answer:
		return api.StateUnknown
	case group.Verdict == "":
		return api.StateAnswered
	case group.Verdict == api.No:
		return api.StateNo
	case longEnough:
		return api.StateHolds
	default:
		return api.StatePending
	}
}

func (e *entry) holds(r *result, group string) bool {
	if r == nil {
		return false
	}
	run, yes := r.Runs[group]
	return yes && e.lasted(run) >= milliseconds(e.question.ForMs)
}

// lasted is how long a run is sure to have been yes. Its latest reply may speak of an instant as old as the question allows.
func (e *entry) lasted(run time.Duration) time.Duration {
	return max(0, run-milliseconds(e.question.MaxAgeMs))
}

// alarmsOn gives a new, sorted list of the groups that have held, in this round or before, and not said no since.
func (e *entry) alarmsOn(r *result) []string {
	if r == nil {
		return nil
	}
	return union(r.Uncleared, slices.DeleteFunc(slices.Collect(maps.Keys(r.Runs)), func(group string) bool { return !e.holds(r, group) }))
}

func (e *entry) countHolds(r *result) {
	for group := range r.Runs {
		if e.holds(r, group) && !e.holds(e.counted, group) && (!e.latches() || !has(r.Uncleared, group)) {
			e.timesHeld[group]++
		}
	}
	e.counted = r
}
