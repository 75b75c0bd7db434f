package span

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

// Relay passes each query that lies within one partition to a replica, which plans it as a lone server would.
// It tries only once. After any trouble it hands the query on, since a coordinator can try the other replicas, or do without them all.
// It is not safe for concurrent use.
type Relay struct {
	server Server
	*roster
	// last names the latest query.
	last   deal.Round
	inHand map[uint64]*relayed
	lines  []*line
	// held is those that have a message for which the site's barrier has yet to pass.
	held  []*relayed
	sweep waiting.Sweep
	// recallAt is when next to call the partitions that owe an answer.
	recallAt clock.Time
}

type relayed struct {
	*Query
	partition, number uint64
	sentAt, closeAt   clock.Time
	// news is nil unless it is held. It left server from no earlier than leftAt, and its instant was no later than newsAt.
	news           *deal.Reply
	newsAt, leftAt clock.Time
	from           int
	done           bool
}

func (q *relayed) answered() bool { return q.done || q.news != nil && q.news.Final }

// earliestLeaving takes a reply to have used the whole round trip, since its samples age on the way.
func (q *relayed) earliestLeaving(now clock.Time, m *deal.Reply) clock.Time {
	if m.Asked == 0 {
		return now
	}
	return min(now, q.sentAt.Add(m.Sent.Sub(m.Asked)))
}

// line is the queries that one replica has been sent, oldest first. Some may have been answered since the last tick.
type line struct {
	address
	*record
	queries []*relayed
	// calledAt is when the roll was last called. owedSince is Never, or when the first call left that has had no answer.
	calledAt, owedSince clock.Time
}

// NewRelay is for server self. No coordinator or relay, nor an earlier start of this one, may have had its id.
func NewRelay(id uint64, self int, server Server) *Relay {
	return &Relay{server: server, roster: newRoster(self), last: deal.Round{Coordinator: id}, inHand: map[uint64]*relayed{}, recallAt: -clock.Never}
}

// Pending is the number of queries in hand.
func (r *Relay) Pending() int { return len(r.inHand) }

func (r *Relay) lineTo(to address) *line {
	i := slices.IndexFunc(r.lines, func(l *line) bool { return l.address == to })
	if i < 0 {
		i, r.lines = len(r.lines), append(r.lines, &line{address: to, record: r.of(to.partition, to.server), calledAt: -clock.Never / 2, owedSince: clock.Never})
	}
	return r.lines[i]
}

// Ask takes a query that has one part. A Tick must have come before.
func (r *Relay) Ask(now clock.Time, q *Query) {
	partition := q.parts()[0].Partition
	servers := r.rank(now, q.Question.Key, partition, r.server.Servers(partition))
	if len(servers) == 0 || q.Question.Respelt { // Only a round shows whether the replica takes the same sensors.
		r.server.Coordinate(q)
		return
	}
	to := servers[0]
	ask := &deal.Ask{Request: q.Request, Caller: q.Caller, Left: q.ReplyBy.Sub(now), Overtime: q.LastBy.Sub(q.ReplyBy), Aged: q.told(now)}
	if to != r.self {
		ask.Left -= r.trip(to) + handOver
	}
	if q.Floor != clock.Never {
		ask.Floor = now.Sub(q.Floor)
	}
	r.last.Number++
	if !r.server.Send(to, &deal.Message{Partition: partition, Round: r.last, Ask: ask}) {
		if r.of(partition, to).shun(now); r.onlySlow(now, address{partition, to}, servers) {
			r.server.Reply(q, nil, clock.Never)
		} else {
			r.server.Coordinate(q)
		}
		return
	}
	sent, l := &relayed{Query: q, partition: partition, number: r.last.Number, sentAt: now, closeAt: now}, r.lineTo(address{partition, to})
	r.inHand[sent.number], l.queries = sent, append(l.queries, sent)
	r.server.Confirm(now)
}

// Take takes a replica's message.
func (r *Relay) Take(now clock.Time, from int, m *deal.Message) {
	if m.Round.Coordinator != r.last.Coordinator {
		return
	}
	l := r.lineTo(address{m.Partition, from})
	r.hear(now, from, m)
	l.owedSince = clock.Never
	switch q := r.inHand[m.Round.Number]; {
	case m.Reply != nil:
		if q != nil && !q.answered() {
			r.takeReply(now, from, q, m.Reply)
		}
	case m.Unready:
		r.giveUp(now, l)
	case m.Roll != nil:
		for _, number := range m.Roll.Numbers {
			if q := r.inHand[number]; q != nil && !q.answered() {
				r.handOn(q)
			}
		}
	}
}

