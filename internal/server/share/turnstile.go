package share

import (
	"container/heap"
	"sync"
	"time"

	"halden.example/bracket/internal/base/cores"
	"halden.example/bracket/internal/model/clock"
)

const (
	// longestAside is how long a request that has waited too long gives way to those that can still be of use.
	longestAside = 2 * time.Second
	// A round that lasts longer than usualRound passes more, in proportion, up to longestRound. Otherwise a
	// server that is kept from its cores by something else would hold up callers who are no burden.
	usualRound, longestRound = 8 * time.Millisecond, 128 * time.Millisecond
	// A round sheds up to shedsEach for each request that a name may pass in a usual one. So a part of the time is always left for answers.
	shedsEach = 4
)

// Turnstile keeps a flood of requests out of Go's own queue for the cores, where everyone would wait behind it.
// In each round it lets only a few of each caller's pass, and sheds those whose time is nearly up. A round ends when all else has had a turn,
// so rounds are as quick as the machine is free, and no cost need be guessed.
type Turnstile struct {
	each       int
	awaitRound func()

	mu    sync.Mutex
	lines map[lineKey]*line
	// expiring has the visits that wait and can still be shed in time, soonest first.
	expiring visits
	passed   int
	ending   bool
	// This round began then, and the one before lasted that long.
	began  clock.Time
	lasted time.Duration
}

// Visit is one request's at a Turnstile. Its caller fills in the exported fields.
type Visit struct {
	Caller
	Pace Pace
	// After AsideAt it gives way to newer requests in its lane. From ShedAt it is shed, unless that cannot be done by Due.
	AsideAt, ShedAt, Due clock.Time
	// Proceed is called once a visit that had to wait has passed or been shed. It must neither wait nor call the turnstile.
	Proceed func(shed bool)

	lane int
	// own is its name's line. It waits in that or its owner's, or else in is nil.
	own, in *line
	// index is its place in expiring, or -1.
	index int
}

type lineKey struct {
	Caller
	wholeOwner bool
}

// line serves its lanes in turn, so that a caller who is unlike a flood does not queue behind it, even under the same token or name.
type line struct {
	wholeOwner     bool
	passed, queued int
	// inside counts a name's requests that are here or in its owner's line.
	inside int
	// Each pace has a lane for names that have few requests inside, and one for those that have many. It is nil until one has had to wait.
	lanes *[2 * paces]lane
	last  int
}

// lane may still hold visits that have been shed.
type lane struct{ waiting, aside []waiter }

type waiter struct {
	*Visit
	// until is when it is set aside, and after that when it goes first.
	until clock.Time
}

// next needs somebody to be queued.
func (l *line) next(now clock.Time) *Visit {
	for {
		l.last = (l.last + 1) % len(l.lanes)
		if v := l.lanes[l.last].next(now); v != nil {
			return v
		}
	}
}

// next lets newer requests go first. In the plain order of arrival, all of a flood would be refused or late, and not only its excess.
func (l *lane) next(now clock.Time) *Visit {
	for len(dropShed(&l.waiting)) > 0 && l.waiting[0].until < now {
		l.aside = append(l.aside, waiter{pop(&l.waiting), now.Add(longestAside)})
	}
	switch aside := dropShed(&l.aside); {
	case len(aside) > 0 && (len(l.waiting) == 0 || aside[0].until < now):
		return pop(&l.aside)
	case len(l.waiting) > 0:
		return pop(&l.waiting)
	}
	return nil
}

func pop(queue *[]waiter) *Visit {
	first := (*queue)[0].Visit
	(*queue)[0], *queue = waiter{}, (*queue)[1:]
	return first
}

func dropShed(queue *[]waiter) []waiter {
	for len(*queue) > 0 && (*queue)[0].in == nil {
		pop(queue)
	}
	return *queue
}

// TurnstileForThisMachine lets a name pass about half a millisecond of work for each core in a round.
func TurnstileForThisMachine(awaitRound func()) *Turnstile {
	return NewTurnstile(16*cores.Count(), awaitRound)
}

// NewTurnstile lets each name pass that often in a round, and its owner twice as often.
// awaitRound returns when the work of those that have passed has had its turn.
func NewTurnstile(each int, awaitRound func()) *Turnstile {
	return &Turnstile{each: each, awaitRound: awaitRound, lines: map[lineKey]*line{}, began: clock.Now()}
}

