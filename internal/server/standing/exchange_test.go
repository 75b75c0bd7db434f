package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

func (r *room) never(state api.State) func() {
	return func() {
		r.t.Helper()
		for server, b := range r.schedulers {
			for _, s := range b.Statuses(r.clock(server)) {
				if s.Parts[0].State == state {
					r.t.Fatalf("at %v server %d has %+v", time.Duration(r.now), server, s)
				}
			}
		}
	}
}

func TestAResultThatWasDelayedIsNeverTakenForANewOne(t *testing.T) {
	for _, everyMs := range []int{100, 5000} {
		r := newRoom(t, 30)
		for i := range r.questions {
			r.questions[i].EveryMs, r.questions[i].DeadlineMs, r.questions[i].ForMs = everyMs, 60_000, 500
		}
		r.reply = no
		r.run(7 * time.Second)
		r.cut = func(from, to int) bool { return from == 1 || to == 1 }
		r.run(200 * time.Millisecond)
		r.unready[1] = true
		r.run(time.Second)
		r.reply = yes
		r.run(12*time.Second, func() { r.want(api.StateUnknown, 1) })
		r.cut, r.unready = nil, nil
		r.run(2*time.Second, r.never(api.StateNo), func() { r.want(api.StateHolds, 2, 3) })
		r.want(api.StateHolds, 1)
	}
}

func TestResultsArePassedRoundACutLink(t *testing.T) {
	for _, both := range []bool{true, false} {
		r := newRoom(t, 30)
		r.run(8 * time.Second)
		r.cut = func(from, to int) bool { return from == 1 && to == 3 || both && from == 3 && to == 1 }
		r.run(20*time.Second, func() { r.want(api.StateHolds, 1, 2, 3) })
		r.reply = no
		r.run(time.Second + 3*postEvery)
		r.want(api.StateNo, 1, 2, 3)
	}
}

func TestOnlyALongLossOfQuorumEndsARun(t *testing.T) {
	for lost, want := range map[time.Duration]api.State{time.Second: api.StateHolds, 3 * time.Second: api.StatePending} {
		r := newRoom(t, 10)
		for i := range r.questions {
			r.questions[i].DeadlineMs = 60_000
		}
		r.run(8 * time.Second)
		r.unready = map[int]bool{1: true, 2: true, 3: true}
		r.run(lost)
		r.want(api.StateUnknown, 1, 2, 3)
		r.unready = nil
		r.run(time.Second)
		r.want(want, 1, 2, 3)
	}
}

func TestResultThatCouldNotBeHeldIsShownOnceOthersAgreeOnIt(t *testing.T) {
	const now = clock.Time(time.Minute)
	b := NewScheduler(1, 1)
	b.Use(listing(0, []api.Standing{{Name: "q"}}))
	b.Tick(now.Add(-TickEvery), Condition{Ready: true, Others: []int{2, 3, 4}})
	b.briefed = true
	tell := func(o Outcome) {
		told := Result{Question: b.list, Outcome: o, Bare: o.Reply == nil, Newest: o.Agreed}
		b.Receive(now, o.Server, &Update{Serial: 1, YourStart: b.start, YourClock: int64(now), YourSent: int64(now), Results: []Result{told}})
	}
	tell(Outcome{Server: 2, Reply: yes})
	tell(Outcome{Server: 3, Reply: no})
	tell(Outcome{Server: 3, Agreed: true})
	if s, _ := b.Status(now, "q"); s.Reply != no {
		t.Errorf("it shows %+v", s)
	}
}

