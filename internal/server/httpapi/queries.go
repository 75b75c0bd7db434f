package httpapi

import (
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk"
)

// Queries is the shell around the desk. It adds the clock and a timer, the search for each query's sensors, and the record of its reply.
type Queries struct {
	*Config
	desk    *desk.Desk
	lag     lag
	ids     replyIDs
	metrics *metrics
	busy    func() bool
	// Every stream contends for the desk. An engine that called it would lose its core at each wait, and so over half of its time.
	outcomes carrier[outcome]
	// All queries share one timer. Thousands that fired together would each start a goroutine,
	// and the one that writes the replies would queue behind them all.
	timer *time.Timer
	// lookAt is the clock.Time for which it is set, or zero.
	lookAt atomic.Int64
}

func newQueries(c *Config, m *metrics) *Queries {
	qs := &Queries{Config: c, metrics: m}
	qs.desk, qs.ids.origin = desk.New(deskHost{c.Engine, qs}, c.Resolver.Limiter), randomOrigin(c.Self)
	qs.outcomes.take, qs.lag.waited = qs.tellDesk, c.WaitedForCores
	qs.busy = func() bool { return qs.desk.Unsettled() > 0 }
	return qs
}

// Reply takes the engine's, or nil if none will come. It never waits.
func (qs *Queries) Reply(ticket uint64, reply *api.Reply) {
	qs.outcomes.add(outcome{ticket: ticket, reply: reply, madeAt: clock.Never})
}

// Fallback takes the refusal to send if the engine's reply does not come in time. It never waits.
func (qs *Queries) Fallback(ticket uint64, refusal *api.Reply) {
	qs.outcomes.add(outcome{ticket: ticket, reply: refusal, madeAt: clock.Now()})
}

// outcome is a reply of the engine's, or else a fallback that ages from when it was made.
type outcome struct {
	ticket uint64
	reply  *api.Reply
	// madeAt is Never for a reply.
	madeAt clock.Time
	// call, unless it is nil, takes the place of either.
	call func()
}

func (qs *Queries) tellDesk(o outcome) {
	switch {
	case o.call != nil:
		o.call()
	case o.madeAt == clock.Never:
		qs.desk.Reply(clock.Now(), o.ticket, o.reply)
	default:
		qs.desk.Fallback(o.madeAt, o.ticket, o.reply)
	}
}

// Pending is the number of queries that wait for their replies.
func (qs *Queries) Pending() int { return qs.desk.Unsettled() }

// Lag is how long work waits for a core just now.
func (qs *Queries) Lag() time.Duration { return qs.lag.estimate() }

// StatusChanged is to follow each change of the engine's Status. It never waits.
func (qs *Queries) StatusChanged(now clock.Time) {
	qs.afterOutcomes(func() { qs.desk.StatusChanged(now) })
}

// Turned is as for a desk. It never waits.
func (qs *Queries) Turned(now clock.Time, strain desk.Strain) {
	qs.afterOutcomes(func() { qs.desk.Turned(now, strain) })
}

// afterOutcomes calls at once if none is on its way. The desk is then seldom in use.
func (qs *Queries) afterOutcomes(call func()) {
	if !qs.outcomes.addIfBusy(outcome{call: call}) {
		call()
	}
}

// deskHost implements desk.Host.
type deskHost struct {
	Engine
	queries *Queries
}

func (h deskHost) Withdrawn() bool    { return h.queries.Cluster.Status().Withdrawn() }
func (h deskHost) Lag() time.Duration { return h.queries.lag.estimate() }

func (h deskHost) LongestLag(now clock.Time) time.Duration { return h.queries.lag.longest(now) }

func (h deskHost) WakeAt(at clock.Time) {
	h.queries.lookAt.Store(int64(at))
	if qs, wait := h.queries, at.Sub(clock.Now()); qs.timer == nil {
		qs.timer = time.AfterFunc(wait, qs.look)
	} else {
		qs.timer.Reset(wait)
	}
}

// lookIfOverdue stands in for a timer that is late. The replies then need not wait for a core a second time.
func (qs *Queries) lookIfOverdue() {
	if at := clock.Time(qs.lookAt.Load()); at != 0 && clock.Now().Sub(at) > time.Millisecond {
		qs.look()
	}
}

// look gives up on no query whose outcome has been on its way for passEvery. It does not go back for those more often, or a busy engine's would starve it.
func (qs *Queries) look() {
	const passEvery = time.Millisecond
	qs.lookAt.Store(0)
	for more, passAt := true, -clock.Never; more; {
		now := clock.Now()
		if now >= passAt {
			qs.outcomes.pass()
			now = clock.Now()
			passAt = now.Add(passEvery)
		}
		more = qs.desk.Look(now)
	}
}

// awaitGrounds returns the grounds for a request once the time that until gives for them has come, or interrupt is ready.
// Meanwhile it asks for a barrier.
func (qs *Queries) awaitGrounds(received clock.Time, interrupt <-chan struct{}, until func(desk.Grounds) clock.Time) desk.Grounds {
	for {
		changed, now := qs.Engine.NextStatus(), clock.Now()
		grounds := qs.desk.Grounds(now, received)
		wait := until(grounds).Sub(now)
		if wait <= 0 {
			return grounds
		}
		if grounds != grounds.AfterBarrier() {
			qs.Engine.WantBarrier()
		}
		select {
		case <-changed:
		case <-time.After(wait):
		case <-interrupt:
			return grounds
		}
	}
}
