package node

import (
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
)

// watchPeers acts on which servers have been heard.
func (n *Node) watchPeers() {
	r, now, before := n.replica, n.now, n.tickedAt
	if pause := now.Sub(n.tickedAt) - longestTick; pause > 0 {
		n.touchedAt, n.renewedAt = n.touchedAt.Add(pause), n.renewedAt.Add(pause)
	}
	if n.tickedAt = now; r.InTouch(now, replica.SuspectAfter) {
		n.touchedAt = now
	}
	if n.isSite() {
		n.renew()
		r.ShareSiteAge(&n.siteBegan)
	} else if !r.CouldRenew(now) {
		n.lackedMajorityAt = now
	}
	n.settle(now.Sub(before) > longestTick)
	if n.awayAt == clock.Never && n.touchedAt == now {
		n.presentAt = now
	}
	accepting := n.Ready(now) && n.withSite(now) > now.Add(-siteLease)
	n.gateway.SetState(now, accepting, accepting && !n.leaving && r.WantsLinks())
	n.gateway.SetDistant(r.Distant())
	n.gateway.SetCutOff(now, !r.InTouch(now, stallAfter))
	serving := make([]int, 0, 16)
	for _, server := range r.Servers() {
		if r.Serving(now, server) {
			serving = append(serving, server)
		}
		if silence := r.Silence(now, server); stallAfter < silence && silence < stallUntil {
			n.store.Stall(now, server)
		}
	}
	confirmed := r.Confirmed()
	n.gateway.Call(now, confirmed, serving)
}

// renew asks for a new generation of the whole site, if that needs one.
func (n *Node) renew() {
	if n.now.Sub(max(n.touchedAt, n.renewedAt)) > renewAfter {
		n.renewedAt = n.now
		n.Out.Renew(n.replica.Generation())
	}
	// It takes one election to pass the field's generation, and the next leader must be asked again.
	if n.fieldIsAhead() && n.now.Sub(n.renewedAt) > cleanupEvery {
		n.renewedAt = n.now
		n.Out.Renew(n.fieldGeneration)
	}
}

func (n *Node) fieldIsAhead() bool {
	return n.fieldGeneration > n.replica.Generation() && n.now < n.fieldDue
}

// settle finds when a server that was away has worked off its backlog: a later barrier has passed, and a tick has left nothing waiting.
// A planner that is busy may never have such a tick, so the queries that it leaves count only for workOffFor.
func (n *Node) settle(paused bool) {
	switch confirmed := n.replica.Confirmed(); {
	case paused || !n.Ready(n.now):
		n.awayAt = n.now
	case n.awayAt == clock.Never:
	case confirmed <= n.awayAt:
		n.replica.Confirm()
	case n.framesWait || n.vague(n.now):
	case !n.behind || n.now.Sub(n.awayAt) > workOffFor:
		n.awayAt = clock.Never
	}
}
