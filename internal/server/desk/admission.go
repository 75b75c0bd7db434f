package desk

import (
	"time"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk/timetable"
	"halden.example/bracket/internal/server/share"
)

const (
	// leastPatience is as long as a busy machine may keep any goroutine waiting.
	leastPatience = 20 * time.Millisecond
	// workPerMemory makes a large reply hold more of the limiter's memory, up to mostMemory, which an idle server has room for.
	workPerMemory, mostMemory = 64 * time.Microsecond, 1 << 13
	// A reply's text is in memory textCopies times while it is encoded and sent.
	textCopies = 4
	// tableCost is for each byte of a new question's own tables. It paces them, since the engine keeps each for some seconds after its last query.
	tableCost = 10 * time.Nanosecond
	// mostPaid is how many large questions are remembered as paid for.
	mostPaid = 1 << 14
)

// Admit reports false if a query's caller is over its share of memory, or could get no place at the gate. That needs no look at the question.
// One that has queued for long is shed whoever sent it, or it and those behind it would be late.
func (d *Desk) Admit(now clock.Time, q *Query, memory int) bool {
	q.place, q.startAt = share.Place{Caller: q.Caller(), New: q.New}, q.Sent
	if q.work = (share.Work{Caller: q.Caller()}); q.queuedTooLong() || !d.gateAccepts(now, q) {
		d.shed.Add(1)
		return false
	}
	q.work.Memory = memory
	return d.reserve(now, q, &q.work)
}

// queuedTooLong also spares the shortest deadlines on its connection. Otherwise the long ones would keep up a backlog that made those late.
func (q *Query) queuedTooLong() bool {
	patience := func(deadlineMs int) time.Duration { return max(leastPatience, milliseconds(deadlineMs)/8) }
	return q.Queued > patience(q.Request.DeadlineMs) || q.ShortestMs > 0 && q.Queued > 2*patience(q.ShortestMs)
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

// Finish frees what a query was admitted with, once its Outcome has been sent, or if it is to have none.
func (d *Desk) Finish(now clock.Time, q *Query) {
	if q.ticket == 0 { // Otherwise it left the gate before it was settled.
		d.mutex.Lock()
		d.gate.Leave(now, &q.place)
		d.mutex.Unlock()
	}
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
	// A selection is known by its first set, which the questions about it share.
	size, selection := q.question.Size, q.question.Sets[0]
	return d.hold(now, q, selection, size.SelectionBytes) && d.hold(now, q, q.question, size.OwnBytes+bytesPerGroup*len(q.question.Sets)) &&
		(size.OwnBytes <= fewBytes || d.payForTables(now, q))
}

// payForTables charges for a question's own, unless some query has paid for those.
func (d *Desk) payForTables(now clock.Time, q *Query) bool {
	question := weak.Make(q.question)
	if _, paid := d.paid.Get(question); paid {
		return true
	}
	if !d.reserve(now, q, &share.Work{Caller: q.work.Caller, Cost: time.Duration(q.question.Size.OwnBytes) * tableCost, Kind: share.Tables}) {
		return false
	}
	d.paid.Add(question, struct{}{})
	return true
}

type receipts = lru.Cache[any, struct{}]

func newReceipts() *receipts {
	cache, _ := lru.New[any, struct{}](mostPaid) // It fails only for a size below 1.
	return cache
}
