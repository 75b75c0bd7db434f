package desk

import (
	"time"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk/timetable"
	"halden.example/bracket/internal/server/share"
)

// LineCost and RequestCost are what a small query costs a server, engine included, on a stream and as a request of its own.
const LineCost, RequestCost = 15 * time.Microsecond, 60 * time.Microsecond

const (
	// wasteCost is for a query that was admitted, but that the engine had no time for. It shows that the costs above are too low just now.
	wasteCost = 300 * time.Microsecond
	// workPerMemory makes a large reply hold more of the limiter's memory, up to mostMemory, which an idle server has room for.
	workPerMemory, mostMemory = 64 * time.Microsecond, 1 << 13
	// firstPlanCost is for each sensor of a selection that is new. It is twice what BenchmarkNewQuestion gives for a sum with probes,
	// since one goroutine pays it and the limiter counts several cores. Selections of up to fewSensors cost about what their query does.
	firstPlanCost, fewSensors = 250 * time.Nanosecond, 4000
	// A reply's text is in memory textCopies times while it is encoded and sent.
	textCopies = 4
	// tableCost is for each byte of a new question's own tables. It paces them, since the engine keeps each for some seconds after its last query.
	tableCost = 10 * time.Nanosecond
	// mostPaid is how many large selections and questions are remembered as paid for.
	mostPaid = 1 << 14
)

// Admit charges the caller for a query, and reports false if it is over its share. That needs no look at the question.
func (d *Desk) Admit(now clock.Time, q *Query, cost time.Duration, memory int) bool {
	q.work = share.Work{Caller: q.Caller(), Cost: cost, Memory: memory}
	q.startAt = q.Sent
	return d.reserve(now, q, &q.work)
}

// reserve lets work wait for a quarter of the time that its query has left.
func (d *Desk) reserve(now clock.Time, q *Query, work *share.Work) bool {
	wait, ok := d.limiter.Admit(now, work, max(0, q.Due().Sub(now))/4)
	if !ok {
		work.Memory = 0
		d.shed.Add(1)
	}
	q.startAt = max(q.startAt, now.Add(wait))
	return ok
}

// Shed counts the queries whose callers were over their share.
func (d *Desk) Shed() uint64 { return d.shed.Load() }

// Finish is for a query whose Outcome has been sent. If the engine had no time for it, the caller's next queries are
// shed on arrival, which is ten times cheaper, until those that are admitted get an answer again.
func (d *Desk) Finish(now clock.Time, q *Query) {
	if q.hadTurn && WasShed(q.reply) {
		d.limiter.Admit(now, &share.Work{Caller: q.work.Caller, Cost: wasteCost}, q.times.Deadline)
	}
	d.Release(q)
}

// Release frees the memory that a query was admitted with. It is for one that gets no reply, in place of Finish.
func (d *Desk) Release(q *Query) {
	for _, work := range [...]*share.Work{&q.work, &q.replyWork} {
		if work.Memory > 0 {
			d.limiter.Release(work)
		}
	}
	for _, h := range q.holdings {
		d.letGo(h)
	}
	q.holdings = nil
}

// admitQuestion charges for what the question adds to an admitted query.
func (d *Desk) admitQuestion(now clock.Time, q *Query) bool {
	if work := q.times.Work; work > workPerMemory {
		q.replyWork = share.Work{Caller: q.work.Caller, Cost: work, Memory: min(max(int(work/workPerMemory), textCopies*q.times.Text/bytesPerMemory), mostMemory)}
		if work > timetable.LongestBriefReply {
			q.replyWork.Kind = share.LongReply
		}
		if !d.reserve(now, q, &q.replyWork) {
			return false
		}
	}
	sensors := 0
	for _, set := range q.question.Sets {
		sensors += set.Size()
	}
	// A selection is known by its first set, which the questions about it share.
	size, selection := q.question.Size, q.question.Sets[0]
	return d.hold(now, q, selection, size.SelectionBytes) && d.hold(now, q, q.question, size.OwnBytes+bytesPerGroup*len(q.question.Sets)) &&
		(sensors <= fewSensors || d.payOnce(now, q, weak.Make(selection), time.Duration(sensors)*firstPlanCost)) &&
		(size.OwnBytes <= fewBytes || d.payOnce(now, q, weak.Make(q.question), time.Duration(size.OwnBytes)*tableCost))
}

// payOnce charges for what a weak pointer names, unless some query has paid for that.
func (d *Desk) payOnce(now clock.Time, q *Query, what any, cost time.Duration) bool {
	if _, paid := d.paid.Get(what); paid {
		return true
	}
	if !d.reserve(now, q, &share.Work{Caller: q.work.Caller, Cost: cost, Kind: share.FirstPlan}) {
		return false
	}
	d.paid.Add(what, struct{}{})
	return true
}

type receipts = lru.Cache[any, struct{}]

func newReceipts() *receipts {
	cache, _ := lru.New[any, struct{}](mostPaid) // It fails only for a size below 1.
	return cache
}
