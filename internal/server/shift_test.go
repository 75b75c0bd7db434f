package server

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// awaitPart returns the part of that name, once it is in that state on one server.
func (s *site) awaitPart(n int, question, name string, state api.State) (part api.Part) {
	s.t.Helper()
	testtool.Eventually(s.t, fmt.Sprintf("%s %s is %s on server %d", question, name, state, n), func() bool {
		var status api.StandingStatus
		_ = s.callServer(s.admin, n, "GET /v1/questions/"+question, "", &status) // It may not be ready yet.
		for _, part = range status.Parts {
			if part.Name() == name && part.State == state && (state != api.StateHolds || part.Hold != 0) {
				return true
			}
		}
		return false
	})
	return part
}

func TestAMarginAndAnAcknowledgementOutlastTheServersButNotTheHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, true)
	stop := s.startFieldWith(9)
	s.do(1, "PUT /v1/questions/plain", `{"query": "max(load) > 8", "every_ms": 200}`, nil)
	s.do(1, "PUT /v1/questions/feeders", `{"query": "sum(load) by (feeder) > 8", "every_ms": 200, "clear_margin": 2}`, nil)
	s.do(1, "PUT /v1/questions/meters", `{"query": "count(load > 8) > 0", "every_ms": 200, "clear_margin": 2, "each": true}`, nil)
	alarms, holds := map[string]string{"feeders": "2", "meters": "c"}, map[string]uint64{}
	for question, name := range alarms {
		holds[question] = s.awaitPart(s.status(1).Leader, question, name, api.StateHolds).Hold
		s.do(s.follower(), "POST /v1/questions/"+question+"/acknowledge", fmt.Sprintf(`{"holds": [%d]}`, holds[question]), nil)
	}
	stop()
	s.stopAll()
	for n := range s.configs {
		s.start(n)
	}
	for n := range s.configs {
		s.awaitReady(n)
	}
	stop = s.startFieldWith(6.01)
	for n := range s.configs {
		s.awaitPart(n, "plain", "", api.StateNo)
		for question, name := range alarms {
			if part := s.awaitPart(n, question, name, api.StateHolds); part.Hold != holds[question] || part.Acknowledged == nil {
				t.Errorf("server %d has %+v in place of the acknowledged hold %d", n, part, holds[question])
			}
		}
	}
	stop()
	stop = s.startFieldWith(6)
	s.awaitPart(1, "feeders", "2", api.StateNo)
	testtool.Eventually(t, "the sensor's alarm ends", func() bool {
		var status api.StandingStatus
		s.do(1, "GET /v1/questions/meters", "", &status)
		return len(status.Parts) == 1 && status.Parts[0].State == api.StateNo
	})
	stop()
	s.startFieldWith(9)
	for question, name := range alarms {
		if part := s.awaitPart(s.status(1).Leader, question, name, api.StateHolds); part.Acknowledged != nil {
			t.Errorf("a new hold has the last one's acknowledgement: %+v", part)
		}
		err := s.callServer(s.admin, 1, "POST /v1/questions/"+question+"/acknowledge", fmt.Sprintf(`{"holds": [%d]}`, holds[question]), nil)
		if err == nil || !strings.Contains(err.Error(), "the hold that you saw") {
			t.Errorf("acknowledging the last hold of %s: %v", question, err)
		}
	}
	var trail string
	if s.do(1, "GET /v1/audit", "", &trail); strings.Count(trail, `"field":"acknowledged"`) != 2 || !strings.Contains(trail, fmt.Sprint("c hold ", holds["meters"])) {
		t.Errorf("the trail is %s", trail)
	}
}

func TestANoInsideAMarginOutlastsARestartOfOneServerButNotOfAll(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, true)
	stop := s.startFieldWith(1)
	s.do(1, "PUT /v1/questions/peak", `{"query": "max(load) > 8", "every_ms": 200, "clear_margin": 2}`, nil)
	s.do(1, "PUT /v1/questions/near", `{"query": "max(load) > 6", "every_ms": 200}`, nil)
	s.do(1, "PUT /v1/questions/meters", `{"query": "count(load > 8) > 0", "every_ms": 200, "clear_margin": 2, "each": true}`, nil)
	everywhere := func(question, name string, state api.State) {
		for n := range s.configs {
			s.awaitPart(n, question, name, state)
		}
	}
	everywhere("peak", "", api.StateNo)
	everywhere("meters", "", api.StateNo)
	stop()
	stop = s.startFieldWith(7)
	everywhere("near", "", api.StateHolds)
	for n := range s.configs {
		s.stops[n]()
		s.start(n)
		s.awaitReady(n)
		everywhere("peak", "", api.StateNo)
		everywhere("meters", "", api.StateNo)
	}
	s.stopAll()
	for n := range s.configs {
		s.start(n)
	}
	everywhere("meters", "c", api.StateUnknown)
	everywhere("meters", "", api.StateNo)
	everywhere("peak", "", api.StateUnknown)
	stop()
	s.startFieldWith(1)
	everywhere("peak", "", api.StateNo)
}

func TestAMistakenAlarmIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	for fields, want := range map[string]string{
		`"query": "sum(load) > 8", "clear_margin": -1`:                      "not be negative",
		`"query": "sum(load) > 8", "clear_margin": 9`:                       "cannot reach",
		`"query": "count(load > 8)", "each": true`:                          "each needs a decision",
		`"query": "count(load > 8) > 0", "clear_margin": 2`:                 "unless the question has each",
		`"query": "count(load > 8) > 0", "clear_margin": 9, "each": true`:   "could never end",
		`"query": "max(load) > 8", "each": true`:                            "whether any sensor",
		`"query": "sum(load)", "accuracy": 1, "severity": "info"`:           "need a decision",
		`"query": "sum(load) > 8", "severity": "warnign"`:                   "critical, warning or info",
		`"query": "sum(load) > 8", "labels": {"question": "other"}`:         "another name",
		`"query": "sum(load) > 8", "labels": {"__name__": "up"}`:            "starting with a letter",
		`"query": "sum(load) > 8", "labels": {"desk": "north\nup{a=\"\"}"}`: "on one line",
	} {
		if err := s.callServer(s.admin, 1, "PUT /v1/questions/q", "{"+fields+"}", nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", fields, err)
		}
	}
	if err := s.callServer(s.admin, 1, "POST /v1/questions/q/acknowledge", "", nil); err == nil || !strings.Contains(err.Error(), "no standing question") {
		t.Errorf("acknowledging what was never added: %v", err)
	}
}

func TestAPageNamesItsSensorAndHasItsQuestionsLabels(t *testing.T) {
	t.Parallel()
	type alert struct{ Labels, Annotations map[string]string }
	var pages sync.Map
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var notice struct{ Alerts []alert }
		_ = json.NewDecoder(r.Body).Decode(&notice) // A page that cannot be read is missed below.
		for _, a := range notice.Alerts {
			pages.Store(a.Labels["sensor"], a)
		}
	}))
	t.Cleanup(hook.Close)
	s, alertmanager := newSite(t, 1, true), freeAddresses(t, 1)[0]
	s.startProgram("prometheus-alertmanager", fmt.Sprintf(alertmanagerConfig, hook.URL),
		"--storage.path", t.TempDir(), "--web.listen-address", alertmanager, "--cluster.listen-address", "")
	prometheus := s.startPrometheus(alertmanager, scrapeJob{})
	s.startField()
	const desk = `n"or\th {{ $value }} <b>`
	s.do(1, "PUT /v1/questions/busy", fmt.Sprintf(`{"query": "count(load > 1.5) > 0", "each": true, "severity": "warning", "labels": {"desk": %q}}`, desk), nil)
	for _, sensor := range []string{"b", "c"} {
		var page any
		testtool.Eventually(t, sensor+" pages", func() (paged bool) { page, paged = pages.Load(sensor); return paged })
		want := map[string]string{"alertname": "BracketQuestionHolds", "question": "busy", "service": "bracket/busy", "sensor": sensor, "severity": "warning", "desk": desk}
		if got := page.(alert); !maps.Equal(got.Labels, want) || !strings.Contains(got.Annotations["interval"], " to ") {
			t.Errorf("the page is %v", got)
		}
	}
	s.do(1, "POST /v1/questions/busy/acknowledge", `{"sensor": "c"}`, nil)
	const onlyC = `bracket_question_acknowledged{part="c"} == 1 and on () bracket_question_acknowledged{part="b"} == 0 and on () count(ALERTS{question="busy"}) == 2`
	testtool.Eventually(t, "Prometheus has "+onlyC, func() bool { return hasSeries(prometheus, onlyC) })
}

func TestWhatEachEditDoesToAnAcknowledgedAlarm(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, true)
	s.startFieldWith(9)
	put := func(query, severity string) {
		s.do(1, "PUT /v1/questions/q", fmt.Sprintf(`{"query": %q, "every_ms": 200, "clear_margin": 2, "severity": %q}`, query, severity), nil)
	}
	put("max(load) > 8", "info")
	for _, edit := range []struct {
		query, severity string
		keeps           bool
	}{
		{"max(load) > 7", "info", true}, {"max(load) > 7", "", false}, {"max(load) > 7", "warning", true},
		{"sum(load) > 7", "warning", false}, {`sum(load{feeder="2"}) > 7`, "warning", false},
	} {
		seen := fmt.Sprintf(`{"holds": [%d]}`, s.awaitPart(s.status(1).Leader, "q", "", api.StateHolds).Hold)
		s.do(1, "POST /v1/questions/q/acknowledge", seen, nil)
		put(edit.query, edit.severity)
		for n := range s.configs {
			var status api.StandingStatus
			if s.do(n, "GET /v1/questions/q", "", &status); status.Parts[0].Hold == 0 || (status.Acknowledged != nil) != edit.keeps {
				t.Errorf("after %+v, server %d has %+v", edit, n, status.Parts)
			}
		}
		if err := s.callServer(s.admin, 1, "POST /v1/questions/q/acknowledge", seen, nil); (err == nil) != edit.keeps {
			t.Errorf("after %+v, acknowledging what was seen before it: %v", edit, err)
		}
	}
	s.do(1, "DELETE /v1/questions/q", "", nil)
	put("max(load) > 9.5", "")
	for n := range s.configs {
		if part := s.awaitPart(n, "q", "", api.StateNo); part.Hold != 0 {
			t.Errorf("server %d has the removed question's hold: %+v", n, part)
		}
	}
}
