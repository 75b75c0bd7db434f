package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

func TestRestartedServerCutsARunAtANoThatItHearsOfLater(t *testing.T) {
	const yesAt = clock.Time(time.Minute)
	for before, want := range map[time.Duration]time.Duration{time.Second: time.Second - ignoredStop - TickEvery, 0: 0} {
		b, e, noAt := NewScheduler(1, 1), newEntry(api.Standing{}), yesAt.Add(-before)
		b.take(e, &result{Outcome{Server: 2, Reply: yes, Runs: map[string]time.Duration{"": time.Hour}}, yesAt, yesAt}, 2)
		b.take(e, &result{Outcome{Server: 3, Reply: no}, noAt, noAt}, 3)
		if got := e.latest.Runs[""]; got != want {
			t.Errorf("a no %v before leaves a run of %v", before, got)
		}
	}
}

func TestRunDoesNotCountFromAnAssumedNo(t *testing.T) {
	const at = clock.Time(time.Minute)
	b := NewScheduler(1, 1)
	held := b.recall(&entry{latest: &result{Outcome{Server: 2, Reply: yes, Runs: map[string]time.Duration{"": time.Hour}}, at, at}}, b.blank(at))
	next := &result{Outcome{Server: 1, Reply: yes}, at.Add(time.Second), at.Add(time.Second)}
	if next.countOn(&entry{latest: held}, true, 0); next.Runs[""] != 0 {
		t.Errorf("the first yes has a run of %v", next.Runs[""])
	}
}

func TestAssumedNoIsLaterThanAnyThatEarlierMembersAgreedOn(t *testing.T) {
	const began = clock.Time(time.Minute)
	b, moved := NewScheduler(1, 1), began.Add(2*time.Second)
	b.Use(listing(0, []api.Standing{{Name: "q"}}))
	for now := began; !b.briefed; now = now.Add(TickEvery) {
		at := int64(now)
		post := Update{Serial: 1, Sent: at, Heard: at, YourStart: b.start, YourClock: at, YourSent: at, Hears: []int{1}, Servers: []int{1, 2}}
		if now < moved {
			post.Servers = []int{1, 2, 3}
		}
		b.Receive(now, 2, &post)
		b.Tick(now, Condition{Ready: true, Others: []int{2}})
	}
	if assumed := b.entries[0].latest; assumed.asked < moved {
		t.Errorf("the no is assumed %v before the earlier members' last chance to agree", moved.Sub(assumed.asked))
	}
}

// Servers 3 to 5 may have agreed on a no while there were five. Servers 1 and 2 are a majority of the three that are left.
func TestNoVoteOutlastsAChangeOfMembers(t *testing.T) {
	const now = clock.Time(time.Minute)
	before, after := []int{1, 2, 3, 4, 5}, []int{1, 2, 3}
	for name, c := range map[string]struct {
		briefed, shown bool
		// Server 2 votes again under these members, if there are any.
		votesAmong []int
	}{
		"its own vote":          {votesAmong: after},
		"a vote that it had":    {briefed: true},
		"a vote that came late": {briefed: true, votesAmong: before},
		"two new votes":         {briefed: true, votesAmong: after, shown: true},
	} {
		b := NewScheduler(1, 1)
		b.Use(listing(0, []api.Standing{{Name: "q"}}))
		vote := func(among []int) {
			told := Result{Question: b.list, Outcome: Outcome{Server: 2, Reply: yes, Holders: []int{2}}}
			b.Receive(now, 2, &Update{Serial: 1, YourStart: b.start, YourClock: int64(now), YourSent: int64(now), Servers: among, Results: []Result{told}})
		}
		b.Tick(now, Condition{Ready: true, Others: before[1:]})
		b.briefedBy = before[1:]
		b.Tick(now, Condition{Ready: true, Others: before[1:]})
		vote(before)
		if b.Tick(now, Condition{Ready: true, Others: after[1:]}); c.briefed {
			b.briefedBy = []int{3}
		}
		if b.Tick(now, Condition{Ready: true, Others: after[1:]}); c.votesAmong != nil {
			vote(c.votesAmong)
		}
		if shown := b.entries[0].shown != nil; shown != c.shown {
			t.Errorf("%s: the yes is shown: %t", name, shown)
		}
	}
}
