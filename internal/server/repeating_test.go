package server

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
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
	s.awaitMetric(other, `bracket_question_holds{group="2",question="busy",unknown="true"} NaN`)
	for n := range s.configs {
		s.stops[n]()
	}
	for n := range s.configs {
		s.start(n)
	}
	s.awaitReady(1)
	s.awaitMetric(1, `bracket_question_high{group="2",question="busy"} 10`)
}

func TestTheLogKeepsAnAlarmThroughTheRestartOfEveryServer(t *testing.T) {
	s := newSite(t, 3, false)
	stopField := s.startField()
	s.do(1, "PUT /v1/questions/busy", `{"query": "sum(load) > 2", "every_ms": 100}`, nil)
	series, on := regexp.MustCompile(`bracket_question_transitions\{question="busy"\} (\S+)`), 0.0
	count := func(n int) (count float64) {
		if found := series.FindStringSubmatch(s.metrics(n)); found != nil {
			count = testtool.MustGet(strconv.ParseFloat(found[1], 64))
		}
		return count
	}
	saved := func(n int) string {
		c := s.configs[n]
		text, _ := os.ReadFile(c.holdsPath())
		return string(text)
	}
	s.awaitMetric(1, `bracket_question_holds{question="busy"} 1`)
	stopField()
	testtool.Eventually(t, "the hold is logged", func() bool {
		on = count(1)
		return on > 0 && count(2) == on && count(3) == on && saved(1) == "null"
	})
	for n, c := range s.configs {
		s.stops[n]()
		_ = os.Remove(c.holdsPath()) // It may have had nothing to save.
	}
	for n := range s.configs {
		s.start(n)
	}
	s.awaitReady(1)
	testtool.Eventually(t, "it is still on", func() bool { return count(1) == on })
	s.do(1, "DELETE /v1/questions/busy", "", nil)
	testtool.Eventually(t, "the removal ends it", func() bool { return count(1) == on+1 })
}

// keepsItsRun fails unless a run that began before a change goes on after it, at one server.
func (s *site) keepsItsRun(n int, change func()) {
	s.t.Helper()
	s.startField()
	s.do(n, "PUT /v1/questions/busy", `{"query": "sum(load) > 2", "every_ms": 500, "deadline_ms": 2000, "for_ms": 1000}`, nil)
	s.awaitMetric(n, `bracket_question_holds{question="busy"} 1`)
	change()
	var status api.StandingStatus
	rounds := map[string]bool{}
	testtool.Eventually(s.t, "three rounds are shown", func() bool {
		status = api.StandingStatus{}
		// One of two servers rightly withholds this whenever the other is starved for a moment. The run must outlast that too.
		if s.callServer(s.admin, n, "GET /v1/questions/busy", "", &status) == nil && status.Reply != nil {
			rounds[status.Reply.ID] = true
		}
		return len(rounds) == 3
	})
	if part := status.Parts[0]; part.State != api.StateHolds || part.TimesHeld != 1 {
		s.t.Errorf("the run began again: %+v", part)
	}
}

func TestARunOutlivesTheRemovalOfTheOnlyOtherServer(t *testing.T) {
	for stays, leaves := range map[int]int{1: 2, 2: 1} { // The field uses only one of them.
		s := newSite(t, 2, false)
		s.keepsItsRun(stays, func() {
			s.do(stays, fmt.Sprint("DELETE /v1/servers/", leaves), "", nil)
			s.stops[leaves]()
		})
	}
}

func TestARunOutlivesTheArrivalOfASecondServer(t *testing.T) {
	s, free := newSite(t, 1, false), freeAddresses(t, 3)
	s.keepsItsRun(1, func() {
		peers := map[int]string{1: s.configs[1].Peers[1], 2: free[2]}
		s.configs[2] = Config{ID: 2, HTTP: free[0], Field: free[1], Peers: peers, Data: filepath.Join(s.dir, "server-2")}
		s.do(1, "PUT /v1/servers/2", `{"address":"`+free[2]+`"}`, nil)
		s.start(2)
		s.admin = s.connect("")
		s.awaitReady(2)
		s.awaitReady(1) // Its majority now needs a beat from the newcomer.
	})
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
