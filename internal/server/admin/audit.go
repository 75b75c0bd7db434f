package admin

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
)

// headOf is dated now.
func headOf(call *rpc.Call) trail.Head {
	return trail.Head{
		ID: trail.ID(1 + rand.Uint64N(1<<64-1)), AtMs: time.Now().UnixMilli(),
		By: trail.Redact(call.Caller), Address: call.Address, Operation: call.Operation, Name: trail.Redact(call.Name),
	}
}

// keepsTrail includes a site that has no level yet, unless an older program would make it start at level 1.
func (p *Parts) keepsTrail(state *registry.State) bool { return p.levelAfter(state) >= wire.Level2 }

// audit gives a change its entry, if the site keeps a trail. Every change passes here on its way to the log.
func (c *committer) audit(ctx context.Context, call *rpc.Call, state *registry.State, change *registry.Change) error {
	if change.Head == nil && change.Removal == nil { // A removal's own note follows.
		change.Head = new(headOf(call))
	}
	if after, _ := state.Foresee(change); !c.keepsTrail(after) {
		return nil
	}
	draft, err := state.Describe(change)
	if err != nil || draft == nil {
		return err
	}
	days := state.Trail.Days()
	if c.AuditDays != 0 {
		draft.Set(trail.Site, "site", "audit_days", strconv.Itoa(days), strconv.Itoa(c.AuditDays))
		days = c.AuditDays
	}
	change.Audit, change.Head = draft.Finish(*change.Head), nil
	change.Audit.KeepDays = c.AuditDays
	// One wrong clock must not erase the trail, and a revocation must not wait for the others.
	if !isRevocation(call) && state.Trail.Overdue(time.Now(), days) != 0 {
		change.Audit.ForgetBeforeMs = c.overdue(ctx, state.Trail, days)
	}
	return nil
}

// overdue goes by the site's clocks. A server that has no second one goes by how long it has run, which no setting of its clock can change.
func (c *committer) overdue(ctx context.Context, kept trail.Trail, days int) (beforeMs int64) {
	if leads := c.peers.clockLeads(ctx); len(leads) > 1 {
		return kept.Overdue(time.Now().Add(leads[(len(leads)-1)/2]), days)
	}
	if running := time.Since(c.started); running >= time.Duration(days)*24*time.Hour {
		return min(kept.Overdue(time.Now(), days), kept.Overdue(c.started.Add(running), days))
	}
	return 0
}

// noteOfMember gives a change of the member list its entry. address is the server's new one, or empty if it is to leave.
func (a *Admin) noteOfMember(ctx context.Context, call *rpc.Call, address string) cluster.Note {
	head := headOf(call)
	head.AtMs = a.Peers.TrailClock(ctx)().UnixMilli()
	return func(server int, old string, listed bool) []byte {
		if !a.keepsTrail(a.Registry.State()) {
			return nil
		}
		var draft trail.Draft
		if listed && old == "" {
			old = "unknown"
		}
		if old == address {
			return nil
		}
		draft.Set(trail.Server, strconv.Itoa(server), "address", old, address)
		return registry.EncodeNote(draft.Finish(head))
	}
}
