package node

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	stopSeeds     = flag.Uint64("seeds", testtool.Sample(60), "how many seeds to run with a field clock that stands still")
	firstStopSeed = flag.Uint64("seed", 0, "the first of them")
)

// Every reply is held to the live values, which move on while the station's machine stands still.
func TestReadsAgeWhileTheirStationsClockStandsStill(t *testing.T) {
	for seed := *firstStopSeed; seed < *firstStopSeed+*stopSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			upTo := func(most time.Duration) time.Duration {
				return time.Duration(random.Int64N(int64(most >> random.IntN(5))))
			}
			m := newMeters(t, meterCount, 10*ms+upTo(400*ms))
			m.random, m.downBy = random, upTo(200*ms)
			shortest := time.Hour
			for range 3 {
				// The stop falls before, within or after the reads that this query causes.
				m.tickets++
				m.node.Ask(m.now, m.tickets, Ask{Request: api.Request{Query: average, Accuracy: api.Within(0.15), DeadlineMs: 2000}, Left: 1900 * ms})
				m.pass(upTo(2 * time.Second))
				m.fieldStopped = true
				stop := upTo(3 * time.Second)
				m.pass(stop)
				m.fieldStopped, shortest = false, min(shortest, stop)
				for range 4 {
					m.pass(upTo(2 * time.Second))
					m.ask(average, 50, 2*time.Second)
				}
			}
			m.pass(5 * time.Second)
			if reply := m.ask(average, 0.3, 2*time.Second); reply.Status != api.Answer {
				t.Errorf("it is still refused, as %s", reply.Reason)
			}
			// Nothing proves a stop that a round trip, the ticks and the clocks' drift could hide.
			provable := shortest > 2*linkDelay+m.downBy+20*ms
			m.pass(time.Second)
			for i := range m.node.store.NumSensors() {
				if provable && math.IsInf(m.node.store.Sensor(int32(i)).Step, 1) {
					t.Fatalf("the sound rate of point %d is distrusted", i)
				}
			}
		})
	}
}

func TestFirstQueryAfterAllClocksWereGivenUpIsAnsweredOnDemand(t *testing.T) {
	m := newMeters(t, meterCount, 100*ms)
	m.ask(average, 0.3, time.Second)
	m.node.witnesses.GiveUp()
	if reply := m.ask(average, 0.3, time.Second); reply.Status != api.Answer {
		t.Errorf("got %s, %s", reply.Status, reply.Reason)
	}
}

func TestEveryServerCanReadTheFieldsClockButAsksOnlyWhenTold(t *testing.T) {
	g, asks := newRig(t, 1), 0
	g.tapDown = func(d *wire.Down) {
		if d.AskClock {
			asks++
		}
	}
	g.pass(12 * time.Second)
	if g.mustAnswer(1); asks > 0 {
		t.Errorf("the field was asked the time %d times in steady running", asks)
	}
	for _, s := range g.servers {
		asked := g.now
		s.RenewReadings(asked)
		g.pass(10 * ms)
		readings := s.Status(g.now, nil).Readings
		if !slices.ContainsFunc(readings[:], func(r clock.Reading) bool { return r.Sent == wire.AsSent(asked) }) {
			t.Errorf("server %d asked at %v, and has %+v", s.Self, asked, readings)
		}
	}
}

func TestCopyAllowsForAStopThatItsSourcesRoundTripCouldHide(t *testing.T) {
	const slowedBy = 100 * ms
	g := newRig(t, 1)
	g.delay = func(int, int, *Message) time.Duration { return slowedBy }
	g.pass(time.Second)
	g.mustAnswer(1)
	var ahead time.Duration
	g.lose = func(from, _ int, m *Message) bool {
		if c := m.Copy; c != nil {
			_, latest, _ := g.servers[from-1].store.SamplingClock(0, clock.Instant{At: c.At})
			ahead = c.Stations[0].Latest.Sub(latest)
		}
		return false
	}
	if g.mustRejoin(2, 2*time.Second); ahead < slowedBy {
		t.Errorf("the copy allows for a stop of only %v", ahead)
	}
}

func TestJumpBreaksARateUnlessAStopOfItsStationsClockExplainsIt(t *testing.T) {
	const point, stop = `avg(level{id="p000"})`, 8 * time.Second
	for name, c := range map[string]struct {
		before, between time.Duration
		// The meter, which is falling, leaps down by what its rate allows in this time.
		leap   time.Duration
		broken bool
	}{
		"a stop":                       {between: stop},
		"a leap":                       {leap: stop / 2, broken: true},
		"a leap in a stop":             {between: stop, leap: stop / 2, broken: true},
		"a leap after an earlier stop": {before: stop, leap: stop / 2, broken: true},
	} {
		m := newMeters(t, meterCount, 20*ms)
		for _, stop := range []time.Duration{c.before, c.between} {
			m.fieldStopped = true
			m.pass(stop)
			m.fieldStopped = false
			m.pass(4 * time.Second)
			m.ask(point, 0.2, time.Second)
			m.offset = -rate * c.leap.Seconds()
		}
		m.pass(time.Second)
		if distrusted := math.IsInf(m.node.store.Sensor(0).Step, 1); distrusted != c.broken {
			t.Errorf("after %s, whether the rate is distrusted is %t", name, distrusted)
		}
		if watched := m.readsDuring(10*time.Second) > 0; watched != c.broken {
			t.Errorf("after %s, whether the meter is read unasked is %t", name, watched)
		}
	}
}
