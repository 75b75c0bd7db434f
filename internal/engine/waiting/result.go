package waiting

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// Result is what a round has proved of one set of a query.
type Result struct {
	Total *tally.Total
	// Decimals is nil, or else the sum without rounding.
	Decimals *query.DecimalSum
	// Withheld says that it must be refused, because its verdict might rest on the limits of sensors that have yet to be tried.
	Withheld bool
}

// Meets reports whether the result for a set is an answer.
func (r Result) Meets(goal tally.Goal, a tally.Arithmetic, set int) bool {
	return !r.Withheld && goal.In(set).MetBy(goal.Bounds(a, set, r.Total, r.Decimals)) && !goal.ListIsLoose(r.Total, false)
}

// Reply is a query's reply as far as the results give it. This is the one place where they are rounded, and trimmed if the query is over.
func Reply(now clock.Time, goal tally.Goal, a tally.Arithmetic, over bool, resultOf func(set int) Result) *api.Reply {
	reply := goal.NewReply()
	for set := range goal.Question.Sets {
		r := resultOf(set)
		goal.AddGroup(reply, set, goal.Bounds(a, set, r.Total, r.Decimals), over, r.Withheld || goal.ListIsLoose(r.Total, over))
		goal.AddList(reply, r.Total)
		reply.SampleAgeMs = max(reply.SampleAgeMs, now.Sub(r.Total.SampledAt).Milliseconds())
	}
	return reply
}
