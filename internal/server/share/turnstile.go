package share

import (
	"runtime"
	"sync"
	"time"

	"halden.example/bracket/internal/model/clock"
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

// line serves its lanes in turn, so that a caller who is unlike a flood does not queue behind it, even under the same token or name.
type line struct {
	passed, queued int
	// inside counts a name's requests that are here or in its owner's line.
	inside int
	// Each pace has a lane for names that have few requests inside, and one for those that have many.
	lanes [2 * paces]lane
	last  int
}

type lane struct{ waiting, aside []waiter }

type waiter struct {
	turn chan struct{}
	// until is when it is set aside, and after that when it goes first.
	until clock.Time
}

// next needs somebody to be queued.
func (l *line) next(now clock.Time) chan struct{} {
	for l.queued--; ; {
		l.last = (l.last + 1) % len(l.lanes)
		if lane := &l.lanes[l.last]; len(lane.waiting)+len(lane.aside) > 0 {
			return lane.next(now)
		}
	}
}

// next lets newer requests go first. In the plain order of arrival, all of a flood would be late, and not only its excess.
func (l *lane) next(now clock.Time) chan struct{} {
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

// Pass waits only if the caller has had its part of this round. After until, it gives way to newer requests in its lane.
func (t *Turnstile) Pass(c Caller, pace Pace, until clock.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	key, lane := lineKey{Caller: c}, int(pace)
	own := t.line(key)
	if own.inside++; own.inside > t.each {
		lane += paces
	}
	t.pass(key, lane, until)
	t.pass(lineKey{Caller{Owner: c.Owner}, true}, lane, until)
	own.inside--
}

func (t *Turnstile) most(key lineKey, now clock.Time) int {
	most := t.each * int(min(max(now.Sub(t.began), t.lasted, usualRound), longestRound)/usualRound)
	if key.wholeOwner {
		return 2 * most
	}
	return most
}

func (t *Turnstile) line(key lineKey) *line {
	if t.lines[key] == nil {
		t.lines[key] = new(line)
	}
	return t.lines[key]
}

// pass lets go of the lock while it waits.
func (t *Turnstile) pass(key lineKey, lane int, until clock.Time) {
	l := t.line(key)
	// A quiet server ends a round only now and then, but before any line is full.
	if t.passed++; t.passed >= t.each && !t.ending {
		t.ending = true
		go t.endRounds()
	}
	if l.queued == 0 && l.passed < t.most(key, clock.Now()) {
		l.passed++
		return
	}
	turn := make(chan struct{})
	l.lanes[lane].waiting = append(l.lanes[lane].waiting, waiter{turn, until})
	l.queued++
	t.mu.Unlock()
	<-turn
	t.mu.Lock()
}

// endRounds goes on until nobody has had to wait.
func (t *Turnstile) endRounds() {
	for more := true; more; {
		t.awaitRound()
		t.mu.Lock()
		now := clock.Now()
		for key, l := range t.lines {
			for l.passed = 0; l.passed < t.most(key, now) && l.queued > 0; l.passed++ {
				close(l.next(now))
			}
			if l.passed == 0 && l.inside == 0 {
				delete(t.lines, key)
			}
		}
		more = len(t.lines) > 0
		t.passed, t.ending, t.began, t.lasted = 0, more, now, now.Sub(t.began)
		t.mu.Unlock()
	}
}
