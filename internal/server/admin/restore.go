package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
)

// restoring is one request for a restore, and the change that is being planned from a state.
type restoring struct {
	replacement
	admin     *Admin
	caller    string
	saved     *registry.Backup
	entries   trail.Trail
	rehearsal bool
	revive    []string
	now       func() time.Time

	state  *registry.State
	change *registry.Change
}

func (a *Admin) restore(ctx context.Context, call *rpc.Call) (_ any, err error) {
	r := &restoring{admin: a, caller: call.Caller}
	if r.saved, err = registry.ReadBackup(call.Body); err == nil {
		r.entries, err = trail.Load(r.saved.Audit)
	}
	if err != nil {
		return nil, rpc.Mistake("bad_backup", "%v", err)
	}
	r.replacement = replacement{ifVersion: anyVersion, csv: strings.NewReader(r.saved.Inventory), read: a.room(ctx, call, a.Registry.State().Site).ReadSaved}
	parameters := r.parameters()
	parameters["rehearsal"], parameters["revive"] = &r.rehearsal, &r.revive
	if err := parameters.Read(call.Parameters); err != nil {
		return nil, err
	}
	for _, name := range r.revive {
		if !r.savedToken(name) {
			return nil, rpc.Mistake("bad_parameter", "the backup has no token named %.70q to revive; nothing was changed", name)
		}
	}
	if !r.DryRun && !r.rehearsal && r.saved.Epoch != 0 && r.saved.Group != a.Cluster.Status().Group {
		if err := a.passEpoch(ctx, r.saved.Epoch); err != nil {
			return nil, err
		}
	}
	_, r.now = a.Peers.siteClocks(ctx)
	applied, err := a.replaceInventory(ctx, call, &r.replacement, r.plan)
	if err == nil && r.endsTokens() {
		err = outlastTokens(ctx, r.Changed)
	}
	return applied, err
}

// passEpoch takes an election if the backup's site had a fast clock. Another server may win that, and is then sent the restore.
func (a *Admin) passEpoch(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	for a.Cluster.PassEpoch(ctx, epoch) != nil {
		if leader := a.host.Leader(); leader != 0 && leader != a.Self || !clock.Sleep(ctx, retryAfter) {
			return ErrNoLeader
		}
	}
	return nil
}

func (r *restoring) plan(state *registry.State, file *inventory.Inventory) (_ *registry.Change, err error) {
	r.state, r.Applied = state, Applied{DryRun: r.DryRun} // It is planned again if a revocation overtakes it.
	if r.change, err = r.toInventory(state, file, max(state.LevelInForce(), r.saved.Level), r.admin.PartitionSize, r.caller); err != nil {
		return nil, err
	}
	if r.change.Restore = new(registry.Restore); !r.rehearsal {
		r.change.Restore.Clusters, r.change.Restore.Group = r.saved.Clusters, r.saved.Group
	}
	for _, p := range parts {
		if p.restore == nil {
			continue
		}
		if err := p.restore(r); err != nil {
			return nil, err
		}
	}
	// Whoever comes back for a token or a question may not mean to turn the inventory back as well.
	loss := cmp.Or(state.CheckRestorable(r.Changes), r.checkGroupsRestorable(state))
	return r.change, r.refuseLoss(state, loss, "Keep the inventory and add any missing tokens and questions anew")
}

// foreign reports whether the backup is another cluster's.
func (r *restoring) foreign() bool {
	return !slices.Contains(r.saved.Clusters, r.admin.Cluster.Status().Cluster)
}

func (r *restoring) savedToken(name string) bool {
	return slices.ContainsFunc(r.saved.Tokens, func(t registry.Token) bool { return t.Name == name })
}

func (r *restoring) endsTokens() bool { return r.TokensRevoked != nil || r.revive != nil }

// sameRights ignores the secrets, since no restore brings one back.
func sameRights(a, b registry.Token) bool {
	a.Hash, a.RestoredFrom = b.Hash, b.RestoredFrom
	return a == b
}

