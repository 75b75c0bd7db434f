package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/server/registry"
)

const backupFormat = 1

// backup is all that a cluster cannot get back from the field.
type backup struct {
	Format int              `json:"bracket_backup"`
	Tokens []registry.Token `json:"tokens"`
	// Inventory is CSV, with the out-of-service marks.
	Inventory string `json:"inventory"`
}

func (h *Handler) backUp(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	state, err := h.currentState(r)
	if err != nil {
		return err
	}
	if state.InventoryVersion == 0 {
		return conflict("this cluster has no inventory to back up")
	}
	var csv strings.Builder
	if err := state.Inventory.Write(&csv); err != nil {
		return err
	}
	writeJSON(w, backup{backupFormat, state.Tokens, csv.String()})
	return nil
}

func (h *Handler) restore(ctx context.Context, call *Call) (any, error) {
	// Unknown fields are allowed, so that a newer backup is refused for its format.
	var saved backup
	err := json.Unmarshal(call.Body, &saved)
	switch {
	case saved.Format > backupFormat:
		return nil, mistake("bad_backup", "the backup has format %d and this build reads format %d: upgrade the servers", saved.Format, backupFormat)
	case err != nil:
		return nil, mistake("bad_backup", "this is not a whole Bracket backup: %.200s", err)
	case saved.Format != backupFormat:
		return nil, mistake("bad_backup", "this is not a Bracket backup: it has no bracket_backup field")
	}
	if err := registry.CheckTokens(saved.Tokens); err != nil {
		return nil, mistake("bad_backup", "%v", err)
	}
	r := replacement{ifVersion: anyVersion, csv: strings.NewReader(saved.Inventory), read: inventory.ReadSaved}
	var trusted string
	accepted := r.parameters()
	accepted["trust_tokens"] = &trusted
	if err := accepted.read(call.Parameters); err != nil {
		return nil, err
	}
	wanted, err := saved.tokensNamed(trusted)
	if err != nil {
		return nil, err
	}
	return h.replaceInventory(ctx, call, &r, func(state *registry.State, file *inventory.Inventory) (*registry.Change, error) {
		change, err := r.toInventory(state, file, call.Caller)
		if err != nil {
			return nil, err
		}
		if r.Changes.Empty() {
			change.Edit = nil
		}
		if err := r.restoreTokens(state, saved.Tokens, wanted, change); err != nil || trusted == "" {
			return change, err
		}
		// Whoever comes back for a token may not mean to turn the inventory back as well.
		return change, r.refuseLoss(state, state.History.CheckKeptBy(r.Changes.Cells()), "Add new tokens instead")
	})
}

// tokensNamed takes names separated by commas, or * for all.
func (b *backup) tokensNamed(names string) (map[string]bool, error) {
	wanted := map[string]bool{}
	for _, token := range b.Tokens {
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
	if !state.NoneRevoked {
		return conflict("%q may be among the tokens that this cluster has revoked; nothing was changed, so add a new token instead", r.TokensRestored[0])
	}
	if err := registry.CheckTokens(tokens); err != nil {
		return conflict("%v; nothing was changed", err)
	}
	change.SetTokens, change.Tokens = true, tokens
	return nil
}
