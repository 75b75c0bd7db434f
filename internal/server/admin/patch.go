package admin

import (
	"bytes"
	"cmp"
	"context"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// patchInventory reads the patch against the latest inventory, so patches that are sent together all take effect.
func (a *Admin) patchInventory(ctx context.Context, call *rpc.Call) (any, error) {
	r := replacement{ifVersion: anyVersion}
	if err := r.parameters().Read(call.Parameters); err != nil {
		return nil, err
	}
	return a.changeInventory(ctx, call, &r, func(state *registry.State) (*registry.Change, error) {
		patch, next, err := sheet.ReadPatch(state.Site, bytes.NewReader(call.Body))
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
		if err := state.CheckGrowth(next); err != nil {
			return nil, rpc.Mistake("bad_inventory", "%v", err)
		}
		change := &registry.Change{Edit: state.NewEdit(call.Caller, r.Changes.Cells())}
		change.Patch, err = patch.MarshalBinary()
		return change, err
	})
}

// checkPartOfExport guards the edits made since an export. A patch with no stamp holds only cells that were meant.
func (r *replacement) checkPartOfExport(state *registry.State, patch *inventory.Patch, cluster, by string) error {
	if patch.ExportedFrom == (inventory.Stamp{}) {
		return nil
	}
	unseen, err := state.Unseen(patch.ExportedFrom, cluster, by)
	return r.refuseLoss(state, cmp.Or(err, unseen.CheckKeptBy(r.Changes.Cells(), state.Site)), "Make your edit in a new export")
}
