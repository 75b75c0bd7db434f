package client

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
)

// busyCarrier sends an interim refusal, is heard every millisecond until it stops, and answers shortly before the deadline unless it has.
type busyCarrier struct {
	cannedCarrier
	server     *server
	stopsAfter time.Duration
}

func (c busyCarrier) ask(_ context.Context, _ []byte, deadline time.Time, done func([]byte, error)) {
	done([]byte(`{"status":"refusal","reason":"overloaded","low":0,"high":9}`), errInterim)
	go func() {
		for began := time.Now(); time.Since(began) < c.stopsAfter; time.Sleep(time.Millisecond) {
			if c.server.heard.Add(1); time.Until(deadline) <= 27*time.Millisecond {
				done([]byte(`{"status":"answer","low":1,"high":2}`), nil)
				return
			}
		}
	}()
}

func TestAnotherServerAnswersForOneThatStopsAfterItsInterimRefusal(t *testing.T) {
	for stopsAfter, wantAsked := range map[time.Duration]int{120 * time.Millisecond: 1, 150 * time.Millisecond: 1, time.Second: 0} {
		p := newPool([]string{"a", "b"}, func(*server) carrier { return nil })
		home, other := p.homeOf(aQuestion.Query), &countingCarrier{carrier: cannedCarrier(`{"status":"answer","low":1,"high":2}`)}
		p.interims, p.servers[home].carrier, p.servers[1-home].carrier = true, busyCarrier{server: p.servers[home], stopsAfter: stopsAfter}, other
		synctest.Test(t, func(t *testing.T) {
			reply, err := newRace(p, aQuestion, time.Now().Add(200*time.Millisecond)).run(t.Context())
			if err != nil || reply.Status != api.Answer || other.asked != wantAsked {
				t.Errorf("with a stop after %v, got %+v, %v, and another server was asked %d times", stopsAfter, reply, err, other.asked)
			}
		})
	}
}

func TestServerThatWasGivenLittleTimeDoesNotRefuseForOneThatAnswers(t *testing.T) {
	p := newPool([]string{"a", "b"}, func(*server) carrier { return nil })
	home := p.homeOf(aQuestion.Query)
	p.interims, p.servers[home].carrier = true, lateCarrier{`{"status":"answer","low":1,"high":2}`, 27 * time.Millisecond}
	p.servers[1-home].carrier = cannedCarrier(`{"status":"refusal","reason":"too_slow","low":0,"high":9}`)
	synctest.Test(t, func(t *testing.T) {
		if reply, err := newRace(p, aQuestion, time.Now().Add(200*time.Millisecond)).run(t.Context()); err != nil || reply.Status != api.Answer {
			t.Errorf("got %+v, %v", reply, err)
		}
	})
}

func TestInterimRefusalIsNoSignThatAServerIsWell(t *testing.T) {
	for lines, want := range map[string]uint64{"1 102 {}\n2 102 {}\n": 0, "1 102 {}\n1 200 {}\n": 1, `1 200 {"explain":[`: 2} {
		s := &stream{streamer: &streamer{server: &server{pool: new(pool)}}, waiting: map[uint64]func([]byte, error){1: func([]byte, error) {}, 2: func([]byte, error) {}}}
		if _ = s.receive(strings.NewReader(lines)); s.server.heard.Load() != want {
			t.Errorf("after %q it had been heard %d times", lines, s.server.heard.Load())
		}
	}
}

// Every server loses its majority for a moment. The one that has the query still refuses it in time.
func TestServerThatStopsBeingReadyIsWaitedForWhileItOwesTheOnlyReply(t *testing.T) {
	p := newPool([]string{"a"}, func(*server) carrier {
		return lateCarrier{`{"status":"refusal","reason":"no_quorum","low":0,"high":9}`, 25 * time.Millisecond}
	})
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(100*time.Millisecond, func() { p.servers[0].setHealth(unready) })
		if reply, err := newRace(p, aQuestion, time.Now().Add(200*time.Millisecond)).run(t.Context()); err != nil || reply == nil {
			t.Errorf("got %+v, %v", reply, err)
		}
		time.Sleep(time.Second)
	})
}
