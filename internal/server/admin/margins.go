package admin

import (
	"strconv"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/rpc"
)

// checkAlarms refuses what only a decision can have, and a margin that is too wide.
func (a *Admin) checkAlarms(question *query.Question, wanted *api.Standing) error {
	if !wanted.Each && hasAlarmFields(wanted) && question.Decision == nil {
		return rpc.Mistake("bad_question", "clear_margin, severity and labels need a decision, such as max(temperature) > 110")
	}
	return checkMargin(question, wanted, func(text string) (*query.Question, error) {
		return a.host.Check(api.Request{Query: text, Accuracy: api.Accuracy{Given: true}, DeadlineMs: wanted.DeadlineMs, SkipOutOfService: wanted.SkipOutOfService})
	}).First()
}

// checkMargin finds the alarms that no reading within the sensors' limits could clear.
func checkMargin(question *query.Question, q *api.Standing, resolve func(text string) (*query.Question, error)) query.Flaws {
	flaws := query.Flaws{}
	if q.Each {
		text, err := query.Passing(q.Query, max(0, q.ClearMargin))
		if err != nil {
			return query.Flaws{"": rpc.Mistake("bad_question", "%v", err)}
		}
		near, err := resolve(text)
		if err != nil {
			return query.Flaws{"": err}
		}
		// Only their number is known, so a flaw is new if there are more of them.
		flaw := rpc.Mistake("bad_question", "some of these sensors cannot read %v inside the limit, so their alarms could never end; lower clear_margin", q.ClearMargin)
		for i := 0; q.ClearMargin > 0 && near.Resolved() && float64(i) < near.Limits[0].Lo-question.Limits[0].Lo; i++ {
			flaws[strconv.Itoa(i)] = flaw
		}
		return flaws
	}
	for set := 0; set < len(question.Sets) && q.ClearMargin > 0; set++ {
		if inside := question.In(set).Decision.Inside(q.ClearMargin); inside.Decide(question.Limits[set]) == api.Yes {
			advice := "lower clear_margin"
			if question.Aggregate == query.Count {
				advice = "a count's margin is in sensors, unless the question has each"
			}
			flaws[question.Sets[set].Value] = rpc.Mistake("bad_question", "an alarm would end only at %v, which these sensors cannot reach; %s", inside.Limit, advice)
		}
	}
	return flaws
}

// checkMarginKept refuses limits or numbers that would make a stored question's margin too wide.
func checkMarginKept(proposal *query.Proposal, q *api.Standing) error {
	if q.ClearMargin == 0 {
		return nil
	}
	return proposal.NewFlaw(q.Query, q.SkipOutOfService, func(question *query.Question, resolve func(string) (*query.Question, error)) query.Flaws {
		return checkMargin(question, q, resolve)
	})
}
