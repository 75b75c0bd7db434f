package httpapi

import (
	"cmp"
	"context"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/desk"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/server/registry"
)

// activeQuery is a query at the desk, with what is needed to send and record its reply.
type activeQuery struct {
	desk.Query
	conn *connection
	// vet, unless it is nil, may turn the question away before it is asked.
	vet func(*query.Question, *api.Request) error
	// letOut is Handler.letOut. It is nil if that has just passed, or the query has no token.
	letOut func(until clock.Time) error
	// watched says that the reply is to name its question.
	watched bool
	// shed says that it has waited at the turnstile for too long to be admitted.
	shed  bool
	reply *api.Reply
	// stamps is nil unless the query is timed.
	stamps *stamps
}

func newQuery(who *registry.Token, conn *connection, request api.Request, sent, received clock.Time) activeQuery {
	request.Client = cmp.Or(request.Client, conn.name)
	return activeQuery{conn: conn, Query: desk.Query{
		Request: request, Owner: who.Name, Rank: who.Priority.Rank(), Budget: who.Budget, Sent: sent, Received: received,
	}}
}

// ask waits, and passes the reply's JSON to deliver before the deadline.
func (qs *Queries) ask(ctx context.Context, q *activeQuery, deliver func([]byte)) error {
	if err := qs.await(ctx, q); err != nil {
		return err
	}
	return qs.deliver(q, deliver)
}

// deliver is for a query that is settled.
func (qs *Queries) deliver(q *activeQuery, send func([]byte)) error {
	var denial error
	if qs.conclude(clock.Now(), q); q.reply != nil && q.letOut != nil {
		denial = q.letOut(q.leavesBy())
	}
	body, err := qs.encode(q, denial)
	ready := clock.Now()
	if err == nil {
		send(body)
	}
	qs.finish(q, q.LateAt(ready))
	return err
}

// await returns nil once q is settled.
func (qs *Queries) await(ctx context.Context, q *activeQuery) error {
	settled := make(chan struct{})
	q.Gone, q.Settled = ctx.Done(), func() { close(settled) }
	entered := make(chan struct{})
	if !qs.enter(clock.Now(), q, func() { close(entered) }) {
		<-entered
	}
	if err := qs.begin(q); err != nil {
		return err
	}
	select {
	case <-settled:
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		return nil
	}
	go func() { // The engine may have yet to let go of it.
		<-settled
		qs.desk.Finish(clock.Now(), &q.Query)
	}()
	return errGone
}

// enter admits or sheds a request of its own, and reports whether it may begin at once. Otherwise it is as for Desk.Enter.
func (qs *Queries) enter(now clock.Time, q *activeQuery, proceed func()) bool {
	if q.New = !qs.Engine.Status().Catalog.Remembers(q.Request.Query, q.Request.SkipOutOfService); q.shed {
		q.Queued = time.Duration(clock.Never)
	}
	return !qs.desk.Admit(now, &q.Query, 1) || qs.desk.Enter(now, &q.Query, proceed)
}

// begin either returns an error, or sees to it that q is settled.
func (qs *Queries) begin(q *activeQuery) error {
	if q.Gone.Closed() { // Even its text is not worth reading.
		qs.desk.Finish(clock.Now(), &q.Query)
		return errGone
	}
	giveUp := q.Received
	if q.Admitted() {
		giveUp = q.ResolveBy()
	}
	question, err := qs.check(q, giveUp, max(giveUp, qs.desk.BarrierBy(&q.Query)))
	if err == nil && q.vet != nil {
		err = q.vet(question, &q.Request)
	}
	if err != nil {
		qs.desk.Finish(clock.Now(), &q.Query)
		return err
	}
	qs.beginWith(clock.Now(), q, question)
	return nil
}

// beginAtOnce is begin for a caller that cannot wait. It reports false, and does nothing, for a query that is mistaken or needs a search.
func (qs *Queries) beginAtOnce(now clock.Time, q *activeQuery) bool {
	if qs.Registry.State().InventoryVersion == 0 {
		return false
	}
	question, err := qs.Engine.Status().Catalog.CheckPausing(&q.Request, func(time.Duration) error { return query.ErrLengthy })
	if err == nil {
		qs.beginWith(now, q, question)
	}
	return err == nil
}

func (qs *Queries) beginWith(now clock.Time, q *activeQuery, question *query.Question) {
	admitted := q.Admitted()
	if admitted {
		q.conn.needed(q.Due())
	}
	if q.Request.Timed {
		qs.time(q)
	}
	if qs.desk.Begin(now, &q.Query, question); admitted {
		qs.lag.sampleWhile(qs.busy)
	}
}

// conclude gives a settled query its reply, unless its caller has gone.
func (qs *Queries) conclude(now clock.Time, q *activeQuery) {
	if q.Abandoned() {
		return
	}
	q.reply = qs.desk.Outcome(now, &q.Query)
	if len(q.reply.Explain) > 0 && q.TooLateToEncode(clock.Now()) {
		q.reply = unexplained(*q.reply)
	}
}

// recordOf names a reply that is final.
func (qs *Queries) recordOf(q *activeQuery) record.Record {
	if q.reply.ID == "" {
		q.reply.ID = qs.ids.next()
	}
	return recordOf(q, q.reply)
}

// encode takes a query that has been concluded, with what letOut gave, and records it.
func (qs *Queries) encode(q *activeQuery, denial error) ([]byte, error) {
	if q.reply == nil {
		return nil, errGone
	}
	if err := q.withhold(denial); err != nil {
		return nil, err
	}
	made := qs.recordOf(q)
	qs.Record.Add(&made)
	reply := *q.reply
	if q.watched {
		reply.Query = q.Request.Query
	}
	if q.stamps != nil {
		reply.Waits = q.waits(clock.Now(), reply.Waits)
	}
	return reply.MarshalJSON()
}

func unexplained(reply api.Reply) *api.Reply {
	reply.Explain, reply.Status, reply.Reason = nil, api.Refusal, api.Overloaded
	if reply.Verdict != "" {
		reply.Verdict = api.Unknown
	}
	return &reply
}

// finish counts a reply that has been written.
func (qs *Queries) finish(q *activeQuery, late bool) {
	now := clock.Now()
	if qs.desk.Finish(now, &q.Query); q.reply != nil {
		qs.metrics.replied(q.reply, now.Sub(q.FirstSent()), late)
	}
}