// Enter reports whether a visit has passed at once, which it does unless its caller has had its part of this round.
func (t *Turnstile) Enter(now clock.Time, v *Visit) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	v.own, v.lane, v.index = t.line(lineKey{Caller: v.Caller}), int(v.Pace), -1
	if v.own.inside++; v.own.inside > t.each {
		v.lane += paces
	}
	// A quiet server ends a round only now and then, but before any line is full.
	if t.passed += 2; t.passed >= t.each && !t.ending {
		t.ending = true
		go t.endRounds()
	}
	if t.pass(now, v, v.own) && t.pass(now, v, t.ownersLine(v)) {
		v.own.inside--
		return true
	}
	heap.Push(&t.expiring, v)
	return false
}

// Pass is Enter for a goroutine that can wait.
func (t *Turnstile) Pass(v Visit) (shed bool) {
	proceed := make(chan bool, 1)
	v.Proceed = func(shed bool) { proceed <- shed }
	return !t.Enter(clock.Now(), &v) && <-proceed
}

func (t *Turnstile) most(now clock.Time, wholeOwner bool) int {
	most := t.each * int(min(max(now.Sub(t.began), t.lasted, usualRound), longestRound)/usualRound)
	if wholeOwner {
		return 2 * most
	}
	return most
}

func (t *Turnstile) line(key lineKey) *line {
	l := t.lines[key]
	if l == nil {
		l = &line{wholeOwner: key.wholeOwner}
		t.lines[key] = l
	}
	return l
}

func (t *Turnstile) ownersLine(v *Visit) *line { return t.line(lineKey{Caller{Owner: v.Owner}, true}) }

// pass queues a visit in a line that has no room for it.
func (t *Turnstile) pass(now clock.Time, v *Visit, l *line) bool {
	if l.queued == 0 && l.passed < t.most(now, l.wholeOwner) {
		l.passed++
		return true
	}
	if l.lanes == nil {
		l.lanes = new([2 * paces]lane)
	}
	l.lanes[v.lane].waiting = append(l.lanes[v.lane].waiting, waiter{v, v.AsideAt})
	v.in = l
	l.queued++
	return false
}

// endRounds goes on until nobody has had to wait.
func (t *Turnstile) endRounds() {
	for more := true; more; {
		t.awaitRound()
		t.mu.Lock()
		now := clock.Now()
		t.shed(now)
		t.open(now, true)
		t.open(now, false)
		more = len(t.lines) > 0
		t.passed, t.ending, t.began, t.lasted = 0, more, now, now.Sub(t.began)
		t.mu.Unlock()
	}
}

func (t *Turnstile) shed(now clock.Time) {
	for left := shedsEach * t.each; left > 0 && len(t.expiring) > 0 && t.expiring[0].ShedAt <= now; {
		if v := heap.Pop(&t.expiring).(*Visit); now < v.Due {
			v.in.queued--
			t.leave(v, true)
			left--
		}
	}
}

// open begins a new round for the owners' lines, or for the names', which lead to those.
func (t *Turnstile) open(now clock.Time, owners bool) {
	for key, l := range t.lines {
		if l.wholeOwner != owners {
			continue
		}
		for l.passed = 0; l.passed < t.most(now, owners) && l.queued > 0; l.passed++ {
			v := l.next(now)
			if l.queued--; owners || t.pass(now, v, t.ownersLine(v)) {
				t.leave(v, false)
			}
		}
		if l.passed == 0 && l.inside == 0 {
			delete(t.lines, key)
		}
	}
}

func (t *Turnstile) leave(v *Visit, shed bool) {
	if v.in = nil; v.index >= 0 {
		heap.Remove(&t.expiring, v.index)
	}
	v.own.inside--
	v.Proceed(shed)
}

// visits is for container/heap.
type visits []*Visit

func (q visits) Len() int           { return len(q) }
func (q visits) Less(i, j int) bool { return q[i].ShedAt < q[j].ShedAt }

func (q visits) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *visits) Push(v any) {
	v.(*Visit).index = len(*q)
	*q = append(*q, v.(*Visit))
}

func (q *visits) Pop() any {
	last := len(*q) - 1
	v := (*q)[last]
	(*q)[last], *q, v.index = nil, (*q)[:last], -1
	return v
}
