package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

// readCounter counts the sensors that rounds read.
type readCounter struct{ rounds, sensors int }

func (c *readCounter) Tallied(_ evidence.View, sensors []int32) { c.sensors += len(sensors) }
func (c *readCounter) Replied(*api.Reply)                       {}
func (c *readCounter) Repeated(_, _ *api.Reply)                 {}

// slowPlant has 2,400 temperatures, and a planner on whose stopwatch each piece of 50 takes a millisecond.
func slowPlant(t *testing.T) (*plant, *readCounter) {
	random, counter, stopwatch := rand.New(rand.NewPCG(1, 2)), new(readCounter), clock.Time(0)
	p := newPlant(random, utility(random, 2400), Config{
		Piece:     50,
		Stopwatch: func() clock.Time { stopwatch = stopwatch.Add(ms); return stopwatch },
		Witness:   func(*evidence.Store) Witness { counter.rounds++; return counter },
	})
	t.Cleanup(p.Close)
	return p, counter
}

func TestLargeRoundGivesWayToASmallOne(t *testing.T) {
	p, counter := slowPlant(t)
	p.ticked = func() {
		if counter.sensors > 250 || len(p.Requests.Probes) > 100 {
			t.Fatalf("one tick read %d sensors, and sent %d probes", counter.sensors, len(p.Requests.Probes))
		}
		counter.sensors = 0
	}
	p.ask(request("sum(temperature)", 600, 5000))
	for counter.rounds == 0 {
		p.run(ms)
	}
	p.ask(request(`max(temperature{station="s00007"})`, 5, 200))
	if p.run(4 * ms); len(p.replies) != 1 || p.replies[0].Sensors != 12 {
		t.Fatalf("after 4 ms there are %d replies", len(p.replies))
	}
	if p.run(5 * time.Second); len(p.replies) != 2 || p.replies[1].Status != api.Answer || p.replies[1].Probed < 300 {
		t.Errorf("the large round ended with %+v", p.replies[1:])
	}
}

func TestListsAddUpThoughFramesComeWhileTheyAreMade(t *testing.T) {
	p, _ := slowPlant(t)
	r := request("count(temperature > 70)", 1000, 5000)
	r.List, r.Explain = true, true
	p.ask(r)
	p.run(5 * time.Second)
	reply, above := p.replies[0], 0
	for _, x := range reply.Explain {
		if x.Low > 70 {
			above++
		}
	}
	if low := int(reply.Low); above != low || len(reply.Certain) != low || low+len(reply.Possible) != int(reply.High) {
		t.Errorf("[%g, %g] explains %d above, and lists %d and %d", reply.Low, reply.High, above, len(reply.Certain), len(reply.Possible))
	}
}

func TestPausedRoundBeginsAgainWhenItsInstantIsLost(t *testing.T) {
	for name, lose := range map[string]func(p *plant){
		"the clock stood still": func(p *plant) { p.store.ClockLost(clock.Loss{At: p.now, Most: ms, Proven: true}) },
		"the inventory changed": func(p *plant) { p.Use(p.now, p.catalog, p.store) },
	} {
		p, counter := slowPlant(t)
		p.ask(request("sum(temperature)", 5000, 5000))
		for counter.rounds == 0 {
			p.run(ms)
		}
		first := p.rounds[0]
		lose(p)
		if p.run(time.Second); first.step != nil || counter.rounds != 2 || len(p.replies) != 1 || p.Pending() != 0 {
			t.Errorf("when %s, %d rounds gave %d replies, and %d are pending", name, counter.rounds, len(p.replies), p.Pending())
		}
	}
}

func TestPausedRoundEndsOnceNobodyWaitsForIt(t *testing.T) {
	p, _ := slowPlant(t)
	p.ask(request("sum(temperature)", 0, 100))
	if p.run(100 * ms); p.Pending() != 0 || len(p.rounds) != 0 || p.probes >= 2000 {
		t.Errorf("%d are pending in %d rounds, after %d probes", p.Pending(), len(p.rounds), p.probes)
	}
}

func TestRefusalNamesASensorThatWasHeardSinceItsTally(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	p := newPlant(random, utility(random, 12), Config{})
	p.Prober.probe(p.now, p.now, 20)
	r, g := p.someRound("sum(temperature) + sum(load)")
	p.run(150 * ms)
	named := (&replier{Planner: p.Planner, now: p.now, round: r}).blockers(&waiter{asker: client{}}, nil).Sensors
	if heldUp := int(g.total.Blockers + g.total.AwaitedSensors); heldUp == 0 || len(named) != heldUp {
		t.Errorf("the reachable part leaves out %d sensors, but %v are named", heldUp, named)
	}
}

func TestPausedRoundWhoseCallersHaveAllGoneLetsGoOfThemAFewAtATime(t *testing.T) {
	const callers = 1000
	p, counter := slowPlant(t)
	gone := make(chan struct{})
	for range callers {
		p.Ask(p.now, 0, Ask{Request: request("sum(temperature)", 600, 5000), Left: 4900 * ms, Gone: gone}, clock.Never)
	}
	for counter.rounds == 0 {
		p.run(ms)
	}
	close(gone)
	p.sweep = waiting.Sweep{}
	for range 100 {
		before := p.Pending()
		if p.run(ms); before-p.Pending() > callers/10 {
			t.Fatalf("one tick let go of %d", before-p.Pending())
		}
	}
	if p.Pending() != 0 || len(p.rounds) != 0 {
		t.Errorf("%d are left, in %d rounds", p.Pending(), len(p.rounds))
	}
}
