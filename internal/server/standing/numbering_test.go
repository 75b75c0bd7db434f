package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

func groupsSaying(instantMs, ageMs int64, a, b api.Verdict) *api.Reply {
	groups := []api.Group{{Value: "a", Status: api.Answer, Verdict: a}, {Value: "b", Status: api.Answer, Verdict: b}}
	return &api.Reply{Status: api.Answer, InstantMs: instantMs, InstantAgeMs: ageMs, Groups: groups}
}

func TestHoldsOfTwoRoundsNeverShareANumber(t *testing.T) {
	for _, laterAgeMs := range []int64{0, 3000} {
		r := newRoom(t, 1)
		r.questions[0].ForMs = 0
		r.reply = groupsSaying(100_000, 0, api.Yes, api.No)
		r.run(3 * time.Second)
		r.reply = groupsSaying(100_000, laterAgeMs, api.Yes, api.Yes)
		r.run(3 * time.Second)
		for server, b := range r.schedulers {
			parts := b.Statuses(r.clock(server))[0].Parts
			if parts[0].Hold == 0 || parts[1].Hold <= parts[0].Hold || parts[1].RaisedAtMs < 100_000+laterAgeMs {
				t.Errorf("server %d has %+v", server, parts)
			}
		}
	}
}

// Its run of yes began after the hold did, and nobody tells it of the count.
func TestAReturningServerTakesTheNumberOfAHoldThatItMissed(t *testing.T) {
	r := newRoom(t, 6)
	for i := range r.questions {
		r.questions[i].ForMs = 0
	}
	r.reply = no
	r.run(3 * time.Second)
	away := r.schedulers[3]
	delete(r.schedulers, 3)
	for i, reply := range []*api.Reply{yes, unsure, yes} {
		r.reply = new(*reply)
		r.reply.InstantMs = int64(i+1) * 100_000
		r.run(3 * time.Second)
	}
	r.schedulers[3] = away
	r.run(5 * time.Second)
	for server, b := range r.schedulers {
		for _, s := range b.Statuses(r.clock(server)) {
			if s.Parts[0].RaisedAtMs != 100_000 {
				t.Errorf("server %d has %+v", server, s.Parts)
			}
		}
	}
}

func TestAVoterPutsBackTheNumberThatAnAskerLacks(t *testing.T) {
	s := newLoneServer(api.Standing{Request: api.Request{Query: "max(oil) > 95"}})
	hold := s.run(2*time.Second, func(api.Request) *api.Reply { return yes })[0].Hold
	later := Outcome{Server: 2, Reply: yes, Runs: map[string]time.Duration{"": 0}, Raised: []Hold{{Number: hold + 100}}}
	s.take(s.entries[0], &result{later, s.now, s.now}, 2)
	if status, _ := s.Status(s.now, "q"); status.Server != 2 || status.Parts[0].Hold != hold {
		t.Errorf("the hold %d became %+v", hold, status)
	}
}

func TestAServerThatMissedAClearedMarginEndsTheAlarmUnlessItsAskerHasItOn(t *testing.T) {
	for _, on := range []bool{false, true} {
		s := newLoneServer(api.Standing{Request: api.Request{Query: "max(oil) > 95"}, ClearMargin: 2})
		hold := s.run(2*time.Second, func(api.Request) *api.Reply { return yes })[0].Hold
		later := Outcome{Server: 2, Reply: no, Agreed: true, Off: allBut(nil)}
		if on {
			later.On = []Hold{{Number: hold}}
		}
		s.take(s.entries[0], &result{later, s.now, s.now}, 2)
		if status, _ := s.Status(s.now, "q"); (status.Parts[0].State == api.StateHolds) != on || (status.Parts[0].Hold == hold) != on {
			t.Errorf("on: %t; it has %+v", on, status.Parts)
		}
	}
}

