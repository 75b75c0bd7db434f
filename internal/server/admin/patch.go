package admin

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// Assignment is the body of POST /v1/inventory/set.
type Assignment struct {
	// Where is a selector with no quantity.
	Where string `json:"where"`
	// Set has, by its heading, each cell that those sensors are to have.
	Set map[string]string `json:"set"`
	// Assume has words to add to the cell of assume, each for those of the sensors whose source it suits.
	Assume string `json:"assume,omitempty"`
}

func (a *Admin) patchInventory(ctx context.Context, call *rpc.Call) (any, error) {
	return a.patch(ctx, call, func(site *inventory.Site) (*inventory.Patch, *inventory.Site, error) {
		return sheet.ReadPatch(site, bytes.NewReader(call.Body))
	})
}

func (a *Admin) setCells(ctx context.Context, call *rpc.Call) (any, error) {
	var body Assignment
	if err := rpc.DecodeJSON(call.Body, &body); err != nil {
		return nil, err
	}
	scope, err := query.ParseScope(body.Where)
	if err != nil {
		return nil, rpc.Mistake("bad_inventory", "%v", err)
	}
	return a.patch(ctx, call, func(site *inventory.Site) (*inventory.Patch, *inventory.Site, error) {
		ids, err := scope.IDs(site)
		if err != nil {
			return nil, nil, err
		}
		return sheet.Assign(site, ids, body.Set, body.Assume)
	})
}

// patch reads the patch against the latest inventory, so patches that are sent together all take effect.
func (a *Admin) patch(ctx context.Context, call *rpc.Call, read func(*inventory.Site) (*inventory.Patch, *inventory.Site, error)) (any, error) {
	r, mayBeNew := replacement{ifVersion: anyVersion}, call.Operation != SetCells
	parameters := r.parameters()
	if !mayBeNew {
		parameters[newValue] = &mayBeNew
	}
	if err := parameters.Read(call.Parameters); err != nil {
		return nil, err
	}
	return a.changeInventory(ctx, call, &r, func(state *registry.State) (*registry.Change, error) {
		patch, next, err := readAtLevel(state, read)
		if err != nil {
			return nil, rpc.Mistake("bad_inventory", "%v", err)
		}
		r.compare(state.Site, next)
		if r.Changes.Empty() {
			return nil, nil
		}
		if err := cmp.Or(checkMayChange(call, state, next, r.Changes), r.checkPartOfExport(state, patch, a.Cluster.Status().Cluster, call.Caller)); err != nil {
			return nil, err
		}
		if !mayBeNew {
			if err := checkValuesKnown(state.Site, patch); err != nil {
				return nil, err
			}
		}
		if err := cmp.Or(state.CheckGrowth(next), state.CheckSize(next)); err != nil {
			return nil, rpc.Mistake("bad_inventory", "%v", err)
		}
		change := &registry.Change{Edit: state.NewEdit(call.Caller, r.Changes.Cells())}
		change.Patch, err = patch.MarshalBinary()
		return change, err
	})
}

// newValue is the parameter that allows a value of a label which the site does not know.
const newValue = "new_value"

// checkValuesKnown keeps a typing mistake from making a feeder. It takes a patch that gives every sensor the same labels.
func checkValuesKnown(site *inventory.Site, patch *inventory.Patch) error {
	for _, label := range slices.Sorted(maps.Keys(patch.Labels)) {
		value := patch.Labels[label][0]
		if value == "" || inventory.IsNumberColumn(label) || label == inventory.WaitingFacts {
			continue
		}
		values, _ := query.ValuesOf(site, label) // A new label has none.
		if _, known := values.Find(value); !known {
			return values.Unknown(value)
		}
	}
	return nil
}

// checkPartOfExport guards the edits made since an export. A patch with no stamp holds only cells that were meant.
func (r *replacement) checkPartOfExport(state *registry.State, patch *inventory.Patch, cluster, by string) error {
	if patch.ExportedFrom == (inventory.Stamp{}) {
		return nil
	}
	unseen, err := state.Unseen(patch.ExportedFrom, cluster, by)
	return r.refuseLoss(state, cmp.Or(err, unseen.CheckKeptBy(r.Changes.Cells(), state.Site)), "Make your edit in a new export")
}
