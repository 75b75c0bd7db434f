package node

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
)

// requestLife is how long a request is worth acting on, for a server that is catching up.
const requestLife = time.Second

// peerEntry is an entry with another server's requests.
type peerEntry struct {
	replica.Entry
	server int
}

// actOnOwn passes on what the planner has asked for. The demand comes first, since probes carry its terms.
func (n *Node) actOnOwn() {
	for _, asked := range n.requests.Asked {
		n.noteDemand(asked)
	}
	n.reprice()
	n.noteNeeds(n.requests.Needs)
	for i, probe := range n.requests.Probes {
		n.prefetchProbes(n.requests.Probes[i:])
		n.gateway.Probe(n.now, probe)
	}
	for _, vouch := range n.requests.Vouches {
		n.gateway.AskVouch(n.now, vouch)
	}
}

// actOnPeers takes another server's requests, made at the given moment. The store drops those that repeat others.
func (n *Node) actOnPeers(made evidence.Moment, r *evidence.Requests) {
	at := min(made.Latest, n.now)
	if r.Layout != n.store.Layout.ID || n.now.Sub(at) > requestLife {
		return
	}
	n.takeNotes(r.Asked)
	n.reprice()
	n.noteNeeds(r.Needs)
	for _, lease := range r.Leases {
		n.store.NoteLease(at, lease)
	}
	for _, offer := range r.Offers {
		n.store.Offered(offer.Sensor, offer.Promise)
	}
	for i, probe := range r.Probes {
		n.prefetchProbes(r.Probes[i:])
		if n.store.Layout.RequestOf(probe.Sensor) != nil {
			n.readForPeer(made.Earliest, at, probe)
		} else if n.planner.Prober.Underway.NoteProbe(at, probe) {
			n.gateway.Probe(n.now, probe)
		}
	}
	for _, vouch := range r.Vouches {
		if n.planner.Prober.Underway.NoteVouch(at, vouch) {
			n.gateway.AskVouch(n.now, vouch)
		}
	}
	for _, station := range r.Snapshots {
		n.gateway.AskSnapshot(n.now, station)
	}
}

// prefetchProbes asks memory for what one of the next few will need.
func (n *Node) prefetchProbes(next []evidence.ProbeRequest) {
	const ahead = 8
	if len(next) > ahead {
		n.store.PrefetchProbe(next[ahead].Sensor)
		if sensor := next[ahead/2].Sensor; n.gateway.MayHold(n.store.StationOf(sensor)) {
			n.policy.PrefetchTerms(sensor)
		}
	}
}

// readForPeer allows for servers applying a request and a reply in either order. One that came since may be this request's own,
// and no other would follow. And only the station can tell whether a read is still under way.
func (n *Node) readForPeer(earliest, at clock.Time, probe evidence.ProbeRequest) {
	if !n.store.Probe(probe.Sensor).ReadSince(earliest) {
		n.planner.Prober.Underway.NoteProbe(at, probe)
	}
	n.gateway.Probe(n.now, probe)
}

func (n *Node) noteDemand(asked evidence.Asked) {
	switch q := asked.Question; {
	case int(asked.Set) >= len(q.Sets): // The sender had other labels.
	case asked.Ahead:
		n.planner.Ahead.Recurs(n.now, asked)
	case asked.Deadline != 0:
		n.policy.Asked(n.now, &asked)
	default:
		n.policy.Probed(n.now, &asked)
	}
}

// shapePromises does the policy's own work. Every server finds the same sensors to renew, and renews those that it holds.
func (n *Node) shapePromises() {
	if n.now < n.cleanups {
		return
	}
	n.cleanups = n.now.Add(cleanupEvery)
	n.resolveWaiting()
	for _, sensor := range n.policy.Renewals(n.now) {
		if n.Ready(n.now) && n.gateway.Holds(n.store.StationOf(sensor)) {
			n.planner.Prober.RenewAtLeisure(n.now, sensor)
		}
	}
	n.tendBreaches()
	n.tendOnDemand()
	n.watchField()
}
