package span

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

// A query with an age goes through the same stages as on a lone server. Its rounds about earlier instants only ever answer.
// The coordinator cannot see the evidence, so it looks back to the instant that last answered the question, or else guesses.

const (
	// Stations that are being asked have mostly vouched for an instant that is vouchedAfter old.
	vouchedAfter = 400 * time.Millisecond
	// lookPatience is the longest that a round which looks back waits for a partition.
	lookPatience = 50 * time.Millisecond
	// keptFor leaves a replica the time to read an instant before it gives up that evidence.
	keptFor = stills.Age - 2*handOver
)

// Aged is what a query with an age has besides. The zero value is for one without.
type Aged struct {
	Stage stills.Stage
	// Still is the latest, if HasStill.
	Still    clock.Time
	HasStill bool
	// Gathers says that nobody awaits the reply. Recurs says that the question is gathered at each still.
	Gathers, Recurs bool
	// lookedTwice says that it has been sent to look back again.
	lookedTwice bool
}

// told is what a replica needs to know of that.
func (q *Query) told(now clock.Time) deal.Aged {
	told := deal.Aged{Some: q.Request.MaxAgeMs > 0, Stage: uint8(q.Stage), Recurs: q.Recurs || q.Gathers}
	if q.HasStill {
		told.SinceStill = max(1, now.Sub(q.Still))
	}
	return told
}

// told is for a round that begins. It is as fresh as the freshest of its waiters.
func (r *round) told(now clock.Time) (told deal.Aged) {
	told.Stage = uint8(stills.LookingBack)
	for _, q := range r.waiters {
		own := q.told(now)
		told = deal.Aged{Some: told.Some || own.Some, Stage: min(told.Stage, own.Stage), Recurs: told.Recurs || own.Recurs, SinceStill: own.SinceStill}
	}
	return told
}

// agedKey keeps apart the queries whose instants differ.
type agedKey struct {
	stage    stills.Stage
	maxAgeMs int
}

func (q *Query) agedKey() agedKey {
	if q.Stage.Fresh() {
		return agedKey{}
	}
	return agedKey{q.Stage, min(q.Request.MaxAgeMs, int(stills.Age.Milliseconds()))}
}

// oldestFor needs a barrier to have passed since the query came.
func (c *Coordinator) oldestFor(now clock.Time, q *Query) clock.Time {
	sent := clock.NoLater(q.Arrived, -q.age())
	return max(min(q.Arrived, waiting.Oldest(sent, &q.Request).Add(c.site.Confirmed.Hidden)), c.site.EditedAt, c.site.Since, now.Add(-keptFor))
}

// earlierFor is instantFor at a stage that is not fresh.
func (c *Coordinator) earlierFor(now clock.Time, q *Query) clock.Time {
	oldest := c.oldestFor(now, q)
	switch answered, known := c.answered[q.Question.Key]; {
	case q.Stage == stills.AtStill:
		return max(q.Still, oldest)
	case known && answered >= oldest:
		return answered
	case q.Recurs && !q.lookedTwice && q.Still >= oldest:
		return q.Still
	}
	return max(oldest, now.Add(-vouchedAfter))
}

// noteAnswer remembers an instant for later queries, if the replicas have done so too.
func (c *Coordinator) noteAnswer(r *round) {
	if r.open.Aged.Some {
		c.answered[r.Question.Key] = r.instant
	}
}

// whole reports whether every partition has told of the round's instant.
func (r *round) whole() bool {
	return r.joined && !r.any(func(s *share) bool { return !s.live() })
}

// settleEarlier is settle for a round that is not fresh. It sends on the waiters that it will not answer.
func (c *Coordinator) settleEarlier(now clock.Time, r *round, final bool) {
	if !r.passed && c.site.InTouch {
		return
	}
	plight := r.plight()
	r.dropWaiters(func(q *Query) bool {
		if r.passed && r.whole() && r.meets(q) && c.answerEarlier(now, r, q, plight) {
			return true
		}
		next, ends := stills.Quietly, false
		if r.joined && q.Stage == stills.AtStill {
			next, ends = r.attemptOf(q).Judge(now, r.Arithmetic, len(r.groups), func(set int) *tally.Total { return &r.groups[set].total })
		}
		if ends = ends || final || q.Gathers && plight.AskedFresh; ends {
			c.sendOn(now, r, q, next)
		}
		return ends
	})
}

