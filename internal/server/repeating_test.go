package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/testtool"
)

func (s *site) metrics(n int) (page string) {
	s.t.Helper()
	s.do(n, "GET /metrics", "", &page)
	return page
}

func (s *site) awaitMetric(n int, line string) {
	s.t.Helper()
	testtool.Eventually(s.t, fmt.Sprint("server ", n, " shows ", line), func() bool { return strings.Contains(s.metrics(n), line+"\n") })
}

func TestAStandingQuestionOutlivesTheServerThatAsksIt(t *testing.T) {
	s := newSite(t, 3, false)
	stopField := s.startField()
	s.do(1, "PUT /v1/questions/busy", `{"query": "sum(load) by (feeder) > 2", "every_ms": 100, "for_ms": 500}`, nil)
	for n := range s.configs {
		s.awaitMetric(n, `bracket_question_holds{group="2",question="busy"} 1`)
	}
	var before, after api.StandingStatus
	s.do(1, "GET /v1/questions/busy", "", &before)
	s.stops[before.Server]()
	other := before.Server%3 + 1
	testtool.Eventually(t, "another server asks it", func() bool {
		s.do(other, "GET /v1/questions/busy", "", &after)
		return after.Reply != nil && after.Server != before.Server
	})
	if after.Parts[0].State != api.StateHolds || after.Parts[0].YesMs <= before.Parts[0].YesMs || after.Reply.InventoryVersion != 1 {
		t.Errorf("it went from %+v to %+v", before, after)
	}

	stopField()
	s.awaitMetric(other, `bracket_question_answered{group="2",question="busy"} 0`)
	s.awaitMetric(other, `bracket_question_holds{group="2",question="busy"} NaN`)
	for n := range s.configs {
		s.stops[n]()
	}
	for n := range s.configs {
		s.start(n)
	}
	s.awaitReady(1)
	s.awaitMetric(1, `bracket_question_high{group="2",question="busy"} 10`)
}

func TestAScrapeAsksNothing(t *testing.T) {
	s := newSite(t, 1, false)
	s.startField()
	s.do(1, "PUT /v1/questions/total", `{"query": "sum(load)", "accuracy": 0, "every_ms": 60000}`, nil)
	s.awaitMetric(1, `bracket_question_answered{question="total"} 1`)
	replies := map[string]bool{}
	for range 20 {
		var status api.StandingStatus
		s.metrics(1)
		s.do(1, "GET /v1/questions/total", "", &status)
		replies[status.Reply.ID] = true
		time.Sleep(20 * time.Millisecond)
	}
	if len(replies) > 2 { // Its next turn may come at any time in the first minute.
		t.Errorf("20 scrapes saw %d replies", len(replies))
	}
}
