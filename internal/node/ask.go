package node

import (
	"strconv"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/replica"
)

// Ask takes a client's query. A ticket is never used twice.
func (n *Node) Ask(now clock.Time, ticket uint64, ask Ask) {
	n.now = now
	sampledAfter := clock.Never
	if id := ask.Request.SampledAfter; id != "" {
		sampledAfter = min(clock.NoLater(now, -ask.Waited), n.madeAt(id))
	}
	n.planner.Ask(now, ticket, ask, sampledAfter)
}

// Reply labels a reply. Its version rests on what has been applied, so after a barrier it is as high as any before.
func (n outputs) Reply(ticket uint64, r *api.Reply, instant clock.Time) {
	if n.replica != nil {
		n.replies++
		id := strconv.AppendUint(make([]byte, 0, 40), n.origin(n.replica.Self()), 36)
		id = strconv.AppendUint(append(id, '-'), uint64(n.now), 36)
		r.ID, r.Version = string(strconv.AppendUint(append(id, '-'), n.replies, 36)), n.replica.Generation()<<32|uint64(n.store.Second)
	}
	if instant != clock.Never {
		r.InstantMs = n.unixMs(instant)
	}
	n.Out.Reply(ticket, r)
}

// origin names a start of a server in the IDs of its replies. Its low byte is the server.
func (n *Node) origin(id replica.Identity) uint64 {
	return n.replica.Generation()<<43 | id.Start<<8 | uint64(id.Server)
}

// madeAt is the latest that a reply can have been made. It is Never for "now", and if that reply's server has restarted.
func (n *Node) madeAt(id string) clock.Time {
	fields := strings.Split(id, "-")
	if n.replica == nil || len(fields) != 3 {
		return clock.Never
	}
	origin, badOrigin := strconv.ParseUint(fields[0], 36, 64)
	number, badTime := strconv.ParseUint(fields[1], 36, 62)
	server, made := int(uint8(origin)), clock.Time(number)
	if badOrigin != nil || badTime != nil || origin != n.origin(n.replica.Latest(server)) {
		return clock.Never
	} else if server == n.Self {
		return made
	}
	if local, ok := n.replica.Localize(server, evidence.Moment{Earliest: made, Latest: made, TrustedFrom: -clock.Never}); ok {
		return local.Latest
	}
	return clock.Never
}
