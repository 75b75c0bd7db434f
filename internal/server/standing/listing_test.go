package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing/alarms"
)

// Another server had the edit first, and its round arrives after a later one of the old edition.
func TestNoRoundFromBeforeAnEditEndsAHold(t *testing.T) {
	s := newLoneServer(api.Standing{Request: api.Request{Query: "max(oil) > 95"}})
	s.run(2*time.Second, func(api.Request) *api.Reply { return no })
	early := s.now
	hold := s.run(2*time.Second, func(api.Request) *api.Reply { return yes })[0].Hold
	edited := s.questions[0]
	edited.EveryMs++
	s.Use(listing(s.now, []api.Standing{edited}))
	s.take(s.entries[0], &result{Outcome{Server: 2, Reply: no, Agreed: true}, early, early}, 2)
	if count := s.book.Find("q", "").Transitions; count != hold || hold == 0 {
		t.Errorf("the hold %d became %d", hold, count)
	}
}

func TestNoEndIsForgottenUntilEveryServerHasBeenBackForAWhile(t *testing.T) {
	r := newRoom(t, 1)
	delete(r.schedulers, 3)
	b := r.schedulers[1]
	b.HearAlarms(-clock.Never, &alarms.Amendment{Counted: []alarms.Alarm{{Question: "gone", Transitions: 2}}})
	b.book.Serve(48 * time.Hour)
	r.run(time.Minute)
	r.start(3)
	for _, kept := range []bool{true, false} {
		if r.run(6 * time.Minute); (b.book.Find("gone", "").Transitions == 2) != kept {
			t.Errorf("at %v, kept is not %t", time.Duration(r.now), kept)
		}
	}
}

func TestOnlyAServerThatGoesOnLackingAnEditShowsNothing(t *testing.T) {
	r := newRoom(t, 1)
	r.questions[0].EveryMs = 60_000
	r.reply = no
	r.run(3 * time.Second)
	isNo := func() { r.want(api.StateNo, 3) }
	r.old = map[int][]api.Standing{3: r.questions}
	r.run(3*time.Second, isNo) // It lacks only a change of something else.
	r.questions = []api.Standing{r.questions[0]}
	r.questions[0].Query = "sum(load) > 7"
	r.run(lostAfter, isNo)
	r.run(time.Second)
	r.want(api.StateUnknown, 3)
	r.old = nil
	r.run(time.Second)
	r.want(api.StateNo, 1, 2, 3)
}

func TestAQuestionThatIsAddedAgainTakesNothingFromAServerThatMissedItsRemoval(t *testing.T) {
	r := newRoom(t, 0)
	r.run(3 * time.Second)
	r.questions = newRoom(t, 6).questions
	for i := range r.questions {
		r.questions[i].ForMs, r.questions[i].ClearMargin = 0, 20
	}
	r.run(3 * time.Second)
	r.reply = no
	r.run(3 * time.Second)
	r.want(api.StateHolds, 1, 2, 3)

	same := r.questions
	r.old, r.oldRevision = map[int][]api.Standing{3: same}, 1
	r.cut = func(from, to int) bool { return from+to == 4 }
	change := func(questions []api.Standing, revision uint64, servers ...int) {
		r.questions, r.revision = questions, revision
		for _, server := range servers {
			for _, q := range same {
				r.schedulers[server].HearAlarms(r.clock(server), &alarms.Amendment{Counted: r.schedulers[server].AlarmsAfter(q.Name, &q, nil, 0)})
			}
			r.list(server)
		}
	}
	change(nil, 2, 1, 2)
	change(same, 3, 1, 2)
	r.run(3 * time.Second)
	r.want(api.StateNo, 1, 2)
	r.want(api.StateUnknown, 3)

	r.old, r.cut = nil, nil
	change(nil, 2, 3)
	change(same, 3, 3)
	r.run(3 * time.Second)
	r.want(api.StateNo, 1, 2, 3)
}
