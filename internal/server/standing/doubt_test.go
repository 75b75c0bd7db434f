package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

func TestAMarginThatAnEditAddsPutsNoGroupInDoubt(t *testing.T) {
	r := newRoom(t, 0)
	r.run(3 * time.Second)
	r.questions = newRoom(t, 1).questions
	r.reply = &api.Reply{Status: api.Refusal, Groups: []api.Group{{Value: "a", Status: api.Refusal, Verdict: api.Unknown}}}
	r.run(3 * time.Second)
	r.questions = []api.Standing{r.questions[0]}
	r.questions[0].ClearMargin = 20
	r.run(3 * time.Second)
	r.reply = groupsSaying(0, 0, api.No, api.No)
	r.run(3 * time.Second)
	for server, b := range r.schedulers {
		if parts := b.Statuses(r.clock(server))[0].Parts; parts[0].State != api.StateNo || parts[1].State != api.StateNo {
			t.Errorf("server %d has %+v", server, parts)
		}
	}
}

func TestOnlyARestoredAlarmBeginsInDoubtInsideItsMargin(t *testing.T) {
	r := newRoom(t, 0)
	r.run(3 * time.Second)
	r.questions, r.restoredAt, r.reply = newRoom(t, 1).questions, 2, no
	r.questions[0].ClearMargin = 20
	r.run(3*time.Second, func() { r.want(api.StateUnknown, 1, 2, 3) })

	r.questions = newRoom(t, 2).questions[1:] // One that is added later is new.
	r.questions[0].ClearMargin = 20
	r.run(3 * time.Second)
	r.want(api.StateNo, 1, 2, 3)
}
