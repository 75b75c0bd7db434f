package standing

import (
	"cmp"
	"maps"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// A decision is narrowed only until its verdict is certain. That tells neither which sensors pass, nor whether a margin is clear.
// So a round of such a question asks side queries at the same time, and weighs all the replies together.

// maxMarginQueries bounds a round whose groups have their own limits. The limits then take turns.
const maxMarginQueries = 8

// Side is a query that goes with a round. The caller sets its Reply, unless it gets none.
type Side struct {
	Request api.Request
	Reply   *api.Reply
}

// Limits is what a decision's groups are compared with in one version of the inventory.
type Limits struct {
	InventoryVersion uint64
	ByGroup          map[string]query.Comparison
}

// LimitsOf takes a decision.
func LimitsOf(q *query.Question) Limits {
	limits := Limits{q.InventoryVersion, make(map[string]query.Comparison, len(q.Sets))}
	for i, set := range q.Sets {
		limits.ByGroup[set.Value] = *q.In(i).Decision
	}
	return limits
}

// weighing is a round's part in that.
type weighing struct {
	// on has the alarms that were on when it began, and before the latest result's parts by name. turn counts the rounds.
	on     []string
	before map[string]api.Verdict
	turn   int
	// doubted is the other alarms that were not known to be off.
	doubted Names
	limits  Limits
	// inside has the comparison of each side query of a question without each.
	inside []query.Comparison
	// These are for its Outcome.
	cleared  []string
	findings []Finding
	beyond   Names
	// sideAgeMs is the greatest age of the side queries' instants, and sideWallMs the latest that one was answered.
	sideAgeMs, sideWallMs int64
}

// latches reports whether an alarm may outlast a no. Only Outcome.Cleared then ends one.
func (e *entry) latches() bool { return e.question.Each || e.question.ClearMargin > 0 }

func (b *Scheduler) beginWeighing(e *entry) *weighing {
	if !e.latches() {
		return nil
	}
	e.rounds++
	w := &weighing{on: union(e.alarmsOn(e.latest), b.book.On(e.question.Name)), before: map[string]api.Verdict{}, turn: e.rounds}
	if e.latest != nil {
		for _, part := range e.parts(e.latest) {
			w.before[part.Value] = part.Verdict
		}
		if e.question.ClearMargin > 0 {
			w.doubted = e.latest.Off.or(only(w.on)).not()
		}
	}
	return w
}

// watched gives the alarms whose margins matter: those that are on, and those in doubt that had a part.
func (w *weighing) watched() []string {
	return union(w.on, slices.DeleteFunc(slices.Collect(maps.Keys(w.before)), func(name string) bool { return !w.doubted.has(name) }))
}

// NeedsLimits reports whether Sides must be given any.
func (r *Round) NeedsLimits() bool {
	return r.weighing != nil && !r.Question.Each && len(r.watched()) > 0
}

// Sides gives the queries to ask along with the question. A margin is asked about only for an alarm that has ceased to say yes.
func (r *Round) Sides(limits Limits) (sides []Side) {
	if r.weighing == nil {
		return nil
	}
	waning := slices.DeleteFunc(r.watched(), func(name string) bool { return r.before[name] == api.Yes })
	if r.Question.Each {
		return r.sensorSides(len(waning) > 0 || r.doubted.AllBut || len(r.doubted.Listed) > 0)
	}
	r.limits = limits
	for _, group := range waning {
		if limit, known := limits.ByGroup[group]; known && r.before[group] == api.No {
			r.inside = append(r.inside, limit.Inside(r.Question.ClearMargin))
		}
	}
	slices.SortFunc(r.inside, func(a, b query.Comparison) int { return cmp.Compare(a.Limit, b.Limit) })
	if r.inside = slices.Compact(r.inside); len(r.inside) > maxMarginQueries {
		first := r.turn * maxMarginQueries % len(r.inside)
		r.inside = slices.Concat(r.inside[first:], r.inside[:first])[:maxMarginQueries]
	}
	for _, inside := range r.inside {
		sides = append(sides, r.side("margin", query.Redecided(r.Question.Query, &inside)))
	}
	return sides
}

// side is recorded under a name that no question can have.
func (r *Round) side(purpose, text string) Side {
	request := r.Question.Request
	request.Query, request.Client, request.List, request.Show = text, r.Question.Name+"/"+purpose, false, nil
	return Side{Request: request}
}

// Weigh takes all the replies, before Scheduler.Finish.
func (r *Round) Weigh(reply *api.Reply, sides []Side) {
	for _, side := range sides {
		if side.Reply != nil {
			r.sideAgeMs, r.sideWallMs = max(r.sideAgeMs, side.Reply.InstantAgeMs), max(r.sideWallMs, answeredAtMs(side.Reply))
		}
	}
	switch {
	case r.weighing == nil || reply == nil || reply.Unbounded():
	case r.Question.Each:
		r.weighSensors(reply, sides)
	case reply.InventoryVersion == r.limits.InventoryVersion:
		r.weighGroups(reply, sides)
	}
}

func (r *Round) weighGroups(reply *api.Reply, sides []Side) {
	noes := map[query.Comparison]map[string]bool{}
	for i, side := range sides {
		if side.Reply != nil && side.Reply.InventoryVersion == reply.InventoryVersion {
			noes[r.inside[i]] = map[string]bool{}
			for _, g := range Groups(side.Reply) {
				noes[r.inside[i]][g.Value] = g.Verdict == api.No
			}
		}
	}
	for _, g := range Groups(reply) {
		if limit, known := r.limits.ByGroup[g.Value]; known && g.Verdict == api.No && (has(r.on, g.Value) || r.doubted.has(g.Value)) {
			inside := limit.Inside(r.Question.ClearMargin)
			if noes[inside][g.Value] || inside.Decide(interval.Interval{Lo: g.Low, Hi: g.High}) == api.No {
				r.cleared = append(r.cleared, g.Value)
			}
		}
	}
	slices.Sort(r.cleared)
}

func (r *Round) saysYes(reply *api.Reply) bool {
	return says(reply, api.Yes) || r.weighing != nil && slices.ContainsFunc(r.findings, func(f Finding) bool { return f.Verdict == string(api.Yes) })
}

func has(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}

// ends reports whether a part of a result ends its alarm.
func (e *entry) ends(r *result, part api.Group) bool {
	return part.Verdict == api.No && (!e.latches() || has(r.Cleared, part.Value) || r.hasEnded(part.Value))
}

// hasEnded is for a server that missed the one round that cleared a margin.
func (r *result) hasEnded(name string) bool {
	_, counted := findHold(r.On, name)
	return r.Agreed && r.Off.has(name) && !counted
}
