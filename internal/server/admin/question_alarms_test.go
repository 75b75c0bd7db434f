package admin

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/testkit/testtool"
)

type checkingHost struct {
	*stubHost
	catalog *query.Catalog
}

func (h checkingHost) Check(request api.Request) (*query.Question, error) {
	return h.catalog.Check(&request)
}

func TestWhatAnOlderServerWouldDropWaitsForLevel2(t *testing.T) {
	a, host := newAdmin(t)
	a.host = checkingHost{host, query.NewSiteCatalog(a.Registry.State().Site, 1, nil)}
	before := a.Registry.State().Revision
	for operation, bodies := range map[string][]string{
		PutQuestion: {
			`{"query": "sum(load) > 5", "clear_margin": 0.5}`, `{"query": "sum(load) > 5", "severity": "info"}`,
			`{"query": "sum(load) > 5", "labels": {"desk": "north"}}`, `{"query": "count(load > 5) > 0", "each": true}`, `{"query": "spread(load) > 5"}`,
		},
		Acknowledge: {""},
	} {
		for _, body := range bodies {
			err := a.Peers.Perform(t.Context(), &rpc.Call{Operation: operation, Name: "q", Body: []byte(body)}).Into(nil)
			if err == nil || a.Registry.State().Revision != before {
				t.Fatalf("%s was taken", body)
			}
			wantText(t, err.Error(), "level raise 2")
		}
	}
}

func withSensors(t *testing.T, n int) *Admin {
	t.Helper()
	sensors := make([]inventory.Sensor, n)
	for i := range sensors {
		sensors[i] = inventory.Defaults
		sensors[i].ID, sensors[i].Station, sensors[i].Quantity = fmt.Sprint("s", i), fmt.Sprint("st", i/500), "load"
	}
	a, host := newAdmin(t)
	a.host = checkingHost{host, query.NewSiteCatalog(inventory.SiteOf(testtool.MustGet(inventory.New(sensors, nil))).Split(50_000), 1, nil)}
	return a
}

func TestAlarmForEachOfTooManySensorsIsRefused(t *testing.T) {
	a := withSensors(t, maxEachSensors+1)
	check := func(text string, each bool) error {
		return a.checkStanding(&api.Standing{Name: "q", Request: api.Request{Query: text, DeadlineMs: 1000}, EveryMs: 1000, Each: each})
	}
	wantText(t, fmt.Sprint(check("count(load > 5) > 0", true)), "may have 150000 sensors")
	testtool.Must(t, check("count(load > 5) > 0", false))
	testtool.Must(t, check(`count(load{id!="s7"} > 5) > 0`, true))
}

func TestStoredAlarmForEachOfTooManySensorsTakesAnEditThatAddsNone(t *testing.T) {
	a := withSensors(t, maxEachSensors+2)
	question := func(name, text string, each bool) api.Standing {
		return api.Standing{Name: name, Request: api.Request{Query: text, DeadlineMs: 1000}, EveryMs: 1000, Each: each}
	}
	const all, most = "count(load > 5) > 0", `count(load{id!="s7"} > 5) > 0`
	stored := []api.Standing{question("all", all, true), question("most", most, true), question("whole", all, false)}
	a.Registry.Apply(testtool.MustGet((&registry.Change{Base: a.Registry.State().Revision, PutQuestions: stored}).Encode()))
	for _, taken := range []api.Standing{stored[0], question("all", "count(load > 6) > 0", true), question("all", most, true)} {
		testtool.Must(t, a.checkStanding(&taken))
	}
	for _, name := range []string{"most", "whole", "new"} {
		wantText(t, fmt.Sprint(a.checkStanding(new(question(name, all, true)))), "may have 150000 sensors")
	}
}

// numberTwice has a server raise a hold, and its voter put back a lesser number, which the asker then shows.
func numberTwice(t *testing.T, questions []api.Standing) (asker *standing.Scheduler, shown api.StandingStatus) {
	t.Helper()
	pair := map[int]*standing.Scheduler{1: standing.NewScheduler(1, 1), 2: standing.NewScheduler(2, 2)}
	for now := clock.Time(0); now < clock.Time(time.Minute); now = now.Add(standing.TickEvery) {
		for server := 1; server <= 2; server++ {
			s, other := pair[server], 3-server
			s.Use(func() (clock.Time, standing.Listing) { return now, standing.Listing{Revision: 1, Questions: questions} })
			work := s.Tick(now, standing.Condition{Ready: true, Sure: true, Others: []int{other}})
			for _, round := range work.Rounds {
				s.Finish(now, round, &api.Reply{Status: api.Answer, Verdict: api.Yes, InstantMs: 100_000}, func() {}, nil)
			}
			post := work.Posts[other]
			if post == nil {
				continue
			}
			isVote := len(post.Results) > 0 && post.Results[0].Server == other && len(post.Results[0].Raised) > 0
			if isVote {
				post.Results[0].Raised = []standing.Hold{{Number: post.Results[0].Raised[0].Number - 2}}
			}
			if pair[other].Receive(now, server, post); isVote {
				return pair[other], pair[other].Statuses(now)[0]
			}
		}
	}
	t.Fatal("it never held")
	return nil, shown
}

func TestAcknowledgementOfEitherNumberGivesAHoldTheGreater(t *testing.T) {
	for beyond, refusal := range map[uint64]string{0: "", 2: "", 4: "nothing was acknowledged"} {
		a, host := newAdmin(t)
		raiseToTwo(a)
		a.host = checkingHost{host, query.NewSiteCatalog(a.Registry.State().Site, 1, nil)}
		expect(t, a, PutQuestion, "q", "", `{"query": "sum(load) > 5"}`, "")
		scheduler, shown := numberTwice(t, a.Registry.State().Questions)
		a.Scheduler = func() *standing.Scheduler { return scheduler }
		a.StandingStatus = func(string) (api.StandingStatus, bool) { return shown, true }
		lesser := shown.Parts[0].Hold
		expect(t, a, Acknowledge, "q", "", fmt.Sprintf(`{"holds": [%d]}`, lesser+beyond), refusal)
		state := a.Registry.State()
		if count := state.Alarms.Transitions("q", ""); refusal == "" && (count != lesser+2 || state.Acknowledged("q", "", count) == nil) {
			t.Errorf("after an acknowledgement of %d, the log has the hold %d and %+v", lesser+beyond, count, state.Acknowledgements)
		}
	}
}

func TestQuestionWithVeryLongNamesOfGroupsIsRefusedUnlessItIsStored(t *testing.T) {
	a, host := newAdmin(t)
	file := "id,quantity,min,max,one,two\n"
	for i := range standing.MaxGroups {
		file += fmt.Sprintf("s%d,load,0,9,x%0999d,y%0999d\n", i, i, i)
	}
	mustPerform(t, a, ApplyInventory, "retire=2", file)
	a.host = checkingHost{host, query.NewSiteCatalog(a.Registry.State().Site, 1, nil)}
	check := func(text string) error {
		return a.checkStanding(&api.Standing{Name: "alarm", Request: api.Request{Query: text, DeadlineMs: 1000}, EveryMs: 1000})
	}
	testtool.Must(t, check("max(load) by (one) > 5"))
	wantText(t, fmt.Sprint(check("max(load) by (one, two) > 5")), "may take 1 MiB")
	store(a, api.Standing{Request: api.Request{Query: "max(load) by (one, two) > 5"}})
	testtool.Must(t, check("max(load) by (one, two) > 6"))
}
