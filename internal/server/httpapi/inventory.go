package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"strings"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/server/registry"
)

const applyInventoryRoute = "PUT /v1/inventory"

// Applied is the result of applying an inventory or restoring a backup.
type Applied struct {
	Changed
	DryRun  bool              `json:"dry_run"`
	Sensors int               `json:"sensors"`
	Changes inventory.Changes `json:"changes"`
	// TokensKept says that a backup's tokens were not used.
	TokensKept bool `json:"tokens_kept,omitempty"`
}

// OutOfService is the body of PUT /v1/out-of-service/{id}.
type OutOfService struct {
	Reason string `json:"reason"`
}

// SeedInventory gives the cluster its first inventory, unless it has had one. It returns an error only if the CSV is at fault.
func (h *Handler) SeedInventory(ctx context.Context, csv []byte) error {
	outcome := h.atLeader(ctx, &Call{Operation: applyInventoryRoute, Parameters: "if_version=0", Caller: "--inventory", Body: csv})
	if outcome.Status == http.StatusBadRequest {
		return outcome.into(nil)
	}
	return nil
}

func (h *Handler) exportInventory(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	state, err := h.currentState(r)
	if err != nil {
		return err
	}
	writeHeader(w, http.StatusOK, "text/csv; charset=utf-8")
	if state.Inventory.Write(w) != nil {
		panic(http.ErrAbortHandler) // A cut-off file must not look whole.
	}
	return nil
}

func (h *Handler) applyInventory(ctx context.Context, call *Call) (any, error) {
	return h.replaceInventory(ctx, call, call.Body, nil)
}

// replaceInventory swaps the whole inventory in one step. From a backup it also takes the tokens and the
// out-of-service marks. Otherwise the marks that are in force stay.
func (h *Handler) replaceInventory(ctx context.Context, call *Call, csv []byte, from *backup) (*Applied, error) {
	var result Applied
	ifVersion := -1
	if err := (parameters{"dry_run": &result.DryRun, "if_version": &ifVersion}).read(call.Parameters); err != nil {
		return nil, err
	}
	// Two whole files sent together cannot both be meant: the later would silently undo the earlier.
	// A starting server's --inventory applies only to a cluster that has none, and must not turn an operator away.
	if ifVersion != 0 {
		if !h.replacing.TryLock() {
			return nil, conflict("another inventory is being applied; nothing was changed, so look at the result and try again")
		}
		defer h.replacing.Unlock()
	}
	next, err := inventory.Read(bytes.NewReader(csv))
	if err != nil {
		return nil, mistake("bad_inventory", "%v", err)
	}
	result.Sensors = len(next.Sensors)
	prepare := func(state *registry.State) (*registry.Change, error) {
		if ifVersion != -1 && uint64(ifVersion) != state.InventoryVersion {
			return nil, conflict("the inventory is at version %d, not %d; nothing was changed", state.InventoryVersion, ifVersion)
		}
		if result.Sensors == 0 && len(state.Inventory.Sensors) > 0 {
			return nil, mistake("bad_inventory", "the file has a header and no sensors, and would retire all %d", len(state.Inventory.Sensors))
		}
		var change registry.Change
		if from != nil {
			// A cluster that has had tokens keeps its own, or the backup would bring back those revoked since.
			result.TokensKept = len(state.Tokens) > 0 || state.Revision > state.InventoryVersion
			change.SetTokens, change.Tokens = !result.TokensKept && len(from.Tokens) > 0, from.Tokens
		} else {
			next = next.WithMarksOf(state.Inventory)
		}
		result.Changes = inventory.Diff(state.Inventory, next)
		sensorsChange := !result.Changes.Empty() || state.InventoryVersion == 0
		if result.DryRun || (!sensorsChange && !change.SetTokens) {
			return nil, nil
		}
		var err error
		if sensorsChange {
			change.Inventory, err = next.MarshalBinary()
		}
		return &change, err
	}
	if result.DryRun {
		state := h.Registry.State()
		result.InventoryVersion = state.InventoryVersion
		_, err = prepare(state)
	} else {
		result.Changed, err = h.change(ctx, call, prepare)
	}
	return &result, err
}

func (h *Handler) takeOut(ctx context.Context, call *Call) (any, error) {
	var body OutOfService
	if err := decodeJSON(call.Body, &body); err != nil {
		return nil, err
	}
	reason := strings.TrimSpace(body.Reason)
	if reason == "" {
		return nil, mistake("bad_reason", "a sensor that is taken out of service needs a reason")
	}
	return h.mark(ctx, call, reason)
}

func (h *Handler) putBack(ctx context.Context, call *Call) (any, error) { return h.mark(ctx, call, "") }

func (h *Handler) mark(ctx context.Context, call *Call, reason string) (Changed, error) {
	return h.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		i, ok := state.Inventory.Find(call.Name)
		if !ok {
			return nil, fail(http.StatusNotFound, "not_found", "the inventory has no sensor %.100q", call.Name)
		}
		if state.Inventory.Sensors[i].OutOfService == reason {
			return nil, nil
		}
		// Tried here first, because an entry that cannot be applied stops every server.
		if _, err := state.Inventory.WithOutOfService(call.Name, reason); err != nil {
			return nil, mistake("bad_reason", "%v", err)
		}
		return &registry.Change{Mark: &registry.Mark{Sensor: call.Name, Reason: reason}}, nil
	})
}