func (c *Coordinator) answerEarlier(now clock.Time, r *round, q *Query, plight stills.Plight) bool {
	reply := r.bounds(now, q, false)
	if reply.Status != api.Answer {
		return false
	}
	if c.noteAnswer(r); q.Gathers {
		return true
	}
	if q.Stage == stills.LookingBack && r.shares[0].wanted == nil {
		// Beside fresh queries, it depends on the bands of every sample as they do.
		if q.nextStage(now, plight) <= stills.BesideFresh {
			r.shareDemand(c.server)
		}
	}
	waiting.DateEarlier(reply, q.Arrived.Add(r.hidden), r.instant)
	c.finish(r, q, reply)
	q.send(c.site, c.server, reply, r.instant)
	return true
}

// leaveEarlier sends on the waiters for which such a round has no more time, or no more to give.
func (c *Coordinator) leaveEarlier(now clock.Time, r *round) {
	over := r.any(func(s *share) bool { return s.hopeless && !s.disowned || s.shed })
	if r.lane.stage == stills.LookingBack {
		over = over || r.joined && r.passed && !r.any((*share).behind) || now.Sub(r.opensAt) >= min(lookPatience, r.open.Deadline/8)
	}
	r.dropWaiters(func(q *Query) bool {
		attempt, next := r.attemptOf(q), stills.Quietly
		if !over && now < attempt.LeaveBy().Add(-2*handOver) {
			return false
		}
		if !r.whole() {
			next = attempt.Blocked(now)
		}
		c.sendOn(now, r, q, next)
		return true
	})
}

func (r *round) attemptOf(q *Query) *stills.Attempt {
	attempt := &stills.Attempt{Request: &q.Request, Goal: q.goal(), Gathers: q.Gathers, Recurs: q.Recurs, Instant: r.instant, ReplyBy: q.ReplyBy}
	for i := range r.shares {
		for k := 0; r.shares[i].report != nil && k < len(r.shares[i].Groups); k++ {
			attempt.Batch = max(attempt.Batch, r.shares[i].report.Groups[k].Batch)
		}
	}
	return attempt
}

// plight lacks the still, which each waiter has.
func (r *round) plight() stills.Plight {
	fresh := 0
	for i := range r.shares {
		if report := r.shares[i].report; report != nil && report.AskedFresh {
			fresh++
		}
	}
	return stills.Plight{Periodic: r.Question.Periodic, AskedFresh: stills.MuchOf(fresh, 0, len(r.shares))}
}

func (q *Query) nextStage(now clock.Time, plight stills.Plight) stills.Stage {
	if plight.Still = stills.None; q.HasStill {
		plight.Still = q.Still
	}
	return plight.Next(now, &q.Request)
}

// sendOn has a query start again at its next stage.
func (c *Coordinator) sendOn(now clock.Time, r *round, q *Query, afterStill stills.Stage) {
	answered, known := c.answered[r.Question.Key]
	switch {
	case q.Gathers:
		return
	case q.Stage == stills.AtStill:
		q.Stage = afterStill
	case !r.whole():
		q.Stage = stills.AsFresh
	case known && answered == r.instant && !q.lookedTwice && now.Sub(answered) > vouchedAfter && (r.plight().AskedFresh || !stills.Serve(&q.Request)):
		q.lookedTwice = true
		delete(c.answered, r.Question.Key)
	default:
		q.Stage, q.Still = q.nextStage(now, r.plight()), stills.Awaited(now, q.Still, &q.Request, q.ReplyBy.Sub(now))
	}
	// A gathering has told the policy of a question that recurs.
	q.noted = q.Stage == stills.Quietly || q.Stage == stills.AtStill && q.Recurs
	if q == r.payer {
		r.charge(new(Query)) // Its next round must not count these probes again.
	}
	c.Ask(q)
}

// Gather passes on a query that nobody awaits. If it is lost, its question's callers gather for themselves.
func (r *Relay) Gather(now clock.Time, q *Query) {
	partition := q.parts()[0].Partition
	if servers := r.rank(now, q.Question.Key, partition, r.server.Servers(partition)); len(servers) > 0 && !q.Question.Respelt {
		r.last.Number++
		r.server.Send(servers[0], &deal.Message{Partition: partition, Round: r.last, Ask: &deal.Ask{Request: q.Request, Caller: q.Caller, Left: q.ReplyBy.Sub(now), Aged: q.told(now)}})
	}
}
