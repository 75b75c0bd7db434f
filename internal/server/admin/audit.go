package admin

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
)

// headOf is dated now.
func headOf(call *rpc.Call) trail.Head {
	return trail.Head{
		ID: trail.ID(1 + rand.Uint64N(1<<64-1)), AtMs: time.Now().UnixMilli(),
		By: call.Caller, Address: call.Address, Operation: call.Operation, Name: call.Name,
	}
}

// audit gives a change its entry, if the site keeps a trail. Every change passes here on its way to the log.
func (c *committer) audit(ctx context.Context, call *rpc.Call, state *registry.State, change *registry.Change) error {
	draft, err := state.Describe(change)
	if err != nil || draft == nil {
		return err
	}
	days := state.Trail.Days()
	if c.AuditDays != 0 {
		draft.Set(trail.Site, "site", "audit_days", strconv.Itoa(days), strconv.Itoa(c.AuditDays))
		days = c.AuditDays
	}
	change.Audit = draft.Finish(headOf(call))
	change.Audit.KeepDays = c.AuditDays
	// One wrong clock must not erase the trail, and a revocation must not wait for the others.
	if !isRevocation(call) && state.Trail.Overdue(time.Now(), days) != 0 {
		_, reached := c.peers.siteClocks(ctx)
		change.Audit.ForgetBeforeMs = state.Trail.Overdue(reached(), days)
	}
	return nil
}

// noteOfMember gives a change of the member list its entry. address is the server's new one, or empty if it is to leave.
func (a *Admin) noteOfMember(call *rpc.Call, address string) cluster.Note {
	return func(server int, old string, listed bool) []byte {
		if !a.Registry.State().KeepsTrail() {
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
		return registry.EncodeNote(draft.Finish(headOf(call)))
	}
}

// restoreTrail brings back the backup's level and its audit entries. Only a new cluster is raised without the usual checks,
// since the site that it is to serve has passed them.
func (a *Admin) restoreTrail(state *registry.State, saved *registry.Backup, kept trail.Trail, change *registry.Change) error {
	if saved.Level > state.LevelInForce() {
		if state.InventoryVersion > 0 || a.FirstLevel != nil && a.FirstLevel() < saved.Level {
			return rpc.Conflict("the backup is of a site at level %d, and this one is at level %d; nothing was changed. "+
				"Upgrade every program, run `bracket level raise %[1]d`, and restore again", saved.Level, state.LevelInForce())
		}
		change.Level = saved.Level
	}
	if state.Trail.Lacking(kept) > 0 {
		change.Restore.Trail = kept
	}
	return nil
}
