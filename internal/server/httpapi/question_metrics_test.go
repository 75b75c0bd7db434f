package httpapi

import (
	"bufio"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/testkit/testtool"
)

// A woken server's result looks recent by its own clock. Here no other server confirms that.
func TestAScrapeGivesNoVerdictUnlessTheServerHasKeptUp(t *testing.T) {
	h, _ := newHandler(t, nil)
	h.Registry.Apply(testtool.MustGet((&registry.Change{
		Base: h.Registry.State().Revision, PutQuestions: []api.Standing{{Name: "hot", Request: api.Request{Query: "max(load) > 8", DeadlineMs: 1000}, EveryMs: 60_000}},
	}).Encode()))
	// Its clock is run ahead, so that a slow test cannot make the result old.
	for now, end := clock.Now(), clock.Now().Add(time.Minute); now < end; now = now.Add(standing.TickEvery) {
		for _, round := range h.scheduler().Tick(now, standing.Condition{Ready: true, Sure: true, Newcomer: true}).Rounds {
			h.Standing.Finish(now, round, &api.Reply{Status: api.Answer, Verdict: api.No}, func() {}, nil)
		}
	}
	for keptUp, want := range map[bool]string{true: `bracket_question_yes{question="hot"} 0`, false: `bracket_question_yes{question="hot",unknown="true"} NaN`} {
		var page strings.Builder
		if err := h.scrapeQuestions(bufio.NewWriter(&page), keptUp); err != nil || !strings.Contains(page.String(), want) {
			t.Errorf("kept up: %t; it gives %s", keptUp, &page)
		}
	}
}
