package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
)

// LeftAlone names the standing questions, or the tokens, that a restore did not turn back.
type LeftAlone struct {
	Different   []string `json:"different,omitempty"`
	NotInBackup []string `json:"not_in_backup,omitempty"`
}

func leftAlone[T any](present, saved []T, name func(T) string, same func(a, b T) bool) (left LeftAlone) {
	byName := make(map[string]T, len(saved))
	for _, old := range saved {
		byName[name(old)] = old
	}
	for _, now := range present {
		if old, found := byName[name(now)]; !found {
			left.NotInBackup = append(left.NotInBackup, name(now))
		} else if !same(old, now) {
			left.Different = append(left.Different, name(now))
		}
	}
	return left
}

// sameRights ignores the secrets, since no restore brings one back.
func sameRights(a, b registry.Token) bool {
	a.Hash, a.RestoredFrom = b.Hash, b.RestoredFrom
	return a == b
}

// Backup returns the file that holds a state of this cluster.
func (a *Admin) Backup(state *registry.State) (*registry.BackupFile, error) {
	if state.InventoryVersion == 0 {
		return nil, rpc.Conflict("this cluster has no inventory to back up")
	}
	status := a.Cluster.Status()
	return state.BackupFile(cluster.Origin{Clusters: status.Lineage(), Group: status.Group})
}

// StateOnDisk is all that this server has stored. A server that has restarted applies none of that until it has a leader.
func (a *Admin) StateOnDisk(ctx context.Context) (*registry.State, error) {
	a.replaying.Lock()
	defer a.replaying.Unlock()
	return registry.Read(func(scratch *registry.Registry) error {
		if err := a.Cluster.Replay(ctx, scratch); err != nil {
			return clusterError(err)
		}
		return nil
	})
}

func (a *Admin) restore(ctx context.Context, call *rpc.Call) (any, error) {
	saved, err := registry.ReadBackup(call.Body)
	if err != nil {
		return nil, rpc.Mistake("bad_backup", "%v", err)
	}
	entries, err := trail.Load(saved.Audit)
	if err != nil {
		return nil, rpc.Mistake("bad_backup", "%v", err)
	}
	r := replacement{ifVersion: anyVersion, csv: strings.NewReader(saved.Inventory), read: a.room(ctx, call, a.Registry.State().Site).ReadSaved}
	parameters, rehearsal := r.parameters(), false
	var revive []string
	parameters["rehearsal"], parameters["revive"] = &rehearsal, &revive
	if err := parameters.Read(call.Parameters); err != nil {
		return nil, err
	}
	for _, name := range revive {
		if !slices.ContainsFunc(saved.Tokens, func(t registry.Token) bool { return t.Name == name }) {
			return nil, rpc.Mistake("bad_parameter", "the backup has no token named %.70q to revive; nothing was changed", name)
		}
	}
	_, now := a.Peers.siteClocks(ctx)
	applied, err := a.replaceInventory(ctx, call, &r, func(state *registry.State, file *inventory.Inventory) (*registry.Change, error) {
		r.Applied = Applied{DryRun: r.DryRun} // It is planned again if a revocation overtakes it.
		change, err := r.toInventory(state, file, max(state.LevelInForce(), saved.Level), a.PartitionSize, call.Caller)
		if err != nil {
			return nil, err
		}
		if err := r.toGroups(state, inventory.Groups{}.With(saved.Groups), change); err != nil {
			return nil, rpc.Mistake("bad_backup", "%v", err)
		}
		change.Restore, change.Revoked = &registry.Restore{Breaches: saved.Breaches}, state.NotYetRevoked(saved.Revoked)
		if !rehearsal {
			change.Restore.Clusters, change.Restore.Group = saved.Clusters, saved.Group
		}
		if err := a.restoreTrail(state, saved, entries, change); err != nil {
			return nil, err
		}
		if err := r.restoreQuestions(state, saved.Questions, change); err != nil {
			return nil, err
		}
		foreign := !slices.Contains(saved.Clusters, a.Cluster.Status().Cluster)
		if foreign {
			change.Edit, change.Restore.Edits = state.NewForeignRestore(call.Caller, r.Changes.Cells()), saved.Edits
		} else if r.Changes.Empty() && len(r.Groups) == 0 {
			change.Edit = nil
		}
		// The releases whose backups name no cluster revoked a token by dropping it, and kept no trace of that.
		dropped := slices.Equal(saved.Clusters, []string{cluster.Unnamed}) && a.Cluster.Status().MayBeUnnamed && !state.NoneRevoked
		ended := func(t registry.Token) bool {
			return dropped || state.RevokedSince(saved, t) || t.Expired(now())
		}
		// Before its first restore, a new cluster has revoked none of the backup's tokens.
		inDoubt := (!foreign || len(a.Cluster.Status().Supersedes) > 0) && state.RevokedUnnamedSince(saved)
		doubted := func(t registry.Token) bool { return inDoubt && !slices.Contains(revive, t.Name) }
		r.restoreMappings(state, saved.Roles, change)
		r.restoreProcesses(state, saved.Processes, change)
		r.revokeRestored(state, saved, change)
		if err := r.restoreTokens(state, saved.Tokens, ended, doubted, change); err != nil {
			return nil, err
		}
		// Whoever comes back for a token or a question may not mean to turn the inventory back as well.
		loss := cmp.Or(state.CheckRestorable(r.Changes), r.checkGroupsRestorable(state))
		return change, r.refuseLoss(state, loss, "Keep the inventory and add any missing tokens and questions anew")
	})
	if err == nil && r.TokensRevoked != nil {
		err = outlastTokens(ctx, r.Changed)
	}
	return applied, err
}

