package standing

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
)

type result struct {
	Outcome
	asked clock.Time
}

func results(now clock.Time, entries []*entry) (recent []Result) {
	for _, e := range entries {
		if e.fresh(now) {
			recent = append(recent, Result{e.question, e.latest.Outcome, now.Sub(e.latest.asked)})
		}
	}
	return recent
}

// fresh allows for the wait until the next round begins, and for that round itself.
func (e *entry) fresh(now clock.Time) bool {
	q := &e.question
	return e.latest != nil && now.Sub(e.latest.asked) <= milliseconds(max(q.EveryMs, q.DeadlineMs)+q.DeadlineMs)+grace
}

// next ends a run of yes at any other verdict, and at a gap in the results.
func (e *entry) next(server int, asked clock.Time, reply *api.Reply, problem error) *result {
	r := &result{Outcome{Server: server, Reply: reply}, asked}
	if reply == nil {
		r.Problem = problem.Error()
		return r
	}
	for _, group := range Groups(reply) {
		if group.Verdict != api.Yes {
			continue
		}
		if r.Runs == nil {
			r.Runs = map[string]time.Duration{}
		}
		r.Runs[group.Value] = 0
		if e.fresh(asked) {
			if run, was := e.latest.Runs[group.Value]; was {
				r.Runs[group.Value] = run + asked.Sub(e.latest.asked)
			}
		}
	}
	return r
}

// Groups gives a reply's groups, or the whole of it as one with no name.
func Groups(r *api.Reply) []api.Group {
	if len(r.Groups) > 0 {
		return r.Groups
	}
	return []api.Group{{Status: r.Status, Verdict: r.Verdict, Low: r.Low, High: r.High, Sensors: r.Sensors}}
}

func (e *entry) status(now clock.Time) api.StandingStatus {
	s := api.StandingStatus{Standing: e.question, Parts: []api.Part{{State: api.StateUnknown}}, Problem: "no server has asked it lately"}
	r := e.latest
	if r == nil {
		return s
	}
	fresh := e.fresh(now)
	if fresh {
		s.Server, s.Reply, s.Problem = r.Server, r.Reply, r.Problem
	}
	if r.Reply == nil {
		return s
	}
	s.Parts = s.Parts[:0]
	for _, group := range Groups(r.Reply) {
		part := api.Part{Group: group.Value, State: api.StateUnknown}
		if fresh {
			part.State, part.YesMs = state(group, r.Runs[group.Value] >= milliseconds(e.question.ForMs)), r.Runs[group.Value].Milliseconds()
		}
		s.Parts = append(s.Parts, part)
	}
	return s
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
