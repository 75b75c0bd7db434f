package httpapi

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/server/registry"
)

const restoreRoute = "PUT /v1/backup"

func (h *Handler) backUp(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	state, err := h.currentState(r)
	if err != nil {
		return err
	}
	if state.InventoryVersion == 0 {
		return conflict("this cluster has no inventory to back up")
	}
	status := h.Cluster.Status()
	saved, err := state.Backup(append(slices.Clone(status.Supersedes), status.Cluster))
	if err != nil {
		return err
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(saved)))
	_, _ = startDownload(w, "application/json").Write(saved) // A failed write means that the client has gone.
	return nil
}

// stateOnDisk is all that this server has stored. A server that has restarted applies none of that until it has a leader.
func (h *Handler) stateOnDisk(ctx context.Context) (*registry.State, error) {
	h.replaying.Lock()
	defer h.replaying.Unlock()
	return registry.Read(func(scratch *registry.Registry) error {
		if err := h.Cluster.Replay(ctx, scratch); err != nil {
			return clusterError(err)
		}
		return nil
	})
}

func (h *Handler) restore(ctx context.Context, call *Call) (any, error) {
	saved, err := registry.ReadBackup(call.Body)
	if err != nil {
		return nil, mistake("bad_backup", "%v", err)
	}
	r := replacement{ifVersion: anyVersion, csv: strings.NewReader(saved.Inventory), read: inventory.ReadSaved}
	var trusted string
	accepted := r.parameters()
	accepted["trust_tokens"] = &trusted
	if err := accepted.read(call.Parameters); err != nil {
		return nil, err
	}
	wanted, err := tokensNamed(saved.Tokens, trusted)
	if err != nil {
		return nil, err
	}
	return h.replaceInventory(ctx, call, &r, func(state *registry.State, file *inventory.Inventory) (*registry.Change, error) {
		change, err := r.toInventory(state, file, call.Caller)
		if err != nil {
			return nil, err
		}
		change.Restore, change.Revoked = &registry.Restore{Clusters: saved.Clusters}, state.NotYetRevoked(saved.Revoked)
		if err := r.restoreQuestions(state, saved.Questions, change); err != nil {
			return nil, err
		}
		if !slices.Contains(saved.Clusters, h.Cluster.Status().Cluster) {
			change.Edit, change.Restore.Edits = state.NewForeignRestore(call.Caller, r.Changes.Cells()), saved.Edits
		} else if r.Changes.Empty() {
			change.Edit = nil
		}
		if err := r.restoreTokens(state, saved.Tokens, wanted, change); err != nil {
			return nil, err
		}
		// Whoever comes back for a token or a question may not mean to turn the inventory back as well.
		return change, r.refuseLoss(state, state.AllEdits().CheckKeptBy(r.Changes.Cells(), state.Inventory), "Add missing tokens and questions anew")
	})
}

// tokensNamed takes names separated by commas, or * for all.
func tokensNamed(tokens []registry.Token, names string) (map[string]bool, error) {
	wanted := map[string]bool{}
	for _, token := range tokens {
		wanted[token.Name] = names == "*"
	}
	if names == "" || names == "*" {
		return wanted, nil
	}
	for name := range strings.SplitSeq(names, ",") {
		if _, saved := wanted[name]; !saved {
			return nil, mistake("bad_token", "the backup has no token named %.70q", name)
		}
		wanted[name] = true
	}
	return wanted, nil
}

// restoreTokens adds only those that are wanted, since a backup cannot say which have been revoked after it.
func (r *replacement) restoreTokens(state *registry.State, saved []registry.Token, wanted map[string]bool, change *registry.Change) error {
	tokens := slices.Clone(state.Tokens)
	for _, token := range saved {
		switch {
		case state.Holds(token.Hash):
		case wanted[token.Name]:
			tokens, r.TokensRestored = append(tokens, token), append(r.TokensRestored, token.Name)
		default:
			r.TokensLeftOut = append(r.TokensLeftOut, token.Name)
		}
	}
	if r.TokensKept = r.TokensRestored == nil; r.TokensKept {
		return nil
	}
	if !state.NoneRevoked || slices.ContainsFunc(tokens, state.RevokesToken) {
		return conflict("%q may be among the tokens that this cluster has revoked; nothing was changed, so add a new token instead", r.TokensRestored[0])
	}
	if err := registry.CheckTokens(tokens); err != nil {
		return conflict("%v; nothing was changed", err)
	}
	change.SetTokens, change.Tokens = true, tokens
	return nil
}
