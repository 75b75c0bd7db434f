package tally

import (
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
)

// NewReply begins an answer that has no groups.
func (g Goal) NewReply() *api.Reply {
	q := g.Question
	return &api.Reply{Status: api.Answer, Unit: q.Unit, InventoryVersion: q.InventoryVersion, Skipped: q.SkippedIDs()}
}

// AddGroup puts the bounds of the question's next set in a reply. A set that is withheld is refused, with no verdict.
// Once the query is over, bounds that only rounding has made too wide are trimmed.
func (g Goal) AddGroup(reply *api.Reply, set int, bounds interval.Interval, over, withheld bool) {
	if g = g.In(set); over && !withheld {
		bounds = g.Question.Trim(bounds, g.Accuracy)
	}
	bounds = g.outward(bounds)
	q, span := g.Question, bounds
	if set > 0 {
		span = interval.Interval{Lo: reply.Low, Hi: reply.High}.Hull(bounds)
	}
	result := api.Group{Value: q.Sets[set].Value, Status: api.Answer, Low: bounds.Lo, High: bounds.Hi, Sensors: q.Sets[set].Size()}
	if withheld || !g.MetBy(bounds) {
		reply.Status, result.Status = api.Refusal, api.Refusal
	}
	if withheld && q.Decision != nil {
		result.Verdict = api.Unknown
	} else if q.Decision != nil {
		result.Verdict = q.Decision.Decide(bounds)
	}
	if q.Grouped {
		reply.Groups = append(reply.Groups, result)
	} else {
		reply.Verdict = result.Verdict
	}
	reply.Low, reply.High, reply.Sensors = span.Lo, span.Hi, reply.Sensors+result.Sensors
}

// outward allows for the rounding of each sensor's own factor, unless that would change the outcome.
func (g Goal) outward(bounds interval.Interval) interval.Interval {
	told, d := g.Question.Outward(bounds), g.Question.Decision
	if told != bounds && (g.MetBy(told) != g.MetBy(bounds) || d != nil && d.Decide(told) != d.Decide(bounds)) {
		return bounds
	}
	return told
}

// Defer makes a refusal no_quorum if its server is cut off. Its caller would take any other as final, while another server could answer.
func Defer(reply *api.Reply, cutOff bool) {
	if cutOff && reply != nil && reply.Status == api.Refusal {
		reply.Reason, reply.Blockers, reply.BlockedStations, reply.Reachable = api.NoQuorum, nil, nil, nil
		reply.Groups = slices.Clone(reply.Groups) // A fallback may share them.
		for i := range reply.Groups {
			reply.Groups[i].Reachable = nil
		}
	}
}

// Refuse gives a refusal its reason and its blockers.
func (g Goal) Refuse(reply *api.Reply, b *Blame) {
	if reply.Reason, reply.Blockers, reply.BlockedStations = api.TooSlow, b.Sensors, b.Stations; b.Unreachable {
		reply.Reason = api.Unreachable
	}
	for i := range b.reachable {
		if part := &b.reachable[i]; g.Question.Grouped {
			reply.Groups[part.set].Reachable = g.In(part.set).tell(part)
		} else {
			reply.Reachable = g.tell(part)
		}
	}
}

// BlameRange corrects the reason of a refusal with a blocker that is outside its limits, whatever else keeps that one wide.
func BlameRange(reply *api.Reply) {
	if reply.Reason == api.TooSlow && slices.ContainsFunc(reply.OutOfRange, func(id string) bool { return slices.Contains(reply.Blockers, id) }) {
		reply.Reason = api.Unreachable
	}
}

// Age adds the time for which a reply has been kept to the age of its samples. Whoever keeps one must do so as it passes it on.
func Age(reply *api.Reply, keptFor time.Duration) {
	if reply.SampleAgeMs > 0 {
		reply.SampleAgeMs += max(0, keptFor.Milliseconds())
	}
}

// CutShort makes a reply the refusal of a server that has had no time to finish. It is one even if its query has just been met.
func CutShort(reply *api.Reply) {
	if reply.Status, reply.Reason = api.Refusal, api.Overloaded; reply.Verdict != "" {
		reply.Verdict = api.Unknown
	}
}
