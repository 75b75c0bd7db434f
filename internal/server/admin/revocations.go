package admin

import (
	"cmp"
	"context"
	"encoding/json"

	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
)

const revokeOperation, credentialsCaller = "revoke credentials", "--credentials"

// ShareRevocations has the leader record those of the fingerprints that the registry lacks.
func (a *Admin) ShareRevocations(ctx context.Context, fingerprints []string) error {
	missing := a.Registry.State().NotYetRevoked(fingerprints)
	if len(missing) == 0 {
		return nil
	}
	return a.sendRevocations(ctx, &rpc.Call{Caller: credentialsCaller}, missing)
}

// ShareAuthors has the leader record revocations from this server's own log under those who asked for them, if the trail lacks that.
// They take effect although they were never committed, and another server may pass on their fingerprints first.
func (a *Admin) ShareAuthors(ctx context.Context, found []registry.Revocation) error {
	for _, r := range found {
		kept := a.Registry.State().Trail
		if r.Head == nil || r.Head.By == credentialsCaller || r.Head.AtMs <= kept.ForgottenMs || kept.Has(r.Head.ID) {
			continue
		}
		call := &rpc.Call{Caller: r.Head.By, Address: r.Head.Address, Name: r.Head.Name, Parameters: "entry=" + r.Head.ID.String()}
		if err := a.sendRevocations(ctx, call, r.Fingerprints); err != nil {
			return err
		}
	}
	return nil
}

func (a *Admin) sendRevocations(ctx context.Context, call *rpc.Call, fingerprints []string) (err error) {
	if call.Body, err = json.Marshal(fingerprints); err != nil {
		return err
	}
	call.Operation = revokeOperation
	return a.Peers.AtLeader(ctx, call).Into(new(Changed))
}

func (a *Admin) recordRevocations(ctx context.Context, call *rpc.Call) (any, error) {
	var fingerprints []string
	var entry trail.ID
	if err := cmp.Or(json.Unmarshal(call.Body, &fingerprints), rpc.Parameters{"entry": &entry}.Read(call.Parameters)); err != nil {
		return nil, err
	}
	state, _, err := a.committer.commit(ctx, call, func(state *registry.State) (*registry.Change, error) {
		change := &registry.Change{Revoked: state.NotYetRevoked(fingerprints)}
		if entry != 0 && state.KeepsTrail() && !state.Trail.Has(entry) {
			change.Head = new(headOf(call))
			change.Head.ID = entry
		} else if len(change.Revoked) == 0 {
			return nil, nil
		}
		return change, nil
	})
	if err != nil {
		return nil, err
	}
	// Nobody is told that this is confirmed, so it is not recorded as such. It would make old disks seem to have changes of their own.
	return Changed{InventoryVersion: state.InventoryVersion, Unconfirmed: a.Peers.confirm(ctx, state.Revision, spreadWait)}, nil
}