// revokeRestored ends the tokens that an earlier restore gave new secrets, and that this backup has revoked and not added again.
func (r *replacement) revokeRestored(state *registry.State, saved *registry.Backup, change *registry.Change) {
	for _, token := range state.Tokens {
		if state.RevokedBy(saved, token) && !slices.ContainsFunc(saved.Tokens, func(t registry.Token) bool { return t.Name == token.Name }) {
			change.Revoked, r.TokensRevoked = append(change.Revoked, token.Fingerprint()), append(r.TokensRevoked, token.Name)
		}
	}
}

// restoreTokens gives each a new secret, since a backup cannot say which have been revoked after it.
// It leaves alone a name that the cluster has, and leaves out a token that has expired or may have been revoked.
func (r *replacement) restoreTokens(state *registry.State, saved []registry.Token, ended, doubted func(registry.Token) bool, change *registry.Change) error {
	tokens, present := slices.Clone(state.Tokens), map[string]bool{}
	for _, token := range tokens {
		present[token.Name] = true
	}
	staying := slices.DeleteFunc(slices.Clone(tokens), func(t registry.Token) bool { return slices.Contains(change.Revoked, t.Fingerprint()) })
	r.TokensLeftAlone = leftAlone(staying, saved, func(t registry.Token) string { return t.Name }, sameRights)
	r.NewSecrets = map[string]string{}
	for _, token := range saved {
		switch {
		case present[token.Name]:
		case ended(token):
			r.TokensLeftOut = append(r.TokensLeftOut, token.Name)
		case doubted(token):
			r.TokensInDoubt = append(r.TokensInDoubt, token.Name)
		default:
			token.RestoredFrom = token.Fingerprint()
			r.NewSecrets[token.Name], token.Hash = registry.NewSecret()
			tokens, r.TokensRestored = append(tokens, token), append(r.TokensRestored, token.Name)
		}
	}
	if r.DryRun {
		r.NewSecrets = nil // They would never work.
	}
	if r.TokensKept = r.TokensRestored == nil && r.TokensRevoked == nil; r.TokensRestored == nil {
		return nil
	}
	if err := registry.CheckTokens(tokens); err != nil {
		return rpc.Conflict("%v; nothing was changed", err)
	}
	change.SetTokens, change.Tokens = true, tokens
	return nil
}

// AwaitLeader waits out an election, and reports whether this server then follows a leader.
func (a *Admin) AwaitLeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	for !a.Cluster.Ready() {
		if !clock.Sleep(ctx, retryAfter) {
			return false
		}
	}
	return true
}
