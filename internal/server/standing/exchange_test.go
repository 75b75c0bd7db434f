package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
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
