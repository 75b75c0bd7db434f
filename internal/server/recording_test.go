package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestAnyServerLooksUpAnyReply(t *testing.T) {
	s := newSite(t, 3, false)
	s.startField()
	s.do(1, "PUT /v1/out-of-service/c", `{"reason": "meter swap"}`, nil)
	replies := map[int]*api.Reply{}
	for n := range s.configs {
		request := totalLoad
		request.Client = fmt.Sprint("desk-", n)
		replies[n] = s.ask(n, request)
	}
	lookUp := func(through, of int) error {
		var r record.Record
		err := s.callServer(s.admin, through, "GET /v1/replies/"+replies[of].ID, "", &r)
		if want := replies[of]; err == nil && (r.Low != want.Low || r.High != want.High || r.Query != totalLoad.Query || r.Accuracy != totalLoad.Accuracy ||
			r.Client != fmt.Sprint("desk-", of) || r.InventoryVersion != 2 || !slices.Equal(r.Blockers, []string{"c"})) {
			t.Errorf("%+v is recorded as %+v", want, r)
		}
		return err
	}
	for n := range s.configs {
		testtool.Must(t, lookUp(n, n%3+1))
	}

	s.stops[2]()
	var history httpapi.History
	s.do(1, "GET /v1/replies?question=load&status=refusal&client=desk-3", "", &history)
	if len(history.Replies) != 1 || history.Replies[0].ID != replies[3].ID || !slices.Equal(history.MissingServers, []int{2}) {
		t.Errorf("got %+v", history)
	}
	if err := lookUp(1, 2); err == nil || !strings.Contains(err.Error(), "until it returns") {
		t.Errorf("with its server away: %v", err)
	}
	s.start(2)
	s.awaitReady(2)
	testtool.Eventually(t, "its record is back", func() bool { return lookUp(1, 2) == nil })
}

func TestTheHistoryDoesNotClaimTheTimeOfARemovedServer(t *testing.T) {
	s := newSite(t, 3, false)
	s.startField()
	var last record.Record
	s.do(1, "GET /v1/replies/"+s.ask(3, totalLoad).ID, "", &last)
	s.stops[3]()
	testtool.Eventually(t, "server 3 is removed", func() bool { return s.callServer(s.admin, 1, "DELETE /v1/servers/3", "", nil) == nil })
	for _, n := range []int{1, 2} {
		var history httpapi.History
		testtool.Eventually(t, "it is no longer missed", func() bool {
			s.do(n, "GET /v1/replies", "", &history)
			return len(history.MissingServers) == 0
		})
		if history.KeptFromMs < last.AtMs {
			t.Errorf("server %d claims the records from %d on, but one of %d is gone", n, history.KeptFromMs, last.AtMs)
		}
	}
}

func TestVouchesAreChargedToTheQuestionThatNeedsThem(t *testing.T) {
	s := newSite(t, 3, false)
	s.startField()
	s.do(1, "PUT /v1/questions/tight", `{"query": "sum(load)", "accuracy": 0.5, "every_ms": 100}`, nil)
	s.do(1, "PUT /v1/questions/loose", `{"query": "max(load)", "accuracy": 10, "every_ms": 100}`, nil)
	var report httpapi.Costs
	of := func(name string) record.Cost {
		i := slices.IndexFunc(report.Questions, func(c record.Cost) bool { return c.Name == name })
		return append([]record.Cost{{}}, report.Questions...)[i+1]
	}
	testtool.Eventually(t, "the tight question has been charged", func() bool {
		s.do(2, "GET /v1/costs?since=1m", "", &report)
		// The query that waited for the field is charged too, and its server may be the first to write its record.
		first := of(totalLoad.Query)
		return of("tight").Shared > first.Probes+first.Shared+10 && of("loose").Replies > 10
	})
	if of("loose").Shared != 0 || report.Clients[0].Name != "(standing)" {
		t.Errorf("got %+v", report)
	}
}
