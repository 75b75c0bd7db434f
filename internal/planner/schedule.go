package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/query"
)

// When there is more to do than fits a slice, work that can wait gives way to work that cannot, large work to small,
// and callers that have used much time to those that have used little.

const (
	// A query needs promptTime for its barrier, a vouch and a batch of probes. Each step of its round can wait for one
	// part in slackShare of the rest, so a planner that is behind looks at a round only a few times.
	promptTime = 150 * time.Millisecond
	slackShare = 3
	// mostSlack keeps a long deadline from counting for more against a caller than a flood's use of time does.
	mostSlack = 300 * time.Millisecond
	// Work counts as workWeight times as much slack, so that many small rounds do not miss their deadlines behind a large one.
	workWeight = 10
	// Reading a sensor takes about sensorTime.
	sensorTime = 40 * time.Nanosecond
)

// task is a look at a round, or else the opening of its lane's next.
type task struct {
	round *round
	lane  *lane
	turn  time.Duration
}

// slack is how much longer work can wait that has been ready since then.
func slack(now, ready, replyBy clock.Time) time.Duration {
	return min(max(0, ready.Add((replyBy.Sub(ready)-promptTime)/slackShare).Sub(now)), mostSlack)
}

// turn is lower for a waiter that should go sooner. One that has been begun on goes first, so that no work is wasted.
func (w *waiter) turn(now clock.Time) time.Duration {
	if w.rounds > 0 {
		return 0
	}
	return slack(now, w.arrived, w.replyBy) + w.payer.name.used + w.clientUsed()
}

func (w *waiter) clientUsed() time.Duration {
	return time.Duration(math.Ldexp(float64(w.payer.client.used), -w.Priority))
}

func openingTime(q *query.Question) (t time.Duration) {
	for _, set := range q.Sets {
		t += time.Duration(len(set.Members)) * sensorTime
	}
	return t
}

// work does the tasks that are due, for about one slice of time, and reports whether it left any.
func (p *Planner) work(now, touchedAt clock.Time) (behind bool) {
	tasks := p.dueLanes(now, touchedAt, p.dueRounds(now, p.tasks[:0]))
	slices.SortStableFunc(tasks, func(a, b task) int { return cmp.Compare(a.turn, b.turn) })
	opened, resumed := false, false
	p.pauseAt, p.paused = p.shares.began.Add(p.shares.slice), false
	for _, t := range tasks {
		// One round is opened whatever the time, or those under way could keep all others out. So too, one step goes on.
		noRoom := p.paused && p.isLarge(t.lane)
		switch r, spent := t.round, p.shares.spent() || noRoom; {
		case r != nil && r.step != nil:
			if behind = true; !spent || !resumed {
				p.resume(now, r)
				resumed = true
			}
		case r != nil && spent && now < r.replyBy:
			behind = true
		case r != nil && spent && r.took > shortestSlice/2:
			// Last looks at many large rounds would make every other query late. Those that are overdue end as they stand.
			p.refuseOverdue(now, r)
			behind = true
		case r != nil:
			p.start(now, r, (*Planner).look)
		case spent && opened || noRoom:
			behind = true
		default:
			p.open(now, t.lane)
			opened = true
		}
	}
	clear(tasks)
	p.tasks = tasks
	p.rounds = slices.DeleteFunc(p.rounds, func(r *round) bool { return len(r.waiters) == 0 && r.step == nil })
	p.queued = slices.DeleteFunc(p.queued, func(l *lane) bool {
		l.queued = len(l.waiters) > 0
		return !l.queued
	})
	return behind || p.paused
}

func (p *Planner) dueRounds(now clock.Time, tasks []task) []task {
	for _, r := range p.rounds {
		if r.step != nil {
			tasks = append(tasks, task{round: r, lane: r.lane, turn: r.step.turn(now, r)})
		} else if now >= r.nextLook || p.checkHasCome(r) {
			tasks = append(tasks, task{round: r, lane: r.lane, turn: slack(now, r.nextLook, r.replyBy) + workWeight*r.took})
		}
	}
	return tasks
}

// dueLanes counts use of time from that of the client that has used least, so that a lone client is not held back for it.
func (p *Planner) dueLanes(now, touchedAt clock.Time, tasks []task) []task {
	first, least := len(tasks), time.Duration(math.MaxInt64)
	for _, l := range p.queued {
		if w := p.screen(now, l, touchedAt); w != nil && now >= l.nextRound {
			tasks, least = append(tasks, task{lane: l, turn: w.turn(now) + workWeight*l.openingTime}), min(least, w.clientUsed())
		}
	}
	for i := first; i < len(tasks); i++ {
		tasks[i].turn -= least
	}
	return tasks
}
