package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/transport/peer"
)

const (
	// The registry is looked at more often while a claim waits for the log.
	lookAtCustody, lookForRecord = 50 * time.Millisecond, 2 * time.Millisecond
	proposeAgain                 = 200 * time.Millisecond
)

// claims is the fieldlink.Keeper.
type claims struct {
	mu     sync.Mutex
	keeper custody.Keeper
	heard  chan struct{}
	view   atomic.Pointer[custody.View]
}

func (c *claims) Hear(link uint64, told *custody.Claims, speaksFor func(string) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keeper.Hear(clock.Now(), link, told, speaksFor)
	c.wake()
}

func (c *claims) wake() {
	select {
	case c.heard <- struct{}{}:
	default:
	}
}

func (c *claims) overhear(server int, told *custody.Hearsay) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keeper.Overhear(clock.Now(), server, told) {
		c.wake()
	}
}

// hearsay is nil unless it is time to tell the others. isNew says that no server can have lent a device yet.
func (c *claims) hearsay(others int, isNew bool) *custody.Hearsay {
	c.mu.Lock()
	defer c.mu.Unlock()
	if isNew {
		c.keeper.MissedNothing(clock.Now())
	}
	return c.keeper.Tell(clock.Now(), others)
}

func (c *claims) Drop(link uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keeper.Drop(clock.Now(), link)
}

func (c *claims) review(v *custody.View, standing custody.Standing, applied *cluster.Applied) *custody.Work {
	c.view.Store(v)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keeper.Era, c.keeper.RolledBack = xxhash.Sum64String(applied.Cluster)+applied.RolledBack, applied.RolledBack
	return c.keeper.Review(clock.Now(), v, standing)
}

// explain names the processes that a refusal's stations wait for.
func (c *claims) explain(r *api.Reply) *api.Reply {
	v := c.view.Load()
	if v == nil || len(v.Awaited) == 0 || r == nil || len(r.BlockedStations) == 0 {
		return r
	}
	explained := *r
	explained.BlockedStations = slices.Clone(r.BlockedStations)
	for i := range explained.BlockedStations {
		explained.BlockedStations[i].WaitsFor = v.WaitsFor(r.BlockedStations[i].Station)
	}
	return &explained
}

// custodyProposer returns a function that brings an amendment to the log's leader. A repeat also goes by way of the other servers,
// since this one may be parted from the leader without knowing it.
func (s *server) custodyProposer() func(a *custody.Amendment, isRepeat bool) {
	const _ = uint(cluster.MaxAside - custody.MaxAmendment - 1<<10) // It must fit one entry.
	record := func(_ int, a *custody.Amendment) { go s.cluster.ProposeAside(registry.EncodeCustody(a)) }
	post := peer.Typed(s.mesh, "custody", record)
	toLeader := func(_ int, a *custody.Amendment) {
		if leader := s.engine.Leader(); leader == s.engine.self {
			record(leader, a)
		} else if leader != 0 {
			post(leader, a)
		}
	}
	relay := peer.Typed(s.mesh, "custody-relay", toLeader)
	return func(a *custody.Amendment, isRepeat bool) {
		toLeader(0, a)
		for _, member := range s.cluster.Status().Members {
			if isRepeat && member.Server != s.engine.self {
				relay(member.Server, a)
			}
		}
	}
}

// keepCustody answers the field's claims of devices, until ctx ends.
func (s *server) keepCustody(ctx context.Context, g security) {
	propose, gossip := s.custodyProposer(), peer.Typed(s.mesh, "custody-hearsay", s.claims.overhear)
	var view *custody.View
	var standing custody.Standing
	var reviewedAt time.Time
	work, heard, look := new(custody.Work), false, time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.claims.heard:
			heard = true
		case <-look.C:
		}
		look.Reset(lookAtCustody)
		// A server that is starting passes through old states of the registry.
		if !s.registryIsCurrent() && (!s.engine.Status().Ready || s.cluster.Outranked()) {
			continue
		}
		began := time.Now()
		applied, others := s.cluster.Applied(), s.others() // The registry has applied all that this shows.
		state, present := s.custodyState()
		isNew := view == nil && applied.BeganEmpty && len(state.Custody) == 0
		if told := s.claims.hearsay(len(others), isNew || present == custody.Unkept); told != nil {
			for _, server := range others {
				gossip(server, told)
			}
		}
		changed := view == nil || view.Revision != state.Revision || view.Site != state.Site || !view.Ledger.Is(state.Custody)
		if changed {
			view = s.registry.CustodyIn(state, g.identity != nil)
		}
		if isNews := changed || heard || present != standing; isNews || work.Pending && began.Sub(reviewedAt) >= proposeAgain {
			standing, heard, reviewedAt = present, false, began
			work = s.claims.review(view, standing, &applied)
			for link, grants := range work.Grants {
				s.hub.Grant(link, grants)
			}
			if len(work.Tenures) > 0 && standing != custody.Unkept {
				propose(&work.Amendment, !isNews || !s.registryIsCurrent())
			}
			clock.Sleep(ctx, 3*time.Since(began)) // A large field's claims then come in batches.
		}
		if len(work.Tenures) > 0 {
			look.Reset(lookForRecord)
		}
	}
}

// custodyState is the registry, with another server's later parts if this one does not keep up with the log.
func (s *server) custodyState() (*registry.State, custody.Standing) {
	state := s.registry.State()
	later := s.elsewhere.noEarlierThan(state)
	switch {
	case state.LevelInForce() < wire.Level3:
		return state, custody.Unkept
	case later == nil || s.registryIsCurrent():
		return state, custody.Current
	case later.InventoryVersion != state.InventoryVersion:
		return state, custody.Behind
	}
	return &registry.State{Revision: later.Revision, Site: state.Site, Processes: later.processes, Custody: later.Custody}, custody.Current
}
