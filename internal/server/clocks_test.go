package server

import (
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// A caller can stand still with any one server, so one clock shows nothing.
func TestServerGivesASecondMachinesClockUnlessItIsAlone(t *testing.T) {
	for servers, want := range map[int]int{1: 1, 3: 2} {
		s, names := newSite(t, servers, false), map[string]bool{}
		for n := 1; n <= servers; n++ {
			var got api.Clocks
			if s.do(n, "GET /v1/clocks", "", &got); len(got.Clocks) != want || want > 1 && got.Clocks[0].Name == got.Clocks[1].Name {
				t.Fatalf("server %d of %d gives %+v", n, servers, got)
			}
			for _, c := range got.Clocks {
				names[c.Name] = true
			}
		}
		if len(names) != servers {
			t.Errorf("%d servers have the clocks %v", servers, names)
		}
	}
}

// A server cannot tell a field that has just gone silent from a long pause whose news is still on its way.
func TestLoneServerShowsNothingThatTheFieldHasNotSpanned(t *testing.T) {
	const no = `bracket_question_yes{question="hot"} 0` + "\n"
	clockAt := func(s *site, path string) string {
		var got api.Clocks
		s.do(1, "GET "+path, "", &got)
		return got.Clocks[0].Name
	}
	for reader, showsOld := range map[string]func(s *site, before string) bool{
		"question": func(s *site, _ string) bool {
			var status api.StandingStatus
			s.do(1, "GET /v1/questions/hot", "", &status)
			return status.Parts[0].State == api.StateNo
		},
		"scrape": func(s *site, _ string) bool { return strings.Contains(s.metrics(1), no) },
		"clock":  func(s *site, before string) bool { return clockAt(s, "/v1/clocks") == before },
	} {
		t.Run(reader, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, false)
			stopField := s.startField()
			s.do(1, "PUT /v1/questions/hot", `{"query": "max(load) > 8", "every_ms": 60000, "deadline_ms": 5000}`, nil)
			testtool.Eventually(t, "a sound field is answered", func() bool { return strings.Contains(s.metrics(1), no) })
			before := clockAt(s, "/v1/clocks")
			stopField()
			if showsOld(s, before) {
				t.Error("it gave what no witness had spanned")
			}
		})
	}
}