// revoke adds the backup's revocations, and returns the site's tokens that stay. An earlier restore's token ends if this backup
// has revoked it and not added it again, or if it is to be revived, since its secret is lost.
func (r *restoring) revoke() (staying []registry.Token) {
	r.change.Revoked = r.state.NotYetRevoked(r.saved.Revoked)
	for _, token := range r.state.Tokens {
		switch {
		case r.state.RevokedBy(r.saved, token) && !r.savedToken(token.Name):
			r.change.Revoked, r.TokensRevoked = append(r.change.Revoked, token.Fingerprint()), append(r.TokensRevoked, token.Name)
		case slices.Contains(r.revive, token.Name) && r.restoredEarlier(token):
			r.change.Revoked = append(r.change.Revoked, r.state.Revoking(token)...)
		case !slices.Contains(r.change.Revoked, token.Fingerprint()):
			staying = append(staying, token)
		}
	}
	return staying
}

// restoredEarlier reports whether one of the site's tokens came from this backup.
func (r *restoring) restoredEarlier(token registry.Token) bool {
	return token.RestoredFrom != "" && slices.ContainsFunc(r.saved.Tokens, func(t registry.Token) bool {
		return t.Name == token.Name && t.Fingerprint() == token.RestoredFrom
	})
}

// addTokens gives each a new secret, since a backup cannot say which have been revoked after it.
// It leaves alone a name that is in use, and leaves out a token that has expired or may have been revoked.
func (r *restoring) addTokens() error {
	state, status := r.state, r.admin.Cluster.Status()
	// The releases whose backups name no cluster revoked a token by dropping it, and kept no trace of that.
	dropped := slices.Equal(r.saved.Clusters, []string{cluster.Unnamed}) && status.MayBeUnnamed && !state.NoneRevoked
	// Before its first restore, a new cluster has revoked none of the backup's tokens.
	inDoubt := (!r.foreign() || len(status.Supersedes) > 0) && state.RevokedUnnamedSince(r.saved)

	staying, present := r.revoke(), map[string]registry.Token{}
	for _, token := range state.Tokens {
		present[token.Name] = token
	}
	r.TokensLeftAlone, _ = compareByName(staying, r.saved.Tokens, func(t registry.Token) string { return t.Name }, sameRights)
	var added []registry.Token
	r.NewSecrets = map[string]string{}
	add := func(token registry.Token) {
		token.RestoredFrom = token.Fingerprint()
		r.NewSecrets[token.Name], token.Hash = registry.NewSecret()
		added, r.TokensRestored = append(added, token), append(r.TokensRestored, token.Name)
	}
	for _, token := range r.saved.Tokens {
		own, taken := present[token.Name]
		switch earlier, revived := own.RestoredFrom == token.Fingerprint(), slices.Contains(r.revive, token.Name); {
		case earlier && revived:
			add(token)
		case earlier:
			r.TokensRestoredEarlier = append(r.TokensRestoredEarlier, token.Name)
		case taken:
		case dropped || state.RevokedSince(r.saved, token) || token.Expired(r.now()):
			r.TokensLeftOut = append(r.TokensLeftOut, token.Name)
		case state.IsSignedIn(token.Name, r.now()): // The two would own the same questions.
			r.TokensLeftAlone.Different = append(r.TokensLeftAlone.Different, token.Name)
		case inDoubt && !revived:
			r.TokensInDoubt = append(r.TokensInDoubt, token.Name)
		default:
			add(token)
		}
	}
	if r.DryRun {
		r.NewSecrets = nil // They would never work.
	}
	if r.TokensKept = added == nil && r.TokensRevoked == nil; added == nil {
		return nil
	}
	if err := registry.CheckTokens(slices.Concat(staying, added)); err != nil {
		return rpc.Conflict("%v; nothing was changed", err)
	}
	r.change.SetTokens, r.change.Tokens = true, slices.Concat(state.Tokens, added) // Its revocations then drop those that end.
	return nil
}
