package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/server/standing/alarms"
	"halden.example/bracket/internal/transport/peer"
)

// repeatQuestions asks this server's share of the standing questions, and trades results with the other servers.
func (s *server) repeatQuestions(ctx context.Context) {
	post := peer.Typed(s.mesh, "standing", func(from int, b *standing.Update) { s.standing.Receive(clock.Now(), from, b) })
	tellAlarms := s.tradeAlarms()
	var asking sync.WaitGroup
	defer asking.Wait()
	ticks := time.NewTicker(standing.TickEvery)
	defer ticks.Stop()
	var leads recentLeads
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
		}
		s.standing.Use(s.registry.Listing)
		s.standing.NoteClocks(s.clocks)
		began, lead := clock.Now(), leads.least(wallLead())
		condition := s.condition()
		work := s.standing.Tick(began, condition)
		if work.Alarms != nil {
			tellAlarms(work.Alarms, condition)
		}
		if work.AskField {
			s.engine.Offer((*node.Node).RenewReadings)
		}
		for _, record := range work.Records {
			record()
		}
		for _, round := range work.Rounds {
			asking.Go(func() {
				reply, record, err := s.handler.AskRound(ctx, &round)
				ended := clock.Now()
				round.Instant = latestInstant(reply, lead)
				s.awaitCheck(ctx, began, round, reply)
				s.standing.Finish(ended, round, reply, record, err)
			})
		}
		for server, update := range work.Posts {
			post(server, update)
		}
	}
}

// tradeAlarms returns a function that tells transitions to the other servers, and to the log if this server leads.
func (s *server) tradeAlarms() func(*alarms.Amendment, standing.Condition) {
	const _ = uint(cluster.MaxAside - 2*alarms.MaxAmendment) // It must fit one entry.
	post := peer.Typed(s.mesh, "alarms", func(_ int, a *alarms.Amendment) { s.standing.HearAlarms(clock.Now(), a) })
	return func(a *alarms.Amendment, c standing.Condition) {
		for _, server := range c.Others {
			post(server, a)
		}
		if c.LogsAlarms && a.ChangesLog() {
			go s.cluster.ProposeAside(registry.EncodeAlarms(a))
		}
	}
}

// beforeRemoval hears the field's clocks while the last peer is still a witness. The whole field may be using that peer.
func (s *server) beforeRemoval(ctx context.Context, leaving int) {
	if !slices.Equal(s.condition().Others, []int{leaving}) {
		return
	}
	const tries, askEvery = 10, 100 * time.Millisecond
	for try := 0; try < tries && s.standing.NeedsField(); try++ {
		s.engine.Offer((*node.Node).RenewReadings)
		if !clock.Sleep(ctx, askEvery) {
			return
		}
	}
}

// awaitCheck gives the scheduler what a round has found of the clock, which the node publishes only after it has replied.
// The node asks nobody if the round has had its check.
func (s *server) awaitCheck(ctx context.Context, asked clock.Time, round standing.Round, reply *api.Reply) {
	until := clock.Now().Add(time.Second)
	for s.standing.NoteClocks(s.clocks); s.standing.NeedsCheck(round, reply) && clock.Now() < until; s.standing.NoteClocks(s.clocks) {
		s.engine.Offer(func(n *node.Node, _ clock.Time) { n.CheckClockBy(asked) })
		if !clock.Sleep(ctx, standing.TickEvery) {
			return
		}
	}
}

// checkLoneClock is for a reader of standing results what a query's own check is for its reply. Readers and queries share the round trips.
func (s *server) checkLoneClock(ctx context.Context) bool {
	came := clock.Now()
	if !s.engine.Status().FieldIsWitness() {
		return true
	}
	const patience = 3 * time.Second // A witness that is lost takes half of that.
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for asked := false; ; {
		asked = asked || s.engine.Offer(func(n *node.Node, _ clock.Time) { n.CheckClockBy(came) })
		select {
		case <-s.engine.NextStatus():
		case <-ctx.Done():
			return false
		}
		if s.standing.NoteClocks(s.clocks); s.standing.Spans(came) {
			return true
		}
	}
}

func (s *server) clocks() (clock.Time, standing.Clocks) {
	status := s.engine.Status()
	return clock.Now(), standing.Clocks{Watch: status.Watch, Field: status.Readings[:]}
}

func (s *server) others() (servers []int) {
	for _, member := range s.cluster.Applied().Servers {
		if member.Server != s.engine.self {
			servers = append(servers, member.Server)
		}
	}
	return servers
}

func (s *server) condition() standing.Condition {
	c := standing.Condition{Ready: s.handler.Serving(), Sure: s.cluster.Ready()}
	state, applied := s.registry.State(), s.cluster.Applied()
	c.LogsAlarms = state.LevelInForce() >= wire.Level2
	for _, member := range applied.Servers {
		if member.Server != s.engine.self && member.Votes {
			c.Others = append(c.Others, member.Server)
		}
	}
	c.Newcomer, c.TimesAlone = applied.Newcomer, applied.TimesAlone
	return c
}
