package share

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// counter is a gate before one core, which serves in the order of entry and never rests.
type counter struct {
	Gate
	now, freeAt clock.Time
	cost        time.Duration
	inside      []*Place
	waiting     []clock.Due[*Place]
	served      map[string]int
	longest     time.Duration
	turnedAway  int
}

const (
	gateTarget   = 50 * time.Millisecond
	gatePatience = 500 * time.Millisecond
)

func (c *counter) ask(name string) { c.askAs(Caller{Name: name}, true) }

func (c *counter) askAs(caller Caller, isNew bool) {
	p := &Place{Caller: caller, New: isNew, Until: c.now.Add(gatePatience)}
	p.Called = func() {
		if p.Inside() {
			c.inside = append(c.inside, p)
		} else {
			c.turnedAway++
		}
	}
	if !c.Accepts(c.now, p, true) {
		return
	}
	if c.Enter(c.now, p); p.Inside() {
		p.Called()
	} else {
		c.waiting = append(c.waiting, clock.Due[*Place]{At: c.now.Add(gatePatience), Value: p})
	}
}

// run takes a millisecond at a time, and counts afresh.
func (c *counter) run(length time.Duration, ask func()) {
	c.served, c.longest = map[string]int{}, 0
	for end := c.now.Add(length); c.now < end; c.now = c.now.Add(time.Millisecond) {
		for ask(); len(c.inside) > 0 && max(c.freeAt, c.inside[0].enteredAt).Add(c.cost) <= c.now; c.inside = c.inside[1:] {
			p := c.inside[0]
			c.freeAt, c.longest = max(c.freeAt, p.enteredAt).Add(c.cost), max(c.longest, c.now.Sub(p.enteredAt))
			c.served[p.Name]++
			c.Done(c.now, p, c.now, gateTarget)
		}
		for ; len(c.waiting) > 0 && c.waiting[0].At <= c.now; c.waiting = c.waiting[1:] {
			if p := c.waiting[0].Value; !p.Inside() {
				c.Leave(c.now, p)
			}
		}
	}
}

func TestGateKeepsTheCoreFullAndItsQueueShortAtAnyCost(t *testing.T) {
	for seed := range uint64(20) {
		random, c := rand.New(rand.NewPCG(seed, 0)), new(counter)
		times, names, owed := 2+8*random.Float64(), 1+random.IntN(2)*random.IntN(1000), 0.0
		flood := func() {
			for owed += times * float64(time.Millisecond) / float64(c.cost); owed >= 1; owed-- {
				c.ask(fmt.Sprint(random.IntN(names)))
			}
		}
		for range 2 { // The cost changes under it.
			c.cost = 200 * time.Microsecond << random.IntN(5)
			c.run(4*time.Second, flood)
			c.run(time.Second, flood)
			served := 0
			for _, count := range c.served {
				served += count
			}
			if time.Duration(served)*c.cost < 950*time.Millisecond || c.longest > max(2*gateTarget, time.Duration(min(names, newWindows.manyNames)*2+1)*c.cost) {
				t.Errorf("seed %d, with %d names at a cost of %v: %d were served, and one took %v", seed, names, c.cost, served, c.longest)
			}
		}
		if c.run(time.Second, func() {}); len(c.entrances[entranceKey{isNew: true}].parties) > 0 {
			t.Errorf("seed %d: some are still at the gate", seed)
		}
	}
}

func TestNameThatFloodsLeavesRoomForItsOwnersOthers(t *testing.T) {
	c := &counter{cost: time.Millisecond}
	c.run(3*time.Second, func() {
		for range 10 {
			c.ask("flood")
		}
		if c.now%clock.Time(10*time.Millisecond) == 0 && c.now < clock.Time(2*time.Second) {
			if c.ask("quiet"); c.inside[len(c.inside)-1].Name != "quiet" {
				t.Fatalf("at %v, it had to wait", time.Duration(c.now))
			}
		}
	})
}

func TestBurstThatFitsItsPatienceIsAllServed(t *testing.T) {
	const burst = 400
	c := &counter{cost: time.Millisecond}
	c.run(time.Second, func() {
		for i := 0; i < burst/20 && c.now < clock.Time(20*time.Millisecond); i++ {
			c.ask("script")
		}
	})
	if c.served["script"] != burst {
		t.Errorf("%d were served", c.served["script"])
	}
}

