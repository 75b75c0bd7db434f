package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

func TestResultIsNotShownOnceAGroupsNumberHasChanged(t *testing.T) {
	r := newRoom(t, 2)
	r.questions[0].Query = "sum(load) by (feeder) > capacity"
	for i := range r.questions {
		r.questions[i].EveryMs = 3_600_000
	}
	r.reply = &api.Reply{Status: api.Answer, Verdict: api.No, InventoryVersion: 1}
	r.run(3 * time.Second)
	r.want(api.StateNo, 1, 2, 3)
	expect := func(want api.State) {
		t.Helper()
		for server, b := range r.schedulers {
			r.groupsVersion = 2
			r.list(server)
			if all := b.Statuses(r.clock(server)); all[0].Parts[0].State != want || all[1].Parts[0].State != api.StateNo {
				t.Fatalf("server %d has %+v, want %s", server, all, want)
			}
		}
	}
	expect(api.StateUnknown)
	r.run(time.Second) // The engines are behind the registry.
	expect(api.StateUnknown)
	r.reply = &api.Reply{Status: api.Answer, Verdict: api.Yes, InventoryVersion: 2}
	r.run(time.Second)
	expect(api.StatePending)
	if r.run(time.Second); len(r.rounds) > 0 {
		t.Errorf("it is still being asked: %v", r.rounds)
	}
}