func TestReturningServerCatchesUpInPortionsBeforeItAsks(t *testing.T) {
	r := newRoom(t, 60)
	for i := range r.questions {
		r.questions[i].EveryMs = 5000
	}
	r.run(12 * time.Second)
	paused := r.schedulers[3]
	r.schedulers[1].portion, r.schedulers[2].portion = 1, 1
	delete(r.schedulers, 3)
	r.run(10 * time.Second)
	r.schedulers[3] = paused
	r.cut = func(from, to int) bool {
		for _, post := range r.delayed[[2]int{from, to}] {
			if to == 3 && len(post.Results) > 10 {
				t.Fatalf("one post has %d results", len(post.Results))
			}
		}
		return false
	}
	r.run(6*time.Second, r.never(api.StatePending), func() { r.want(api.StateHolds, 1, 2) })
	r.want(api.StateHolds, 3)
}

func TestServerWhoseClockStoodGivesANewOneNoOldResultAsNew(t *testing.T) {
	for _, restarted := range [][]int{{3}, {2, 3}} {
		r := newRoom(t, 10)
		r.run(8 * time.Second)
		stood := r.schedulers[1]
		delete(r.schedulers, 1)
		r.reply = no
		r.run(10 * time.Second)
		for _, server := range restarted {
			r.start(server)
		}
		r.schedulers[1], r.lost[1] = stood, 10*time.Second
		r.cut = func(from, to int) bool { return len(restarted) == 1 && (from == 2 || to == 2) }
		r.run(settleFor, func() { r.want(api.StateUnknown, 3) })
		r.run(3 * time.Second)
		r.want(api.StateNo, 1, 3)
	}
}

func TestRestartedServerCarriesTheWordOfAWitnessRoundACutLink(t *testing.T) {
	r := newRoom(t, 10)
	r.run(time.Second)
	r.cut = func(from, to int) bool { return from != 3 && to != 3 }
	r.run(8 * time.Second)
	r.start(3)
	r.run(5*time.Second, func() { r.want(api.StateHolds, 1, 2) })
	r.want(api.StateHolds, 3)
}

func TestWokenServerTrailsAPeersClockForAsLongAsItShowsOldResults(t *testing.T) {
	r := newRoom(t, 10)
	r.reply = no
	woken := r.schedulers[1]
	trails := func() bool { return woken.Trails(r.clock(1), r.clock(1), 2, r.clock(2)) }
	r.run(5*time.Second, func() {
		if trails() {
			t.Fatal("it trails with no pause")
		}
	})
	r.reply, r.unready[1], r.schedulers[1] = yes, true, NewScheduler(1, 1) // This one only stands in, so that the posts are kept.
	r.cut = func(from, to int) bool { return from == 1 || to == 1 }
	r.run(7 * time.Second)
	r.schedulers[1], r.lost[1] = woken, 7*time.Second
	r.want(api.StateNo, 1)
	for _, post := range r.delayed[[2]int{2, 1}] {
		if !trails() {
			break
		}
		woken.Receive(r.clock(1), 2, post)
	}
	r.cut, r.unready = nil, nil
	delete(r.delayed, [2]int{1, 2})
	delete(r.delayed, [2]int{1, 3})
	delete(r.delayed, [2]int{2, 1})
	for range postEvery / TickEvery {
		if trails() {
			r.run(TickEvery)
		}
	}
	if trails() {
		t.Error("it still trails")
	}
	r.never(api.StateNo)()
}

func TestWokenServerTrailsStrangersForAsLongAsItShowsOldResults(t *testing.T) {
	r := newRoom(t, 10)
	r.reply = no
	r.run(8 * time.Second)
	woken := r.schedulers[1]
	delete(r.schedulers, 1)
	r.reply = yes
	r.run(10 * time.Second)
	r.start(3)
	r.schedulers[1], r.lost[1], r.lost[3] = woken, 10*time.Second, 3*time.Hour
	r.cut = func(from, to int) bool { return from == 2 || to == 2 }
	trails := func() bool { return woken.Trails(r.clock(1), r.clock(1), 3, r.clock(3)) }
	check := func() {
		if !trails() {
			r.never(api.StateNo)()
		}
	}
	delete(r.schedulers, 2)
	check()
	if r.run(4*time.Second, check); trails() {
		t.Error("it still trails")
	}
}
