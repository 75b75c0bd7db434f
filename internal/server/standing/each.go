package standing

import (
	"iter"
	"maps"
	"math"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// A question with each has a part for every sensor that passes, may pass, or has its alarm on, up to MaxGroups of them.
// One more part, with no name, stands for all the others. It says yes if any of them passes, so none is lost for lack of room.

// parts gives what a result says of each alarm.
func (e *entry) parts(r *result) []api.Group {
	if !e.question.Each {
		return Groups(r.Reply)
	}
	if len(r.Findings) == 0 {
		return Groups(nil)
	}
	parts := make([]api.Group, len(r.Findings))
	for i, f := range r.Findings {
		parts[i] = api.Group{Value: f.Sensor, Status: api.Answer, Verdict: api.Verdict(f.Verdict), Low: f.Low, High: f.High, Sensors: f.Sensors}
		if parts[i].Verdict == api.Unknown {
			parts[i].Status = api.Refusal
		}
	}
	return parts
}

// sensorSides asks for exact counts, which probe only the sensors whose bands straddle a limit.
func (r *Round) sensorSides(waning bool) (sides []Side) {
	add := func(purpose string, margin float64) {
		if text, err := query.Passing(r.Question.Query, margin); err == nil { // It was checked when it was added.
			side := r.side(purpose, text)
			side.Request.List, side.Request.Accuracy = true, api.Accuracy{Given: true}
			sides = append(sides, side)
		}
	}
	if add("each", 0); waning && r.Question.ClearMargin > 0 {
		add("margin", r.Question.ClearMargin)
	}
	return sides
}

// verdictsOf gives a count's verdict on some sensors. One that it does not name fails, unless it was skipped or the lists are not whole.
func verdictsOf(count *api.Reply, sensors iter.Seq[string]) map[string]api.Verdict {
	unnamed, verdicts := api.Unknown, map[string]api.Verdict{}
	if listsAreWhole(count) {
		unnamed = api.No
	}
	for id := range sensors {
		verdicts[id] = unnamed
	}
	mark := func(ids []string, verdict api.Verdict) {
		for _, id := range ids {
			if _, wanted := verdicts[id]; wanted {
				verdicts[id] = verdict
			}
		}
	}
	mark(count.Skipped, api.Unknown)
	mark(count.Possible, api.Unknown)
	mark(count.Certain, api.Yes)
	return verdicts
}

func listsAreWhole(count *api.Reply) bool {
	return float64(len(count.Certain)+len(count.Possible)) >= count.High
}

// failing gives the sensors that certainly fail a count, or none if the rest are too many to have places.
func failing(count *api.Reply) Names {
	if !listsAreWhole(count) || len(count.Certain)+len(count.Possible) > MaxGroups {
		return Names{}
	}
	return allBut(union(slices.Concat(count.Certain, count.Possible, count.Skipped), []string{""}))
}

func (s Side) isBounded() bool { return s.Reply != nil && !s.Reply.Unbounded() }

// choose gives places to the alarms that are on, then to those that are waiting, then to the sensors furthest past the limit, and then to those in doubt.
func (r *Round) choose(count *api.Reply) map[string]bool {
	chosen := map[string]bool{}
	add := func(ids ...string) {
		for i := 0; i < len(ids) && len(chosen) < MaxGroups; i++ {
			chosen[ids[i]] = true
		}
	}
	for _, id := range r.on {
		chosen[id] = true
	}
	delete(chosen, "")
	before := verdictsOf(count, maps.Keys(r.before))
	for _, id := range slices.Sorted(maps.Keys(before)) {
		if r.before[id] == api.Yes && before[id] == api.Yes {
			add(id)
		}
	}
	for _, listed := range count.Listed[:min(len(count.Listed), len(count.Certain))] {
		add(listed.ID)
	}
	add(count.Certain...)
	if add(count.Possible...); !r.doubted.AllBut {
		add(slices.DeleteFunc(slices.Clone(r.doubted.Listed), func(id string) bool { return id == "" })...)
	}
	return chosen
}

// withPassing adds to a count the sensors that the decision saw pass, which may have been at another instant. Their values are not known.
func withPassing(count, decision *api.Reply) (_ *api.Reply, added []string) {
	certain := union(count.Certain, nil)
	if added = slices.DeleteFunc(union(decision.Certain, nil), func(id string) bool { return has(certain, id) }); len(added) == 0 {
		return count, nil
	}
	both := *count
	both.Certain = slices.Concat(count.Certain, added)
	both.Possible = slices.DeleteFunc(slices.Clone(count.Possible), func(id string) bool { return has(added, id) })
	both.High += float64(len(added) - len(count.Possible) + len(both.Possible))
	both.Listed = count.Listed[:min(len(count.Listed), len(count.Certain))]
	return &both, added
}

func (r *Round) weighSensors(decision *api.Reply, sides []Side) {
	if len(sides) == 0 || !sides[0].isBounded() {
		return
	}
	count, passed := withPassing(sides[0].Reply, decision)
	verdicts := verdictsOf(count, maps.Keys(r.choose(count)))
	beyond, values := verdicts, map[string]api.Listed{}
	if r.Question.ClearMargin > 0 {
		if beyond = nil; len(sides) > 1 && sides[1].isBounded() {
			if beyond = verdictsOf(sides[1].Reply, maps.Keys(verdicts)); r.doubted.AllBut {
				r.beyond = failing(sides[1].Reply)
			}
		}
	}
	for _, side := range slices.Backward(sides) {
		for i := 0; side.isBounded() && i < len(side.Reply.Listed); i++ {
			values[side.Reply.Listed[i].ID] = side.Reply.Listed[i]
		}
	}
	others := Finding{High: count.High, Sensors: max(0, count.Sensors-len(verdicts))}
	waiting := false
	for _, id := range slices.Sorted(maps.Keys(verdicts)) {
		f := Finding{Sensor: id, Verdict: string(verdicts[id]), Low: math.Inf(-1), High: math.Inf(1), Sensors: 1}
		if value, listed := values[id]; listed && !has(passed, id) {
			f.Low, f.High = value.Low, value.High
		}
		switch r.findings = append(r.findings, f); {
		case verdicts[id] == api.No && beyond[id] == api.No:
			r.cleared = append(r.cleared, id)
		case verdicts[id] == api.Yes:
			waiting = waiting || !has(r.on, id)
		}
	}
	others.weigh(count, verdicts)
	// A sensor that has just been given a place is the others' concern until its own alarm is on.
	if others.Verdict == string(api.No) && !waiting {
		r.cleared = slices.Insert(r.cleared, 0, "")
	}
	r.findings = append(r.findings, others)
}

// weigh counts the sensors that have no place.
func (f *Finding) weigh(count *api.Reply, placed map[string]api.Verdict) {
	f.Low = float64(len(count.Certain))
	for _, id := range slices.Concat(count.Certain, count.Possible) {
		switch placed[id] {
		case api.Yes:
			f.Low, f.High = f.Low-1, f.High-1
		case api.Unknown:
			f.High--
		}
	}
	f.Verdict = string(query.Comparison{Operator: query.Above}.Decide(interval.Interval{Lo: f.Low, Hi: f.High}))
}