func TestCrowdOfManyNamesIsLetInHoweverSlowlyItIsServed(t *testing.T) {
	const names, each = 200, 4
	c := &counter{cost: 500 * time.Microsecond}
	c.run(time.Second, func() {
		for i := 0; i < names*each/200 && c.now < clock.Time(200*time.Millisecond); i++ {
			if c.ask(fmt.Sprint((int(c.now.Sample(time.Millisecond))*each + i) % names)); len(c.waiting) > 0 {
				t.Fatalf("at %v, one had to wait", time.Duration(c.now))
			}
		}
	})
	if len(c.served) != names || c.longest < 3*gateTarget {
		t.Errorf("%d names were served, and the slowest query took %v", len(c.served), c.longest)
	}
}

func TestOwnersWhoFloodWithKnownQuestionsComeToShareByTheirWeights(t *testing.T) {
	for rank, want := range map[int]float64{-1: 0.5, 0: 1, 1: 2} {
		c, callers := &counter{cost: 50 * time.Microsecond}, []Caller{{Owner: "first", Name: "first"}}
		flood := func() {
			for i := range 40 * len(callers) {
				c.askAs(callers[i%len(callers)], false)
			}
		}
		c.run(2*time.Second, flood)
		callers = append(callers, Caller{Owner: "second", Name: "second", Rank: rank})
		c.run(4*time.Second, flood)
		c.run(time.Second, flood)
		if got := float64(c.served["second"]) / float64(c.served["first"]); got < want*0.8 || got > want/0.8 || c.served["first"]+c.served["second"] < 19_000 {
			t.Errorf("with the second at rank %d, they were served %v", rank, c.served)
		}
	}
}

func TestQueueThatHasBecomeTooLongShrinksBeforeItsPatienceEnds(t *testing.T) {
	c := &counter{cost: 100 * time.Microsecond}
	flood := func() {
		for range 100 {
			c.ask("script")
		}
	}
	c.run(30*time.Millisecond, flood)
	queued := c.entrances[entranceKey{isNew: true}].queued
	c.cost = 10 * time.Millisecond
	if c.run(gatePatience/2, flood); queued < 1000 || c.turnedAway < queued/2 {
		t.Errorf("%d of %d were turned away", c.turnedAway, queued)
	}
}

func TestQueueOfManyNamesIsNoLongerThanCanBeServedInTime(t *testing.T) {
	c, asked := &counter{cost: time.Millisecond}, 0
	c.run(gatePatience/2, func() {
		for range 40 {
			asked++
			c.askAs(Caller{Name: fmt.Sprint(asked % 400)}, false)
		}
	})
	if e := c.entrances[entranceKey{}]; e.inside > 1024 || e.queued > 2*e.inside {
		t.Errorf("of %d, it has %d inside and %d queued, and serves 500 within their patience", asked, e.inside, e.queued)
	}
}

// throng fills a gate with known questions under many names, and returns those that are inside, in the order of their entry.
// Each name has a queue, and all have their share, though the window as a whole has room.
func throng(g *Gate, names, each int) *[]*Place {
	inside := make([]*Place, 0, names*each)
	for i := range names * each {
		p := &Place{Caller: Caller{Name: fmt.Sprint(i % names)}}
		p.Called = func() { inside = append(inside, p) }
		if g.Enter(0, p); p.Inside() {
			p.Called()
		}
	}
	return &inside
}

// The engine's own goroutine lets the next query in, so whatever that costs is taken from the answers.
func TestLettingInOneOfManyNamesMakesNoGarbage(t *testing.T) {
	g, left := new(Gate), 0
	inside := throng(g, 400, 20)
	before := len(*inside)
	allocations := testing.AllocsPerRun(10, func() {
		for range 100 {
			g.Leave(0, (*inside)[left])
			left++
		}
	})
	if came := len(*inside) - before; allocations > 0 || came < left*9/10 {
		t.Errorf("a hundred made %v allocations, and %d came in for the %d that left", allocations, came, left)
	}
}

func BenchmarkLeaveAmongManyNames(b *testing.B) {
	g := new(Gate)
	inside := throng(g, 400, 20)
	for b.Loop() {
		p := (*inside)[0]
		*inside = (*inside)[1:]
		g.Leave(0, p)
		if g.Enter(0, p); p.Inside() {
			p.Called()
		}
	}
}
