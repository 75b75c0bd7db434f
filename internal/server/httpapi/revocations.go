package httpapi

import (
	"context"
	"encoding/json"

	"halden.example/bracket/internal/server/registry"
)

const revokeOperation = "revoke credentials"

// ShareRevocations has the leader record those of the fingerprints that the registry lacks.
func (h *Handler) ShareRevocations(ctx context.Context, fingerprints []string) error {
	missing := h.Registry.State().NotYetRevoked(fingerprints)
	if len(missing) == 0 {
		return nil
	}
	body, err := json.Marshal(missing)
	if err != nil {
		return err
	}
	return h.atLeader(ctx, &Call{Operation: revokeOperation, Caller: "--credentials", Body: body}).into(new(Changed))
}

func (h *Handler) recordRevocations(ctx context.Context, call *Call) (any, error) {
	var fingerprints []string
	if err := json.Unmarshal(call.Body, &fingerprints); err != nil {
		return nil, err
	}
	state, _, err := h.commit(ctx, call, func(state *registry.State) (*registry.Change, error) {
		if missing := state.NotYetRevoked(fingerprints); len(missing) > 0 {
			return &registry.Change{Revoked: missing}, nil
		}
		return nil, nil
	})
	if err != nil {
		return nil, err
	}
	// Nobody is told that this is confirmed, so it is not recorded as such. It would make old disks seem to have changes of their own.
	return Changed{InventoryVersion: state.InventoryVersion, Unconfirmed: h.confirm(ctx, state.Revision, spreadWait)}, nil
}
