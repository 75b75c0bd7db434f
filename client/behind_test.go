package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// slowCarrier holds up the race that asks it, as a lack of CPU would.
type slowCarrier struct {
	carrier
	takes time.Duration
}

func (c slowCarrier) ask(caller context.Context, request []byte, deadline time.Time, done func([]byte, error)) {
	time.Sleep(c.takes)
	c.carrier.ask(caller, request, deadline, done)
}

func TestRaceThatWakesAfterItsDeadlineAsksNoOtherServer(t *testing.T) {
	for name, first := range map[string]cannedCarrier{"stalls": "", "fails": "nonsense"} {
		for takes, want := range map[time.Duration]int{100 * time.Millisecond: 1, 300 * time.Millisecond: 0} {
			p := newPool([]string{"a", "b"}, func(*server) carrier { return nil })
			home, other := p.homeOf(aQuestion.Query), &countingCarrier{carrier: muteCarrier{}}
			p.interims, p.servers[home].carrier, p.servers[1-home].carrier = true, slowCarrier{first, takes}, other
			synctest.Test(t, func(t *testing.T) {
				if _, err := newRace(p, aQuestion, time.Now().Add(200*time.Millisecond)).run(t.Context()); err != nil || other.asked != want {
					t.Errorf("when the first %s after %v, another was asked %d times: %v", name, takes, other.asked, err)
				}
			})
		}
	}
}

// A server counts as down if its reply is read and makes no sense.
func TestReplyIsReadOnlyIfItsQueryStillWaits(t *testing.T) {
	for early, want := range map[time.Duration]health{100 * time.Millisecond: down, -100 * time.Millisecond: ready} {
		p := newPool([]string{"a"}, func(*server) carrier { return lateCarrier{"nonsense", early} })
		synctest.Test(t, func(t *testing.T) {
			_, err := newRace(p, aQuestion, time.Now().Add(200*time.Millisecond)).run(t.Context())
			time.Sleep(time.Second)
			if s := p.servers[0]; err != nil || s.health() != want || s.owed.Load() != 0 {
				t.Errorf("after a reply %v before the deadline, its health is %d and it owes %d: %v", early, s.health(), s.owed.Load(), err)
			}
		})
	}
}

// The reply has waited in its socket, and is read a little after the race's timer.
func TestRaceThatWasFrozenWaitsForItsReplyToBeRead(t *testing.T) {
	const answer, ms = `{"status":"answer","low":1,"high":2}`, time.Millisecond
	for name, c := range map[string]struct {
		frozen, readAt, endsBy time.Duration
		answered               bool
	}{
		"until just before the deadline": {196 * ms, 197 * ms, 197 * ms, true},
		"past the deadline":              {240 * ms, 250 * ms, 250 * ms, true},
		"and no reply has come":          {400 * ms, 900 * ms, 420 * ms, false},
		"not at all":                     {0, 193 * ms, 192 * ms, false},
	} {
		p := newPool([]string{"a"}, func(*server) carrier {
			return slowCarrier{lateCarrier{answer, 200*ms - c.readAt}, c.frozen}
		})
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			reply, err := newRace(p, aQuestion, began.Add(200*time.Millisecond)).run(t.Context())
			if took := time.Since(began); err != nil || (reply != nil) != c.answered || took > c.endsBy {
				t.Errorf("frozen %s: got %+v, %v after %v", name, reply, err, took)
			}
			time.Sleep(time.Second)
		})
	}
}
