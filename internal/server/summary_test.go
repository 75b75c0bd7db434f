package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/summary"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestASummaryClaimsOnlyWhatTheRecordsShow(t *testing.T) {
	s := newSite(t, 3, false)
	s.startField()
	put := func(query string) {
		s.do(1, "PUT /v1/questions/busy", fmt.Sprintf(`{"query": %q, "every_ms": 100, "deadline_ms": 20000}`, query), nil)
	}
	var sum httpapi.QuestionSummary
	began := time.Now()
	await := func(what string, holds func(one, two summary.Group) bool) {
		t.Helper()
		testtool.Eventually(t, what, func() bool {
			sum = httpapi.QuestionSummary{}
			err := s.callServer(s.admin, 1, fmt.Sprintf("GET /v1/questions/busy/summary?since=%dms", time.Since(began).Milliseconds()), "", &sum)
			return err == nil && len(sum.Groups) >= 2 && holds(sum.Groups[0], sum.Groups[1])
		})
	}
	within := func(b summary.Bounds, truth float64) bool {
		return b.Low != nil && b.High != nil && *b.Low <= truth && truth <= *b.High
	}
	put("sum(load) by (feeder) > 5")
	await("both feeders are bounded", func(one, two summary.Group) bool {
		if sum.Replies > 0 && one.Ever == api.Unknown { // A busy machine may refuse a round.
			began = time.Now()
		}
		return within(one.Max, 3) && within(two.Min, 3) && one.Ever == api.No && two.Change != nil && within(two.Change.Bounds, 0)
	})

	s.do(1, "POST /v1/inventory/set?new_value=true", `{"where": "{id=\"a\"}", "set": {"feeder": "3"}}`, nil)
	await("only the feeder that lost a sensor has no change", func(one, two summary.Group) bool {
		return one.ChangeRefused == summary.SensorsChanged && two.Change != nil
	})
	s.do(1, "PATCH /v1/inventory", "id,feeder\nb,2\nc,1\n", nil)
	await("a swap is seen, though it keeps the count", func(_, two summary.Group) bool { return two.ChangeRefused == summary.SensorsChanged })

	unbounded := func(g summary.Group) bool {
		return g.Max.Low != nil && g.Max.High == nil && g.Min.Low == nil && g.Ever == api.Unknown
	}
	s.stops[3]()
	await("a server is missed", func(one, _ summary.Group) bool { return unbounded(one) && slices.Equal(sum.MissingServers, []int{3}) })

	put("sum(load) by (feeder) > 1")
	await("the edited question's replies are apart", func(one, _ summary.Group) bool {
		return sum.Edited > 0 && one.Ever == api.Yes && one.Max.High == nil
	})

	for path, says := range map[string]string{
		"busy/summary": "needs since", "busy/summary?since=-1m": "needs since", "busy/summary?since=9999h": "at most 744h",
		"busy/summary?since=1m&until_ms=99999999999999": "not begun", "busy/summary?since=1m&until_ms=-9223372036854775808": "until_ms must",
		"idle/summary?since=1m": "no standing question",
	} {
		if err := s.callServer(s.admin, 1, "GET /v1/questions/"+path, "", nil); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: %v", path, err)
		}
	}
}

// Nothing but the period that is recorded with its one reply, from before the time, shows that none was due.
func TestASummaryKnowsThePeriodThatItsQuestionHad(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	s.do(1, "PUT /v1/questions/slow", `{"query": "sum(load) > 5", "every_ms": 60000, "deadline_ms": 100}`, nil)
	testtool.Eventually(t, "a reply", func() bool {
		var shown api.StandingStatus
		s.do(1, "GET /v1/questions/slow", "", &shown)
		return shown.Reply != nil
	})
	time.Sleep(3 * time.Second)
	var sum httpapi.QuestionSummary
	if s.do(1, "GET /v1/questions/slow/summary?since=2900ms", "", &sum); len(sum.Silences) > 0 {
		t.Errorf("got %+v", sum)
	}
}

func TestASummaryOfATimeThatHasNotEndedIsNotComplete(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	s.do(1, "PUT /v1/questions/slow", `{"query": "sum(load) > 5", "every_ms": 60000, "deadline_ms": 100}`, nil)
	var sum httpapi.QuestionSummary
	if s.do(1, fmt.Sprint("GET /v1/questions/slow/summary?since=2h&until_ms=", time.Now().Add(time.Hour).UnixMilli()), "", &sum); !sum.Awaited {
		t.Errorf("got %+v", sum)
	}
}

func TestASummaryThatEndsNowHasTheReplyThatWasJustShown(t *testing.T) {
	s := newSite(t, 1, false)
	s.startField()
	s.do(1, "PUT /v1/questions/busy", `{"query": "sum(load) by (feeder) > 5", "every_ms": 100, "deadline_ms": 20000}`, nil)
	for seen := map[int64]bool{}; len(seen) < 5; {
		var shown api.StandingStatus
		testtool.Eventually(t, "a new reply", func() bool {
			s.do(1, "GET /v1/questions/busy", "", &shown)
			return shown.Reply != nil && shown.Reply.InstantMs != 0 && !seen[shown.Reply.InstantMs]
		})
		seen[shown.Reply.InstantMs] = true
		var sum httpapi.QuestionSummary
		s.do(1, fmt.Sprint("GET /v1/questions/busy/summary?since=1ms&until_ms=", shown.Reply.InstantMs), "", &sum)
		if sum.Replies == 0 && !sum.Awaited && sum.StoppedAtMs == 0 && len(sum.MissingServers) == 0 {
			t.Fatalf("the summary neither has the reply nor misses it: %+v", sum)
		}
	}
}
