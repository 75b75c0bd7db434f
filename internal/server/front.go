package server

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"halden.example/bracket/internal/base/cores"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/host"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk"
	"halden.example/bracket/internal/transport/peer"
)

// coordinateEvery is shorter than a node's tick, since a round passes its coordinator several times.
const coordinateEvery = time.Millisecond

// openFront makes the way for the queries of a split site, and returns the loops of its coordinators.
func (s *server) openFront(ctx context.Context) (loops []func()) {
	e := s.engine
	woken := make([]chan struct{}, min(1+runtime.GOMAXPROCS(0)/4, 8))
	for i := range woken {
		woken[i] = make(chan struct{}, 1)
		loops = append(loops, func() {
			coordinate(ctx, woken[i], &e.steps.loops, func() (bool, bool) { return e.front.Turn(i), e.front.Holding(i) })
		})
	}
	// A message can arrive before Typed has returned the means to answer it.
	opened := make(chan struct{})
	defer close(opened)
	rounds := &withheld[deal.Message]{pass: peer.Typed(s.mesh, "rounds", func(from int, m *deal.Message) {
		<-opened
		e.front.FromPeer(clock.Now(), from, m)
	})}
	s.pulse.holders = append(s.pulse.holders, rounds)
	e.front = s.host.OpenFront(host.FrontConfig{
		Start: rand.Uint64(), Coordinators: len(woken), Reply: s.Reply, Fallback: s.Fallback, Resolve: e.resolveLater,
		Cores: cores.Count(), Lag: func() time.Duration { return e.handler.Queries.Lag() },
		Send: rounds.send,
		Wake: func(coordinator int) {
			select {
			case woken[coordinator] <- struct{}{}:
			default:
			}
		},
	})
	return loops
}

func coordinate(ctx context.Context, woken <-chan struct{}, loops *desk.Loops, turn func() (busy, holding bool)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-woken:
		}
		for busy := true; busy && ctx.Err() == nil; {
			began := clock.Now()
			loops.Work(woken, began)
			var holding bool
			busy, holding = turn()
			spare := began.Add(coordinateEvery).Sub(clock.Now())
			if spare > 0 && !holding || !busy {
				loops.Rest(woken)
			}
			time.Sleep(spare)
		}
	}
}
