package main

import (
	"fmt"
	"math/rand/v2"
)

// smallSet is the most sensors of which the recorder asks for details often.
const smallSet = 1000

// skipShare is the share of small queries that skip sensors that are out of service, in a run with marks.
const skipShare = 0.2

// A varier turns a share of a workload's queries into the richer kinds.
type varier struct {
	random                  *rand.Rand
	explainShare, richShare float64
	marks                   int
}

// vary may change e's request. earlier is the latest reply to the same text, if there is one.
func (v *varier) vary(e *exchange, earlier *exchange) {
	r, q := e.Request, e.question
	small := len(q.members) <= smallSet
	// An explanation of a large set takes megabytes, so it is rare and has a long deadline.
	r.Explain = v.random.Float64() < v.explainShare && (small || r.DeadlineMs >= 500 && v.random.IntN(len(q.members)) < smallSet/4)
	if v.marks > 0 && small && len(q.members) > v.marks && q.by == "" && v.random.Float64() < skipShare {
		r.SkipOutOfService = true
		return
	}
	if earlier == nil || q.by != "" || q.decision.operator != "" || v.random.Float64() >= v.richShare {
		return
	}
	seen := earlier.reply.span()
	switch kind := v.random.IntN(6); {
	case kind == 0:
		// A limit in or near the last interval is the hardest to decide.
		limit := seen.low + (3*v.random.Float64()-1)*seen.width()
		operator := []string{">", ">=", "<", "<="}[v.random.IntN(4)]
		r.Query, r.Accuracy = fmt.Sprintf("%s %s %.2f", r.Query, operator, limit), nil
	case kind == 1:
		r.Accuracy = []string{"2%", "5%", "20%"}[v.random.IntN(3)]
	case kind == 2 && small:
		r.Query += " by (station)"
	case kind == 2 && q.members[0].cells["region"] != "":
		r.Query += " by (region)"
	case kind == 3:
		r.List = q.aggregate != "sum" && q.aggregate != "avg"
	case kind == 4 && small && v.random.IntN(4) == 0:
		r.Explain, r.SampledAfter, r.DeadlineMs = true, "now", 3*q.members[0].period
		if earlier.reply.ID != "" && v.random.IntN(2) == 0 {
			r.SampledAfter, e.Since = earlier.reply.ID, earlier.Sent
		}
	case kind == 5 && small && v.random.IntN(10) == 0:
		r.Accuracy = 0.0
	}
}
