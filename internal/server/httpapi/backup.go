package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"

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
	return h.replaceInventory(ctx, call, []byte(saved.Inventory), &saved)
}
