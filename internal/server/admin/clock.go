package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

const clockOperation = "wall clock"

func tellClock(context.Context, *rpc.Call) (any, error) { return time.Now().UnixMilli(), nil }

// clockLeads says how far each wall clock in reach is ahead of this server's, in order.
func (p *Peers) clockLeads(ctx context.Context) []time.Duration {
	var adding sync.Mutex
	leads := []time.Duration{0}
	p.OnEveryServer(func(member cluster.MemberStatus) {
		var theirs int64
		if member.Server != p.Self && member.Reachable && p.Read(ctx, member.Server, &rpc.Call{Operation: clockOperation}, ReadTimeout, &theirs) == nil {
			adding.Lock()
			defer adding.Unlock()
			leads = append(leads, time.Until(time.UnixMilli(theirs)))
		}
	})
	slices.Sort(leads)
	return leads
}

// siteClocks returns two medians of the wall clocks in reach, which differ only if those are evenly divided.
// likeliest then leans to this server's, and starts a token's term. reached is the lower, so that no one clock deletes a token.
func (p *Peers) siteClocks(ctx context.Context) (likeliest, reached func() time.Time) {
	leads := p.clockLeads(ctx)
	began := time.Now()
	aheadBy := func(lead time.Duration) func() time.Time {
		return func() time.Time { return began.Add(lead + time.Since(began)) }
	}
	lower, upper := leads[(len(leads)-1)/2], leads[len(leads)/2]
	return aheadBy(min(max(lower, 0), upper)), aheadBy(lower)
}

// surelyExpired returns a test by both this server's clock and the site's. It asks the others at most once, and only if need be.
func (p *Peers) surelyExpired(ctx context.Context) func(registry.Token) bool {
	siteTime := sync.OnceValue(func() time.Time {
		_, reached := p.siteClocks(ctx)
		return reached()
	})
	return func(t registry.Token) bool { return t.Expired(time.Now()) && t.Expired(siteTime()) }
}