func TestTwoWordsOnAnAlarmMergeToItsFirstHoldSinceAnyEnd(t *testing.T) {
	for _, c := range []struct{ asked, known, want Hold }{
		{Hold{Number: 21}, Hold{Number: 11, After: 10}, Hold{Number: 11, After: 10}},
		{Hold{Number: 21, After: 12}, Hold{Number: 11, After: 10}, Hold{Number: 21, After: 12}},
		{Hold{Number: 21}, Hold{Number: 12, After: 12}, Hold{Number: 21, After: 12}},
		{Hold{Number: 21}, Hold{Number: 31, After: 30}, Hold{Number: 31, After: 30}},
		{Hold{Number: 21}, Hold{Number: 32, After: 32}, Hold{Number: 33, After: 32}},
	} {
		if got := c.asked.or(c.known); got != c.want || c.known.or(c.asked) != c.want {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}

func TestAVoteForANumberOutlastsAnEditThatKeepsTheHold(t *testing.T) {
	r := newRoom(t, 1)
	r.questions[0].ForMs, r.reply = 0, no
	r.run(3 * time.Second)
	b := r.schedulers[1]
	raise := func(server int, number uint64) {
		r.now = r.now.Add(TickEvery)
		round := Outcome{Server: server, Reply: yes, Runs: map[string]time.Duration{"": 0}, Raised: []Hold{{Number: number}}}
		b.take(b.entries[0], &result{round, r.clock(1), r.clock(1)}, server)
	}
	raise(2, 101)
	r.questions = []api.Standing{r.questions[0]}
	r.questions[0].EveryMs++
	r.list(1)
	if raise(3, 103); b.entries[0].latest.Raised[0].Number != 101 {
		t.Errorf("it votes for %+v", b.entries[0].latest.Raised)
	}
}

// Server 2 has voted for another asker's round, so it puts that number back. Servers 4 and 5 may yet agree on the asker's own.
func TestAServerThatHearsOnlyAVoterKnowsTheAskersNumber(t *testing.T) {
	question := api.Standing{Name: "q", Request: api.Request{Query: "max(oil) > 95", DeadlineMs: 200}, EveryMs: 1000}
	join := func(server int) *Scheduler {
		b := NewScheduler(server, uint64(server))
		b.Use(listing(0, []api.Standing{question}))
		b.servers, b.briefed = []int{1, 2, 3, 4, 5}, true
		return b
	}
	raise := func(server int, at clock.Time, number uint64) *result {
		return &result{Outcome{Server: server, Reply: yes, Runs: map[string]time.Duration{"": 0}, Holders: []int{server}, Raised: []Hold{{Number: number}}}, at, at}
	}
	leader, voter := join(1), join(2)
	voter.take(voter.entries[0], raise(5, 1, 101), 5)
	voter.take(voter.entries[0], raise(3, 2, 103), 3)
	var posted Outcome
	testtool.MustGet(posted.UnmarshalMsg(testtool.MustGet(voter.entries[0].latest.MarshalMsg(nil))))
	leader.take(leader.entries[0], &result{posted, 2, 2}, 2)
	shown := leader.book.Find("q", "").Transitions
	if _, final := leader.RivalsOf("q", "", shown); shown != 101 || final.Transitions != 103 {
		t.Errorf("it shows the hold %d, which an acknowledgement would make %d", shown, final.Transitions)
	}
}

func TestAnAgedHoldHasTheNumberThatAnOlderReleaseGivesIt(t *testing.T) {
	for revision, wantMs := range []int64{100_000, 103_000} {
		r := newRoom(t, 1)
		r.questions[0].ForMs, r.reply = 0, no
		r.cut = func(from, to int) bool {
			for _, post := range r.delayed[[2]int{from, to}] {
				post.Revision = uint64(revision) // An older release gives none.
			}
			return false
		}
		r.run(3 * time.Second)
		r.reply = &api.Reply{Status: api.Answer, Verdict: api.Yes, InstantMs: 100_000, InstantAgeMs: 3000}
		r.run(3 * time.Second)
		if part := r.schedulers[1].Statuses(r.clock(1))[0].Parts[0]; part.RaisedAtMs != wantMs {
			t.Errorf("beside servers with the revision %d, it has %+v", revision, part)
		}
	}
}
