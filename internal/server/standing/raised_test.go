package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

func TestAnAlarmKeepsItsTimeOfRaisingUntilItIsRaisedAgain(t *testing.T) {
	r := newRoom(t, 1)
	after := func(reply *api.Reply, instantMs int64, lasts time.Duration, state api.State, raisedAtMs int64, cleared bool) {
		t.Helper()
		r.reply = new(*reply)
		r.reply.InstantMs = instantMs
		r.run(lasts)
		for server, scheduler := range r.schedulers {
			if got := scheduler.Statuses(r.clock(server))[0].Parts[0]; got.State != state || got.RaisedAtMs != raisedAtMs || got.Cleared != cleared {
				t.Fatalf("server %d has %+v, want %s, raised at %d, cleared %t", server, got, state, raisedAtMs, cleared)
			}
		}
	}
	after(no, 100_000, 2*time.Second, api.StateNo, 0, false)
	after(yes, 200_000, 8*time.Second, api.StateHolds, 200_000, false)
	after(unsure, 300_000, 4*time.Second, api.StateUnknown, 200_000, false)
	after(yes, 400_000, 3*time.Second, api.StatePending, 200_000, false)
	after(yes, 500_000, 5*time.Second, api.StateHolds, 200_000, false)
	after(no, 600_000, 2*time.Second, api.StateNo, 200_000, true)
	after(yes, 700_000, 8*time.Second, api.StateHolds, 700_000, false)
}
