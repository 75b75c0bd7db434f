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
	"halden.example/bracket/internal/server/rpc"
)

// The token of a query that has waited over recheckAfter is checked again before its reply is sent.
const recheckAfter = 50 * time.Millisecond

// activeQuery is a query at the desk, with what is needed to send and record its reply.
type activeQuery struct {
	desk.Query
	conn *connection
	// gone is closed when the client no longer waits.
	gone <-chan struct{}
	// vet, unless it is nil, may turn the question away before it is asked.
	vet func(*query.Question, *api.Request) error
	// revoked, unless it is nil, returns an error if the caller's token has stopped working.
	revoked func() error
	// watched says that the reply is to name its question.
	watched bool
	reply   *api.Reply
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
	body, err := qs.encode(clock.Now(), q)
	ready := clock.Now()
	if err == nil {
		deliver(body)
	}
	qs.finish(q, q.LateAt(ready))
	return err
}

// await returns nil once q is settled.
func (qs *Queries) await(ctx context.Context, q *activeQuery) error {
	settled := make(chan struct{})
	q.gone, q.Settled = ctx.Done(), func() { close(settled) }
	q.New = !qs.Engine.Status().Catalog.Remembers(q.Request.Query, q.Request.SkipOutOfService)
	now, entered := clock.Now(), make(chan struct{})
	if qs.desk.Admit(now, &q.Query, desk.RequestCost, 1) && !qs.desk.Enter(now, &q.Query, func() { close(entered) }) {
		<-entered
	}
	if err := qs.begin(q); err != nil {
		return err
	}
	select {
	case <-settled:
		return nil
	case <-ctx.Done():
		qs.desk.Abandon(clock.Now(), &q.Query)
		<-settled
		qs.desk.Finish(clock.Now(), &q.Query)
		// The client has gone, as the loser of a hedged pair does. That is not a refusal.
		return rpc.Unavailable("the client closed the connection")
	}
}

// begin either returns an error, or sees to it that q is settled.
func (qs *Queries) begin(q *activeQuery) error {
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
	admitted := q.Admitted()
	if admitted {
		q.conn.needed(q.Due())
	}
	if qs.desk.Begin(clock.Now(), &q.Query, question); admitted {
		qs.lag.sampleWhile(qs.busy)
	}
	return nil
}

// conclude gives a settled query its reply, and returns the record of that.
func (qs *Queries) conclude(now clock.Time, q *activeQuery) record.Record {
	q.reply = qs.desk.Outcome(now, &q.Query)
	if len(q.reply.Explain) > 0 && q.TooLateToEncode(clock.Now()) {
		q.reply = unexplained(*q.reply)
	}
	if q.reply.ID == "" {
		q.reply.ID = qs.ids.next()
	}
	return recordOf(q, q.reply)
}

// encode concludes a query and records it.
func (qs *Queries) encode(now clock.Time, q *activeQuery) ([]byte, error) {
	made := qs.conclude(now, q)
	if q.revoked != nil && now.Sub(q.Received) > recheckAfter {
		if err := q.revoked(); err != nil {
			return nil, err
		}
	}
	qs.Record.Add(&made)
	reply := *q.reply
	if q.watched {
		reply.Query = q.Request.Query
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
	qs.desk.Finish(now, &q.Query)
	qs.metrics.replied(q.reply, now.Sub(q.FirstSent()), late)
}
