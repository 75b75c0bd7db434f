package share

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	ms       = time.Millisecond
	brief    = 20 * time.Microsecond
	patience = 50 * ms
)

// load sends work at random times, until it ends.
type load struct {
	perSecond float64
	work      func(i int) Work
	ends      time.Duration

	sent, shed, waited int
	served             time.Duration
}

func steady(perSecond float64, w Work) *load {
	return &load{perSecond: perSecond, work: func(int) Work { return w }, ends: time.Hour}
}

// play runs loads against one core, and checks the limiter's sums as it goes.
func play(t *testing.T, l *Limiter, from, until time.Duration, loads ...*load) {
	t.Helper()
	const step = 100 * time.Microsecond
	random := rand.New(rand.NewPCG(1, uint64(from)))
	for now := from; now < until; now += step {
		for _, c := range loads {
			for n := int(c.perSecond*step.Seconds() + random.Float64()); n > 0 && now < c.ends; n-- {
				w := c.work(c.sent)
				c.sent++
				wait, ok := l.Admit(clock.Time(now), &w, patience)
				if !ok {
					c.shed++
					continue
				}
				if c.served += w.Cost; wait > 0 {
					c.waited++
				}
			}
		}
		if now%(50*ms) == 0 {
			checkSums(t, &l.root)
		}
	}
}

func checkSums(t *testing.T, n *node) {
	t.Helper()
	var sum node
	for _, c := range n.children {
		checkSums(t, c)
		if sum.debt, sum.held = sum.debt+c.debt, sum.held+c.held; c.debt > 0 {
			sum.debtorsWeight += c.weight
		} else if c.held == 0 || c.debt < 0 {
			t.Fatalf("%v is kept with a debt of %v", c.key, c.debt)
		}
	}
	if len(n.children) > 0 && (sum.debt != n.debt || sum.held != n.held) || sum.debtorsWeight != n.debtorsWeight {
		t.Fatalf("%v has %v, %d and %d, but its children %+v", n.key, n.debt, n.held, n.debtorsWeight, sum)
	}
}

func TestHeavyCallerDelaysOnlyItself(t *testing.T) {
	explain := Work{Cost: 190 * ms, Kind: LongReply}
	for name, heavy := range map[string]*load{
		"a flood under another name":      steady(500_000, Work{Caller: Caller{Name: "script"}, Cost: brief}),
		"explanations under the same one": steady(50, Work{Caller: Caller{Name: "desk"}, Cost: explain.Cost, Kind: LongReply}),
		"explanations on 30 connections": {perSecond: 100, ends: time.Hour, work: func(i int) Work {
			explain.Name = fmt.Sprint(i % 30)
			return explain
		}},
		"a flood of invented names from another owner": {perSecond: 100_000, ends: time.Hour, work: func(i int) Work {
			return Work{Caller: Caller{Owner: "script", Name: fmt.Sprint(i)}, Cost: 10 * brief}
		}},
		"explanations under invented names": {perSecond: 1000, ends: time.Hour, work: func(i int) Work {
			return Work{Caller: Caller{Owner: "script", Name: fmt.Sprint(i)}, Cost: 190 * ms, Kind: LongReply}
		}},
	} {
		const length = 3 * time.Second
		ordinary := steady(1000, Work{Caller: Caller{Name: "desk"}, Cost: brief})
		play(t, NewLimiter(1, 0), 0, length, heavy, ordinary)
		if ordinary.shed+ordinary.waited > 0 || heavy.served < length*2/5 || heavy.served > length*11/10 {
			t.Errorf("beside %s, which got %v: %d shed and %d delayed", name, heavy.served, ordinary.shed, ordinary.waited)
		}
	}
}

func TestTimeIsDividedByOwnerThenByName(t *testing.T) {
	flood := func(c Caller) *load { return steady(60_000, Work{Caller: c, Cost: brief}) }
	loads := []*load{
		flood(Caller{Owner: "low", Rank: -1}), flood(Caller{Owner: "high", Rank: 1}),
		flood(Caller{Owner: "normal", Name: "a"}), flood(Caller{Owner: "normal", Name: "b"}),
	}
	play(t, NewLimiter(1, 0), 0, 7*time.Second, loads...)
	for i, want := range []time.Duration{time.Second, 4 * time.Second, time.Second, time.Second} {
		if got := loads[i].served; (got - want).Abs() > want/20 {
			t.Errorf("%+v got %v, want %v", loads[i].work(0).Caller, got, want)
		}
	}
}

func TestOverloadEndsWithItsCause(t *testing.T) {
	l, caller := NewLimiter(1, 0), Work{Cost: brief}
	surge := steady(500_000, caller)
	play(t, l, 0, 2*time.Second, surge)
	play(t, l, 2*time.Second, 2200*ms, steady(10_000, caller))
	after := steady(40_000, caller)
	play(t, l, 2200*ms, 3*time.Second, after)
	if surge.shed < surge.sent*8/10 || after.shed+after.waited > 0 {
		t.Errorf("%d of %d were shed in the surge; after it %d were, and %d waited", surge.shed, surge.sent, after.shed, after.waited)
	}
	if l.pay(clock.Time(4 * time.Second)); len(l.root.children) > 0 {
		t.Errorf("%d accounts outlive their work", len(l.root.children))
	}
}

func TestHoardersLeaveMemoryForOthers(t *testing.T) {
	const memory = 1 << 12
	hoard := func(l *Limiter, caller func(i int) Caller) (held int) {
		for ; ; held++ {
			if _, ok := l.Admit(0, &Work{Caller: caller(held), Memory: 1}, 0); !ok {
				return held
			}
		}
	}
	l := NewLimiter(1, memory)
	for _, caller := range []func(int) Caller{
		func(int) Caller { return Caller{Name: "script"} },
		func(int) Caller { return Caller{Name: "desk"} },
		func(i int) Caller { return Caller{Owner: "inventive", Name: fmt.Sprint(i)} },
		func(int) Caller { return Caller{Owner: "last"} },
	} {
		if held := hoard(l, caller); held < memory/32 || l.Held() >= memory {
			t.Errorf("%+v got %d, and %d are held", caller(0), held, l.Held())
		}
	}
	checkSums(t, &l.root)
	low := hoard(NewLimiter(1, memory), func(int) Caller { return Caller{Rank: -1} })
	if high := hoard(NewLimiter(1, memory), func(int) Caller { return Caller{Rank: 1} }); low >= high {
		t.Errorf("low priority holds %d, and high %d", low, high)
	}
}