func (r *Relay) takeReply(now clock.Time, from int, q *relayed, m *deal.Reply) {
	switch {
	case m.Reply == nil || m.Reply.Reason == api.NoQuorum:
		r.handOn(q)
		return
	case m.Instant == clock.Never: // It was shed.
		r.finish(q)
		r.server.Reply(q.Query, nil, clock.Never)
		return
	}
	wasHeld := q.news != nil
	q.from = from
	if q.news, q.newsAt, q.leftAt, q.noted = m, m.Instant, q.earliestLeaving(now, m), true; from != r.self {
		q.newsAt = min(now, clock.NoLater(now, m.Instant.Sub(m.Sent)))
	}
	if !r.release(now, q) && !wasHeld {
		r.held = append(r.held, q)
	}
}

// release passes a replica's message on once the site's barrier allows that. It reports whether none is held any more.
func (r *Relay) release(now clock.Time, q *relayed) bool {
	switch {
	case q.done || q.news == nil:
	case !r.site.InTouch || r.site.Era != q.Met.Era || !slices.Equal(r.site.Fences, q.Met.Fences) || now >= q.LastBy.Add(silentAfter):
		r.handOn(q)
	case !passed(now, r.site, r.server, max(q.Arrived, q.newsAt)) || !r.server.Find(q.Query) || q.news.Reply.InventoryVersion > q.Question.InventoryVersion:
		return false
	case !q.isWhole():
		r.handOn(q)
	case q.news.Final:
		r.finish(q)
		q.send(r.site, r.server, q.forSite(now), q.instant(r.site, r.self))
	default:
		instant := q.instant(r.site, r.self)
		r.server.Fallback(q.Query, q.forSite(now), instant)
		q.keep(now, q.news.Reply, instant)
		q.news = nil
	}
	return true
}

// isWhole reports whether the replica's reply is about all the query's sensors. It follows edits by itself, but sees only its own slice.
func (q *relayed) isWhole() bool {
	parts := q.parts()
	return len(parts) == 1 && parts[0].Partition == q.partition && q.news.Reply.InventoryVersion == q.Question.InventoryVersion
}

// forSite adds to the replica's reply what only the whole site knows. Other partitions may have sensors that match, and are all skipped.
func (q *relayed) forSite(now clock.Time) *api.Reply {
	reply := q.news.Reply
	reply.Skipped = q.Question.SkippedIDs()
	tally.Age(reply, now.Sub(q.leftAt))
	return reply
}

func (r *Relay) finish(q *relayed) {
	q.done = true
	delete(r.inHand, q.number)
}

func (r *Relay) handOn(q *relayed) {
	r.finish(q)
	r.server.Coordinate(q.Query)
}

func (r *Relay) giveUp(now clock.Time, l *line) {
	if l.shun(now); r.onlySlow(now, l.address, r.server.Servers(l.partition)) {
		l.owedSince = clock.Never
		return
	}
	for _, q := range l.queries {
		if !q.answered() {
			q.failedAt = l.address
			r.handOn(q)
		}
	}
	l.queries, l.owedSince = nil, clock.Never
}

// Tick does what is due. Call it with each new state of the site.
func (r *Relay) Tick(now clock.Time, site *deal.Vantage) {
	r.site = site
	r.closeGone(now)
	r.held = slices.DeleteFunc(r.held, func(q *relayed) bool { return r.release(now, q) })
	for _, l := range r.lines {
		switch l.queries = slices.DeleteFunc(l.queries, (*relayed).answered); {
		case len(l.queries) == 0:
			l.owedSince = clock.Never
		case r.site.Listened(l.owedSince, now) >= silentAfter-repeatAfter+r.trip(l.server) || r.silent(l.server):
			r.giveUp(now, l)
		case now >= l.calledAt.Add(silentAfter) || now >= max(l.calledAt, l.heardAt).Add(repeatAfter):
			r.callRoll(now, l)
		}
	}
	if now >= r.recallAt {
		r.recallAt = now.Add(recallEvery)
		r.recall()
	}
}

// recall finds the end of a silence, which no query may come to show. The next would otherwise seem to have lasted since then.
func (r *Relay) recall() {
	for _, partition := range r.Voices.owing() {
		for _, server := range r.server.Servers(partition) {
			r.server.Send(server, &deal.Message{Partition: partition, Round: deal.Round{Coordinator: r.last.Coordinator}, Roll: new(deal.Roll)})
		}
	}
}

// callRoll finds out whether a replica is alive, and whether a query or its reply has been lost.
func (r *Relay) callRoll(now clock.Time, l *line) {
	var numbers []uint64
	for i := 0; i < len(l.queries) && now.Sub(l.queries[i].sentAt) >= repeatAfter; i++ {
		numbers = append(numbers, l.queries[i].number)
	}
	if numbers != nil {
		l.calledAt, l.owedSince = now, min(l.owedSince, now)
		r.server.Send(l.server, &deal.Message{Partition: l.partition, Round: deal.Round{Coordinator: r.last.Coordinator}, Roll: &deal.Roll{Numbers: numbers}})
	}
}
