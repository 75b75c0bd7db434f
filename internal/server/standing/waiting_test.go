package standing

import (
	"maps"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

func TestTimeThatTheFirstYesTookIsNoPartOfTheWait(t *testing.T) {
	for _, wait := range []time.Duration{0, 3 * time.Second} {
		questions := []api.Standing{{Name: "q", Request: api.Request{DeadlineMs: 5000}, EveryMs: 100, ForMs: int(wait.Milliseconds())}}
		b, firstEnds := NewScheduler(1, 1), clock.Time(5*time.Second)
		b.Use(listing(0, questions))
		var rounds []Round
		for now := clock.Time(0); now < 2*firstEnds; now = now.Add(TickEvery) {
			for rounds = append(rounds, b.Tick(now, Condition{Ready: true}).Rounds...); len(rounds) > 0 && now >= firstEnds; rounds = rounds[1:] {
				b.Finish(now, rounds[0], yes, func() {}, nil)
			}
			part, waited := b.Statuses(now)[0].Parts[0], now.Sub(firstEnds)
			if holds := part.State == api.StateHolds; holds && waited < wait || !holds && waited >= wait+wait/10 || part.YesMs < 0 {
				t.Fatalf("%v into a wait of %v, the alarm is %+v", waited, wait, part)
			}
		}
	}
}

func TestRunBeginsNoEarlierThanASlowNoEnded(t *testing.T) {
	slow := &result{Outcome{Server: 1, Reply: no, Window: 4 * time.Second}, 0, 0}
	at := clock.Time(5 * time.Second)
	unaware := &result{Outcome{Server: 2, Reply: yes, Runs: map[string]time.Duration{"": time.Hour}}, at, at}
	if run := unaware.cutTo(slow, 0, slow.Window).Runs[""]; run != time.Second {
		t.Errorf("a second after a no, the run is %v", run)
	}
}

func TestQuickYesDuringASlowNoPassesOnTheEndOfThatNo(t *testing.T) {
	const deadline = 4 * time.Second
	held := &result{Outcome{Server: 1, Reply: no, Window: deadline}, 0, 0}
	for _, at := range []clock.Time{1, clock.Time(deadline + time.Second)} {
		unaware := &result{Outcome{Server: 2, Asked: int64(at), Reply: yes, Runs: map[string]time.Duration{"": time.Hour}}, at, at}
		held = unaware.cutTo(held, 0, deadline)
	}
	if run := held.Runs[""]; run != time.Second {
		t.Errorf("a second after a no, the run is %v", run)
	}
}

func TestGroupThatLosesItsSensorsStaysOnlyIfItsAlarmWasOn(t *testing.T) {
	for firstYes, want := range map[time.Duration]map[string]api.State{
		3 * time.Second: {"b": api.StateNo},
		8 * time.Second: {"a": api.StateUnknown, "b": api.StateNo},
	} {
		r := newRoom(t, 1)
		say := func(d time.Duration, group string, like *api.Reply) {
			r.reply = &api.Reply{Groups: []api.Group{{Value: group, Status: like.Status, Verdict: like.Verdict}}}
			r.run(d)
		}
		say(firstYes, "a", yes)
		say(2*time.Second, "a", unsure)
		say(2*time.Second, "a", yes)
		r.want(api.StatePending, 1, 2, 3)
		say(2*time.Second, "b", no)
		got := map[string]api.State{}
		for _, part := range r.schedulers[1].Statuses(r.clock(1))[0].Parts {
			got[part.Group] += part.State
		}
		if !maps.Equal(got, want) {
			t.Errorf("after a yes of %v, the groups are %+v", firstYes, got)
		}
	}
}

func TestEveryServerGivesTheAgeOfAReply(t *testing.T) {
	r := newRoom(t, 1)
	r.questions[0].EveryMs = 60_000
	for r.run(2 * time.Second); r.now < clock.Time(3*time.Second) || len(r.rounds) == 0; {
		r.run(TickEvery)
	}
	r.run(50 * time.Second)
	for server, b := range r.schedulers {
		if age := b.Statuses(r.clock(server))[0].AgeMs; age < 50_000 || age > 50_200 {
			t.Errorf("after 50 s, server %d gives %d ms", server, age)
		}
	}
}

// Server 2 has missed a no. It has stood still since its own yes, too briefly for a witness to tell, and so understates that one's age.
func TestUnseenStopDoesNotLengthenARun(t *testing.T) {
	r := newRoom(t, 1)
	r.questions[0].EveryMs, r.reply = 60_000, no
	r.run(3 * time.Second)
	e, link := r.schedulers[1].entries[0], [2]int{2, 1}
	r.cut = func(from, to int) bool { return [2]int{from, to} == link }
	for len(r.delayed[link]) == 0 {
		r.run(TickEvery)
	}
	post, asked := r.delayed[link][0], r.clock(1).Add(-TickEvery-ignoredStop)
	post.Results = []Result{{Question: e.digest, Outcome: Outcome{Server: 2, Reply: yes, Runs: map[string]time.Duration{"": time.Hour}}}}
	truth := asked.Sub(e.latest.asked)
	r.schedulers[1].Receive(r.clock(1), 2, post)
	if run := e.latest.Runs[""]; run > truth || run < truth-postEvery {
		t.Errorf("%v after a no, the run is %v", truth, run)
	}
}
