package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/standing"
)

// NoSuchQuestion is the error for a name that no standing question has.
func NoSuchQuestion(name string) error {
	return rpc.Fail(http.StatusNotFound, "not_found", "there is no standing question named %.70q", name)
}

func (a *Admin) putQuestion(ctx context.Context, call *rpc.Call) (any, error) {
	wanted := api.Standing{Name: call.Name, Request: api.Request{DeadlineMs: 1000}, EveryMs: 1000}
	if err := rpc.DecodeJSON(call.Body, &wanted); err != nil {
		return nil, err
	}
	if len(wanted.Labels) == 0 { // The log cannot tell an empty map from none.
		wanted.Labels = nil
	}
	if wanted.Name != call.Name {
		return nil, rpc.Mistake("bad_question", "the body names %.70q, and the path %.70q", wanted.Name, call.Name)
	}
	judged := a.asJudged(wanted)
	if err := a.checkStanding(&judged); err != nil {
		return nil, err
	}
	return a.changeQuestion(ctx, call, &wanted, func(state *registry.State) (*registry.Change, error) {
		if err := claimQuestion(operatorOf(call, state), state, &wanted); err != nil {
			return nil, err
		}
		if had, found := state.Question(wanted.Name); found && had.Equal(wanted) {
			return nil, nil
		}
		if err := needLevel2(state, "clear_margin, severity, labels and each need"); err != nil && hasAlarmFields(&wanted) {
			return nil, err
		}
		if err := needLevel2(state, "a standing question with max_age_ms needs"); err != nil && wanted.MaxAgeMs != 0 {
			return nil, err
		}
		if err := needLevel2(state, "a standing spread needs"); err != nil && query.HasSpread(wanted.Query) {
			return nil, err
		}
		change := &registry.Change{PutQuestions: []api.Standing{wanted}}
		if err := state.CheckQuestions(change); err != nil {
			return nil, rpc.Mistake("bad_question", "%v", err)
		}
		// The inventory may have changed since the question was checked.
		_, err := a.host.Catalog().For(state.Site).Check(&judged.Request)
		return change, err
	})
}

// asJudged lets a question be edited while it skips all its sensors, by taking them to be in service.
func (a *Admin) asJudged(wanted api.Standing) api.Standing {
	if _, stored := a.Registry.State().Question(wanted.Name); stored && wanted.SkipOutOfService {
		_, err := a.host.Check(wanted.Request)
		bad, _ := errors.AsType[*api.Error](err)
		wanted.SkipOutOfService = bad == nil || bad.Code != query.CodeNoMatch
	}
	return wanted
}

// maxEachSensors bounds the work of a round, which lists every sensor up to three times if all are silent. That takes about a core for 250,000.
const maxEachSensors = 150_000

// maxGroupNameBytes keeps one result, which has each name up to four times, from holding up the posts of the other alarms.
const maxGroupNameBytes = mebibyte

func eachSensors(question *query.Question, q *api.Standing) int {
	if !q.Each {
		return 0
	}
	return question.Sets[0].Size()
}

func groupNameBytes(question *query.Question, _ *api.Standing) (bytes int) {
	for _, set := range question.Sets {
		bytes += len(set.Value)
	}
	return bytes
}

// outgrows passes an edit that is no larger than the stored question, which may have grown or be older than the limit.
func (a *Admin) outgrows(most int, size func(*query.Question, *api.Standing) int, question *query.Question, wanted *api.Standing) bool {
	if had, found := a.Registry.State().Question(wanted.Name); found && size(question, wanted) > most {
		if stored, err := a.host.Check(had.Request); err == nil {
			most = max(most, size(stored, had))
		}
	}
	return size(question, wanted) > most
}

func (a *Admin) checkStanding(wanted *api.Standing) error {
	question, err := a.host.Check(wanted.Request)
	bad, _ := errors.AsType[*api.Error](err)
	switch {
	case wanted.Each && bad != nil && bad.Code == query.CodeBadAccuracy: // It more likely lacks its limit.
		_, notADecision := query.Passing(wanted.Query, 0)
		return rpc.Mistake(bad.Code, "%v", cmp.Or(notADecision, err))
	case err != nil:
		return err
	case wanted.ForMs != 0 && question.Decision == nil:
		return rpc.Mistake("bad_question", "for_ms needs a decision, such as max(temperature) > 110")
	case wanted.Explain || wanted.Timed || wanted.SpentMs != 0 || wanted.SampledAfter != "" && wanted.SampledAfter != "now":
		return rpc.Mistake("bad_question", "explain, timed, spent_ms and a reply's id in sampled_after are for a single query")
	case len(question.Sets) > standing.MaxGroups:
		return rpc.Mistake("bad_question", "a standing question may have %d groups, and this has %d; divide it into several with a matcher, such as {region=\"north\"}", standing.MaxGroups, len(question.Sets))
	case a.outgrows(maxEachSensors, eachSensors, question, wanted):
		return rpc.Mistake("bad_question", "a question with each may have %d sensors, and this has %d; narrow it with a matcher, such as {region=\"north\"}", maxEachSensors, question.Sets[0].Size())
	case a.outgrows(maxGroupNameBytes, groupNameBytes, question, wanted):
		return rpc.Mistake("bad_question", "the names of a standing question's groups may take %d MiB, and these take %.2f; group by shorter labels, or divide it into several with a matcher",
			maxGroupNameBytes/mebibyte, float64(groupNameBytes(question, wanted))/mebibyte)
	case question.Size.Work > a.host.Catalog().StoredWork():
		return rpc.Mistake("bad_question", "finding this question's sensors takes about %v, which each change of the inventory would wait for; the most is %v, so list the names, or use a label",
			question.Size.Work.Round(time.Millisecond), a.host.Catalog().StoredWork())
	}
	return cmp.Or(CheckStandingLists(question, &wanted.Request), a.checkAlarms(question, wanted))
}

func (a *Admin) removeQuestion(ctx context.Context, call *rpc.Call) (any, error) {
	var found bool
	changed, err := a.changeQuestion(ctx, call, nil, func(state *registry.State) (*registry.Change, error) {
		if _, found = state.Question(call.Name); !found {
			return nil, nil
		}
		return &registry.Change{RemoveQuestion: call.Name}, checkOwnsQuestion(operatorOf(call, state), state, call.Name)
	})
	if err != nil || found {
		return changed, err
	}
	return nil, changed.nothingToRemove(NoSuchQuestion(call.Name))
}
