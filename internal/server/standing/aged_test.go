package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

// Every round of one age may speak of the same instant, which shows nothing to have lasted.
func TestQuestionWithAnAgeHoldsOnlyOnceThatHasPassedToo(t *testing.T) {
	r := newRoom(t, 3)
	for i := range r.questions {
		r.questions[i].MaxAgeMs = 10_000
	}
	r.run(10 * time.Second)
	r.want(api.StatePending, 1, 2, 3)
	r.run(8 * time.Second)
	r.want(api.StateHolds, 1, 2, 3)
}

func TestNoRoundEndsAHoldThatBeganAfterItsInstant(t *testing.T) {
	s := newLoneServer(api.Standing{Request: api.Request{Query: "max(oil) > 95", MaxAgeMs: 5000}})
	aged := func(verdict api.Verdict, ageMs int64) *api.Reply {
		return &api.Reply{Status: api.Answer, Verdict: verdict, InstantAgeMs: ageMs}
	}
	s.run(2*time.Second, func(api.Request) *api.Reply { return aged(api.No, 10) })
	first, fresh := s.run(time.Second, func(api.Request) *api.Reply { return aged(api.Yes, 10) })[0], 0
	for range 20 {
		part := s.run(100*time.Millisecond, func(r api.Request) *api.Reply {
			if r.MaxAgeMs == 0 {
				return aged(api.Yes, 0)
			}
			return aged(api.No, 4000)
		})[0]
		if part.State != api.StateHolds || part.Hold != first.Hold {
			t.Fatalf("%+v became %+v", first, part)
		}
	}
	part := s.run(time.Second, func(r api.Request) *api.Reply {
		if r.MaxAgeMs == 0 {
			fresh++
		}
		return aged(api.No, 1000)
	})[0]
	if part.State != api.StateNo || part.Hold != 0 || fresh > 0 {
		t.Errorf("after a later no and %d fresh rounds, it is %+v", fresh, part)
	}
}
