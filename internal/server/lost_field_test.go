package server

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

var settledByLimits = api.Request{Query: "sum(load) > 30", DeadlineMs: 300}

// firstFromEvidence passes over the refusals of a server that had no core to begin on the query. Those have no version, and say nothing of the field.
func (s *site) firstFromEvidence(request api.Request) (reply *api.Reply) {
	s.t.Helper()
	testtool.Eventually(s.t, "the engine begins on a query", func() bool {
		reply = s.ask(1, request)
		return reply.Version != 0 || reply.Reason != api.Overloaded && reply.Reason != api.NoQuorum
	})
	return reply
}

func TestLimitsSettleNothingBeforeTheSensorsAreHeard(t *testing.T) {
	s := newSite(t, 1, false)
	time.Sleep(1100 * time.Millisecond) // Until then a new generation gives no answer at all.
	if reply := s.firstFromEvidence(settledByLimits); reply.Status != api.Refusal {
		t.Errorf("with no field yet, got %+v", reply)
	}
	s.startField()
	if reply := s.firstFromEvidence(settledByLimits); reply.Verdict != api.No {
		t.Errorf("with every sensor heard, got %+v", reply)
	}
}

func TestLimitsGiveAnIntervalBeforeAnyStationConnects(t *testing.T) {
	s := newSite(t, 1, false)
	time.Sleep(1100 * time.Millisecond) // Until then a new generation gives no answer at all.
	if reply := s.ask(1, api.Request{Query: "sum(load)", Accuracy: api.Within(30), DeadlineMs: 1000}); reply.Status != api.Answer {
		t.Errorf("with no field yet, got %+v", reply)
	}
}

func TestLostFieldShowsAlthoughNobodyAsks(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	stop := s.startField()
	time.Sleep(7 * time.Second)
	if status := s.status(1); status.Field.StationsSynced != 2 || status.Servers[0].Stations != 2 {
		t.Fatalf("an idle field shows as %+v", status.Field)
	}
	stop()
	time.Sleep(10 * time.Second)
	var metrics string
	s.do(1, "GET /metrics", "", &metrics)
	if field := s.status(1).Field; field.Unreachable != 3 || field.StationsSynced != 0 || !strings.Contains(metrics, "bracket_sensors_unreachable 3") {
		t.Errorf("a lost field shows as %+v", field)
	}
	if reply := s.firstFromEvidence(settledByLimits); reply.Unreachable != 3 {
		t.Errorf("the first reply is %+v", reply)
	}
	s.startField()
	testtool.Eventually(t, "the field is back", func() bool { return s.status(1).Field.Unreachable == 0 })
}
