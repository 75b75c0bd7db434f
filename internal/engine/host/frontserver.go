package host

import (
	"errors"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/budget"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/engine/span"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// findingTime is the work that may go into finding queries' sensors in one turn. That is needed only when the inventory changes.
const findingTime = 5 * time.Millisecond

// frontServer is the span.Server of one coordinator, or of the relay.
type frontServer struct {
	front *Front
	// outcomes wait to be delivered.
	outcomes []outcome

	site        *deal.Vantage
	findingLeft time.Duration
	// These are of the site's present catalog. lengthy is the questions that are being found elsewhere.
	edit    query.Edit
	lengthy map[lengthy]bool
}

type lengthy struct {
	text             string
	skipOutOfService bool
}

type outcome struct {
	ticket uint64
	reply  *api.Reply
	final  bool
}

func (f *Front) deliver(outcomes []outcome) {
	for _, o := range outcomes {
		if o.final {
			f.Reply(o.ticket, o.reply)
		} else {
			f.Fallback(o.ticket, o.reply)
		}
	}
}

func (s *frontServer) Reply(q *span.Query, r *api.Reply, instant clock.Time) {
	if r != nil {
		s.site.Name(s.site.Date(r, instant), s.front.Now(), s.front.replies.Add(1))
	}
	s.outcomes = append(s.outcomes, outcome{q.Ticket, r, true})
}

func (s *frontServer) Fallback(q *span.Query, r *api.Reply, instant clock.Time) {
	s.outcomes = append(s.outcomes, outcome{q.Ticket, s.site.Date(r, instant), false})
}

func (s *frontServer) Coordinate(q *span.Query) {
	if !s.front.coordinate(q) {
		s.Reply(q, nil, clock.Never)
	}
}

func (s *frontServer) startFinding(site *deal.Vantage) {
	if s.site == nil || s.site.Catalog != site.Catalog {
		s.edit, s.lengthy = query.Edit{}, map[lengthy]bool{}
	}
	s.site, s.findingLeft = site, findingTime
}

func (s *frontServer) Find(q *span.Query) bool {
	catalog, key := s.site.Catalog, lengthy{q.Request.Query, q.Request.SkipOutOfService}
	if q.Catalog == catalog {
		return true
	}
	question := catalog.Remembered(key.text, key.skipOutOfService)
	if question == nil && !s.lengthy[key] {
		var err error
		if question, err = catalog.Within(key.text, key.skipOutOfService, &s.findingLeft); err != nil {
			s.lengthy[key] = true // After any other error, the desk's own timer replies.
		}
		if errors.Is(err, query.ErrLengthy) {
			s.front.Resolve(catalog, key.text, key.skipOutOfService)
		}
	}
	if question != nil {
		q.Follow(s.site, question, &s.edit)
	}
	return question != nil
}

// Confirm asks again now and then, since a barrier that began without a majority may never pass.
func (s *frontServer) Confirm(at clock.Time) {
	f := s.front
	last := clock.Time(f.barrierAt.Load())
	if at <= last && s.site.At < last.Add(replica.BeatEvery) || !f.barrierAt.CompareAndSwap(int64(last), int64(clock.Never)) {
		return
	}
	begin := func(n *node.Node, now clock.Time) {
		f.barrierAt.Store(int64(now))
		n.WantBarrier()
	}
	if !f.Offer(0, begin) {
		f.barrierAt.Store(int64(last))
	}
}

func (s *frontServer) Send(server int, m *deal.Message) bool {
	m.Era, m.Fence = s.site.Era, s.site.Fences.Of(m.Partition)
	return s.front.send(server, m)
}

func (s *frontServer) Servers(partition uint64) []int { return s.front.Servers(partition) }

func (s *frontServer) Stretched(partition uint64) *query.Stretched {
	return s.front.Stretched(s.site.Catalog.Slice(partition))
}

func (s *frontServer) Affords(caller deal.Caller, cost float64) bool {
	return s.account(caller).Affords(s.front.Now(), cost)
}

func (s *frontServer) account(caller deal.Caller) *budget.Account {
	return s.front.site.Load().budgets.Of(s.front.Now(), caller.Client, caller.Budget)
}

func (s *frontServer) MayShape(caller deal.Caller, question string, streaming float64) bool {
	return s.account(caller).MayShape(s.front.Now(), question, streaming)
}
