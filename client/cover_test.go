package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

const answered, untold = `{"status":"answer","low":1,"high":2}`, -1

// twoServers gives both ten seconds of health checks, of which every third is late if they stall.
func twoServers(stall bool, load int) (p *pool, home, other *server) {
	p = newPool([]string{"a", "b"}, func(*server) carrier { return nil })
	for check := range 100 {
		for _, s := range p.servers {
			if load != untold {
				s.noteLoad(load)
			}
			if stall && check%3 == 1 {
				s.noteTrip(40*time.Millisecond, quietSpell)
			} else {
				s.noteTrip(time.Millisecond, 0)
			}
		}
		time.Sleep(checkEvery)
	}
	first := p.homeOf(aQuestion.Query)
	return p, p.servers[first], p.servers[1-first]
}

// runTimed returns the reply, and when each server was asked.
func runTimed(t *testing.T, p *pool, deadline time.Duration) (reply *api.Reply, tries []time.Duration) {
	began := time.Now()
	ctx := WithTries(t.Context(), func(int) { tries = append(tries, time.Since(began)) })
	reply, err := newRace(p, aQuestion, began.Add(deadline)).run(ctx)
	if err != nil {
		t.Fatal(err)
	}
	return reply, tries
}

func TestShortQueryIsCoveredOnlyIfItsHomeStallsAndAnotherHasTime(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		stall    bool
		load     int
		deadline time.Duration
		covered  bool
	}{
		"stalls":        {true, 50, 200 * ms, true},
		"steady":        {false, 50, 200 * ms, false},
		"a crowd":       {true, 100, 200 * ms, false},
		"older servers": {true, untold, 200 * ms, false},
		"long deadline": {true, 50, 500 * ms, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, home, other := twoServers(c.stall, c.load)
			home.carrier, other.carrier = lateCarrier{answered, c.deadline / 2}, muteCarrier{}
			if _, tries := runTimed(t, p, c.deadline); len(tries) > 1 != c.covered || c.covered && tries[1] != 70*ms {
				t.Errorf("%s: it asked after %v", name, tries)
			}
		})
	}
}

func TestCoverThatHasTooLittleTimeDoesNotSpoilTheReply(t *testing.T) {
	for fromHome, want := range map[cannedCarrier]float64{answered: 2, `{"status":"refusal","reason":"too_slow","low":0,"high":99}`: 9} {
		synctest.Test(t, func(t *testing.T) {
			p, home, other := twoServers(true, 50)
			home.carrier = lateCarrier{fromHome, 12 * time.Millisecond}
			other.carrier = cannedCarrier(`{"status":"refusal","reason":"too_slow","low":0,"high":9}`)
			if reply, _ := runTimed(t, p, 200*time.Millisecond); reply == nil || reply.High != want {
				t.Errorf("got %+v, want it to end at %g", reply, want)
			}
		})
	}
}

func TestHealthCheckOnAStreamTellsTheLoad(t *testing.T) {
	for body, want := range map[string]bool{`{"load":0}`: true, `{"load":100}`: false, `{}`: false} {
		s := newPool([]string{"a"}, func(*server) carrier { return nil }).servers[0]
		c := &streamer{server: s}
		c.current = &stream{streamer: c, waiting: map[uint64]func([]byte, error){}, more: newSignal()}
		go func() {
			<-c.current.more
			_ = c.current.receive(strings.NewReader("1 200 " + body + "\n"))
		}()
		if err := c.check(t.Context()); err != nil || s.ranked.CanCover(clock.Now(), aQuestion.Query) != want {
			t.Errorf("after %s: %v, and %+v", body, err, s.ranked.Load)
		}
	}
}

func TestLastRefusalGivesWayToATighterInterimFromAnotherServer(t *testing.T) {
	for reason, want := range map[string]float64{"overloaded": 9, "no_quorum": 99} {
		synctest.Test(t, func(t *testing.T) {
			p, home, other := twoServers(true, 50)
			home.carrier = lateCarrier{`{"status":"refusal","reason":"too_slow","low":0,"high":99}`, 40 * time.Millisecond}
			other.carrier = interimCarrier{cannedCarrier(`{"status":"refusal","reason":"` + reason + `","low":0,"high":9}`), errors.New("lost")}
			if reply, _ := runTimed(t, p, 200*time.Millisecond); reply == nil || reply.High != want {
				t.Errorf("beside %s: got %+v, want it to end at %g", reason, reply, want)
			}
		})
	}
}

// stoppedCarrier's server turns silent just after the cover has left.
type stoppedCarrier struct {
	muteCarrier
	server *server
}

func (c stoppedCarrier) ask(context.Context, []byte, time.Time, func([]byte, error)) {
	time.AfterFunc(80*time.Millisecond, func() { c.server.fail(errSilent) })
}

// promptCarrier replies after a few milliseconds.
type promptCarrier struct{ cannedCarrier }

func (c promptCarrier) ask(caller context.Context, request []byte, deadline time.Time, done func([]byte, error)) {
	time.AfterFunc(5*time.Millisecond, func() { c.cannedCarrier.ask(caller, request, deadline, done) })
}

func TestServerThatHasFoundTheFieldTooSlowIsNotAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, home, other := twoServers(true, 50)
		home.carrier, other.carrier = stoppedCarrier{server: home}, promptCarrier{`{"status":"refusal","reason":"too_slow","low":0,"high":9}`}
		if reply, tries := runTimed(t, p, 200*time.Millisecond); reply == nil || reply.High != 9 || len(tries) != 2 {
			t.Errorf("got %+v, and it asked after %v", reply, tries)
		}
	})
}
