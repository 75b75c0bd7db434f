package server

import (
	"context"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/peer"
	"halden.example/bracket/internal/server/standing"
)

// repeatQuestions asks this server's share of the standing questions, and trades results with the other servers.
func (s *server) repeatQuestions(ctx context.Context) {
	post := peer.Typed(s.mesh, "standing", func(from int, b *standing.Update) { s.standing.Receive(clock.Now(), from, b) })
	var asking sync.WaitGroup
	defer asking.Wait()
	ticks := time.NewTicker(standing.TickEvery)
	defer ticks.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
		}
		s.standing.Use(func() []api.Standing { return s.registry.State().Questions })
		s.standing.NoteLoss(s.engine.Status().Lost)
		work := s.standing.Tick(clock.Now(), s.condition())
		for _, record := range work.Records {
			record()
		}
		for _, round := range work.Rounds {
			asking.Go(func() {
				reply, record, err := s.handler.Queries.AskStanding(ctx, &round.Question)
				s.standing.NoteLoss(s.engine.Status().Lost) // The round itself may have found it.
				s.standing.Finish(round, reply, record, err)
			})
		}
		for server, update := range work.Posts {
			post(server, update)
		}
	}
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
	applied := s.cluster.Applied()
	for _, member := range applied.Servers {
		if member.Server != s.engine.self && member.Votes {
			c.Others = append(c.Others, member.Server)
		}
	}
	c.Newcomer, c.TimesAlone = applied.Newcomer, applied.TimesAlone
	return c
}
