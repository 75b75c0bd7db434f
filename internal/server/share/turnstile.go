package share

import (
	"runtime"
	"sync"
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// longestAside is how long a request that has waited too long gives way to those that can still be of use.
	longestAside = 2 * time.Second
	// A round that lasts longer than usualRound passes more, in proportion, up to longestRound. Otherwise a
	// server that is kept from its cores by something else would hold up callers who are no burden.
	usualRound, longestRound = 8 * time.Millisecond, 128 * time.Millisecond
)

// Turnstile keeps a flood of requests out of Go's own queue for the cores, where everyone would wait behind it.
// In each round it lets only a few of each caller's pass. A round ends when the goroutine that ends it gets a core,
// so rounds are as quick as the machine is free, and no cost need be guessed.
type Turnstile struct {
	each       int
	awaitRound func()

	mu     sync.Mutex
	lines  map[lineKey]*line
	passed int
	ending bool
	// This round began then, and the one before lasted that long.
	began  clock.Time
	lasted time.Duration
}

type lineKey struct {
	Caller
	wholeOwner bool
}

type line struct {
	passed         int
	waiting, aside []waiter
}

type waiter struct {
	turn chan struct{}
	// until is when it is set aside, and after that when it goes first.
	until clock.Time
}

func (l *line) queued() bool { return len(l.waiting)+len(l.aside) > 0 }

// next needs somebody to be waiting. In the plain order of arrival, all of a flood would be late, and not only its excess.
func (l *line) next(now clock.Time) chan struct{} {
	for len(l.waiting) > 0 && l.waiting[0].until < now {
		l.aside, l.waiting = append(l.aside, waiter{l.waiting[0].turn, now.Add(longestAside)}), l.waiting[1:]
	}
	from := &l.waiting
	if len(l.waiting) == 0 || len(l.aside) > 0 && l.aside[0].until < now {
		from = &l.aside
	}
	first := (*from)[0]
	*from = (*from)[1:]
	return first.turn
}

// TurnstileForThisMachine lets a name pass about 2 ms of work for each core in a round.
func TurnstileForThisMachine() *Turnstile {
	return NewTurnstile(16*runtime.GOMAXPROCS(0), func() {
		time.Sleep(time.Millisecond) // Go looks at the sockets only when it has nothing else to run, or every 10 ms.
		runtime.Gosched()
	})
}

// NewTurnstile lets each name pass that often in a round, and its owner twice as often.
// awaitRound returns when the work of those that have passed has had its turn.
func NewTurnstile(each int, awaitRound func()) *Turnstile {
	return &Turnstile{each: each, awaitRound: awaitRound, lines: map[lineKey]*line{}, began: clock.Now()}
}

// Pass waits only if the caller has had its part of this round. After until, it gives way to the caller's newer requests.
func (t *Turnstile) Pass(c Caller, until clock.Time) {
	t.pass(lineKey{Caller: c}, until)
	t.pass(lineKey{Caller{Owner: c.Owner}, true}, until)
}

func (t *Turnstile) most(key lineKey, now clock.Time) int {
	most := t.each * int(min(max(now.Sub(t.began), t.lasted, usualRound), longestRound)/usualRound)
	if key.wholeOwner {
		return 2 * most
	}
	return most
}

func (t *Turnstile) pass(key lineKey, until clock.Time) {
	t.mu.Lock()
	l := t.lines[key]
	if l == nil {
		l = new(line)
		t.lines[key] = l
	}
	// A quiet server ends a round only now and then, but before any line is full.
	if t.passed++; t.passed >= t.each && !t.ending {
		t.ending = true
		go t.endRounds()
	}
	if !l.queued() && l.passed < t.most(key, clock.Now()) {
		l.passed++
		t.mu.Unlock()
		return
	}
	turn := make(chan struct{})
	l.waiting = append(l.waiting, waiter{turn, until})
	t.mu.Unlock()
	<-turn
}

// endRounds goes on until nobody has had to wait.
func (t *Turnstile) endRounds() {
	for more := true; more; {
		t.awaitRound()
		t.mu.Lock()
		now := clock.Now()
		for key, l := range t.lines {
			for l.passed = 0; l.passed < t.most(key, now) && l.queued(); l.passed++ {
				close(l.next(now))
			}
			if l.passed == 0 {
				delete(t.lines, key)
			}
		}
		more = len(t.lines) > 0
		t.passed, t.ending, t.began, t.lasted = 0, more, now, now.Sub(t.began)
		t.mu.Unlock()
	}
}
