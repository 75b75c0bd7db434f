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

// agrees allows for the time that a clock's reading may take to come.
func agrees(lead time.Duration) bool { return lead.Abs() <= ReadTimeout }

// clockLeads says how far each wall clock in reach is ahead of this server's, in order.
// It waits for no more once most of the site's agree with this server's, so a hung server holds up only one whose clock is in doubt.
func (p *Peers) clockLeads(ctx context.Context) []time.Duration {
	members := p.Cluster.Status().Members
	others := slices.DeleteFunc(slices.Clone(members), func(m cluster.MemberStatus) bool { return m.Server == p.Self || !m.Reachable })
	replies := make(chan *time.Duration, len(others))
	for _, other := range others {
		go func() { replies <- p.leadOf(ctx, other.Server) }()
	}
	leads := []time.Duration{0}
	for owed, agreeing := len(others), 1; owed > 0 && 2*agreeing <= len(members); owed-- {
		if lead := <-replies; lead != nil {
			if leads = append(leads, *lead); agrees(*lead) {
				agreeing++
			}
		}
	}
	slices.Sort(leads)
	return leads
}

// leadOf is nil if the server does not reply.
func (p *Peers) leadOf(ctx context.Context, server int) *time.Duration {
	var theirs int64
	if p.Read(ctx, server, &rpc.Call{Operation: clockOperation}, ReadTimeout, &theirs) != nil {
		return nil
	}
	return new(time.Until(time.UnixMilli(theirs)))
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

// TrailClock dates the audit trail's entries and its searches. It is this server's wall clock, unless the site's outvote that.
func (p *Peers) TrailClock(ctx context.Context) func() time.Time {
	if site, _ := p.siteClocks(ctx); !agrees(time.Until(site().Round(0))) {
		return site
	}
	return time.Now
}

// surelyExpired returns a test by both this server's clock and the site's. It asks the others at most once, and only if need be.
func (p *Peers) surelyExpired(ctx context.Context) func(registry.Token) bool {
	siteTime := sync.OnceValue(func() time.Time {
		_, reached := p.siteClocks(ctx)
		return reached()
	})
	return func(t registry.Token) bool { return t.Expired(time.Now()) && t.Expired(siteTime()) }
}
