package admin

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/standing"
)

// withSecond makes a one of three servers, of which the third is away.
func withSecond(a *Admin, host Host, second func() applied) {
	a.Self, a.Cluster, a.Peers.host = 1, threeVoters{}, readyHost{host}
	a.CallPeer = func(_ context.Context, server int, call *rpc.Call) (*rpc.Outcome, error) {
		if server == 3 {
			return nil, errors.New("away")
		} else if call.Operation == clockOperation {
			return rpc.OutcomeOf(7, nil), nil
		}
		return rpc.OutcomeOf(second(), nil), nil
	}
}

func TestOtherClockIsReadAnewForEachCall(t *testing.T) {
	inTrouble(t, noTrouble, func(t *testing.T, a *Admin, host *stubHost) {
		var theirs api.Clock
		withSecond(a, host, func() applied { return applied{Clock: theirs} })
		began := time.Now()
		for _, theirs = range []api.Clock{{Name: "b", Micros: 1}, {Name: "b", Micros: 2}} {
			if got, err := a.Peers.OtherClocks(t.Context()); err != nil || len(got) != 1 || got[0] != theirs {
				t.Errorf("got %v, %v, want %v", got, err, theirs)
			}
		}
		if time.Since(began) > 0 {
			t.Error("the second call was paced")
		}
		theirs = api.Clock{}
		if got, err := a.Peers.OtherClocks(t.Context()); err != nil || got[0].Micros != 7000 {
			t.Errorf("beside a server of an earlier release, it gives %v, %v", got, err)
		}
		synctest.Wait() // The call to the third may outlast its round.
		a.CallPeer = func(context.Context, int, *rpc.Call) (*rpc.Outcome, error) { return nil, errors.New("away") }
		if got, err := a.Peers.OtherClocks(t.Context()); err == nil {
			t.Errorf("with the others away, it gives %v", got)
		}
	})
}

func TestKeepingUpWaitsUntilTheSchedulerHasHeardOfAPause(t *testing.T) {
	inTrouble(t, noTrouble, func(t *testing.T, a *Admin, host *stubHost) {
		scheduler, lead := standing.NewScheduler(1, 1), time.Hour
		post := func(lead time.Duration) {
			scheduler.Receive(clock.Now(), 2, &standing.Update{Start: 2, Sent: int64(clock.Now().Add(lead))})
		}
		a.Scheduler = func() *standing.Scheduler { return scheduler }
		withSecond(a, host, func() applied {
			return applied{Clock: api.Clock{Name: "b", Micros: clock.Now().Add(lead).Sub(0).Microseconds()}}
		})
		const backlog = 200 * time.Millisecond
		for _, pause := range []time.Duration{0, 7 * time.Second} {
			post(lead)
			lead += pause
			began, told := time.Now(), time.AfterFunc(backlog, func() { post(time.Hour + pause) })
			if err := a.Peers.KeepUp(t.Context()); err != nil || time.Since(began) >= backlog != (pause > 0) {
				t.Errorf("after a pause of %v, it took %v and gave %v", pause, time.Since(began), err)
			}
			told.Stop()
		}
	})
}
