package httpapi

import (
	"context"
	"sync"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/standing"
)

// AskRound asks a round's question and its side queries at once, so that they share their probes and their deadline.
func (h *Handler) AskRound(ctx context.Context, round *standing.Round) (reply *api.Reply, record func(), err error) {
	var limits standing.Limits
	if round.NeedsLimits() {
		if question, err := (adminHost{h}).Check(round.Question.Request); err == nil { // The round itself tells of a mistake.
			limits = standing.LimitsOf(question)
		}
	}
	sides := round.Sides(limits)
	var asking sync.WaitGroup
	for i := range sides {
		asking.Go(func() {
			if reply, record, err := h.Queries.askForStanding(ctx, sides[i].Request, round.Question.EveryMs); err == nil {
				sides[i].Reply = reply
				record()
			}
		})
	}
	question := round.Question
	question.List = question.List || question.Each // A sensor that makes it say yes has its alarm, whatever the side queries see.
	reply, record, err = h.Queries.AskStanding(ctx, &question)
	asking.Wait()
	if round.Weigh(reply, sides); reply != nil && question.List != round.Question.List {
		reply = new(*reply)
		reply.Certain, reply.Possible, reply.Listed = nil, nil, nil
	}
	return reply, record, err
}

// AskStanding asks a standing question once. It is an ordinary query, with all its promises.
// The reply enters the history only once record is called.
func (qs *Queries) AskStanding(ctx context.Context, question *api.Standing) (reply *api.Reply, record func(), err error) {
	request := question.Request
	request.Client = question.Name
	reply, record, err = qs.askForStanding(ctx, request, question.EveryMs)
	// How many sensors certain and possible name is known only now. The rest of the reply must not be lost for them.
	if err == nil && standing.ListBytes(reply) > 2*standing.MaxListBytes {
		reply = new(*reply)
		reply.Certain, reply.Possible = nil, nil
	}
	return reply, record, err
}

func (qs *Queries) askForStanding(ctx context.Context, request api.Request, everyMs int) (reply *api.Reply, record func(), err error) {
	now := clock.Now()
	q := newQuery(standingCaller, new(connection), request, now, now)
	q.vet = admin.CheckStandingLists
	if err := qs.await(ctx, &q); err != nil {
		return nil, nil, err
	}
	qs.conclude(clock.Now(), &q)
	if qs.finish(&q, q.LateAt(clock.Now())); q.reply == nil {
		return nil, nil, errGone
	}
	made := qs.recordOf(&q)
	made.EveryMs = everyMs
	return q.reply, func() { qs.Record.Add(&made) }, nil
}
