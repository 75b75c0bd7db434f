package admin

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// MaxInventoryBytes is the most that a whole file may have without the check of growth that a patch must pass.
const MaxInventoryBytes = 200 << 20

// OutOfService is the body of PUT /v1/out-of-service/{id}.
type OutOfService struct {
	Reason string `json:"reason"`
}

// seeder is the caller for a server's own first inventory.
const seeder = "--inventory"

// SeedInventory gives the cluster its first inventory, unless it has had one. It returns an error only if the CSV is at fault.
func (a *Admin) SeedInventory(ctx context.Context, csv []byte) error {
	outcome := a.Peers.AtLeader(ctx, &rpc.Call{Operation: ApplyInventory, Parameters: "if_version=0", Caller: seeder, Body: csv})
	if outcome.Status == http.StatusBadRequest {
		return outcome.Into(nil)
	}
	return nil
}

func (a *Admin) applyInventory(ctx context.Context, call *rpc.Call) (any, error) {
	r := replacement{ifVersion: anyVersion, csv: bytes.NewReader(call.Body)}
	r.read = func(file io.Reader) (*inventory.Inventory, error) {
		site := a.Registry.State().Site
		return a.room(ctx, call, site).ReadNext(site.WithFactsInForce(), file)
	}
	retire, accepted := unconfirmed, r.parameters()
	accepted["retire"] = &retire
	if err := accepted.Read(call.Parameters); err != nil {
		return nil, err
	}
	return a.replaceInventory(ctx, call, &r, func(state *registry.State, file *inventory.Inventory) (*registry.Change, error) {
		if len(call.Body) > MaxInventoryBytes {
			if err := state.CheckGrowth(inventory.SiteOf(file)); err != nil {
				return nil, rpc.Mistake("bad_inventory", "%v", err)
			}
		}
		if err := r.checkFirstExport(state, file, call.Caller); err != nil {
			return nil, err
		}
		level := a.levelAfter(state)
		change, err := r.toInventory(state, file.WithMarksOf(state.Site), level, a.PartitionSize, call.Caller)
		if err == nil && !state.LevelChosen() {
			change.Level = level
		}
		if err != nil || change.Edit == nil {
			return change, err
		}
		change.Edit.OwnFile = file.ExportedFrom() == inventory.Stamp{}
		unseen, err := state.Unseen(file.ExportedFrom(), a.Cluster.Status().Cluster, call.Caller)
		if r.Changes.Empty() {
			if !change.Edit.OwnFile || len(unseen) == 0 {
				change.Edit = nil
			}
			return change, nil
		}
		loss := cmp.Or(err, unseen.CheckKeptBy(r.Changes.Cells(), state.Site))
		return change, cmp.Or(r.refuseLoss(state, loss, "Make your edit in a new export"), r.confirmRetiring(state, retire))
	})
}

// checkFirstExport refuses an export that no longer fits its stamp, where no stored inventory can show whether it was edited or damaged.
func (r *replacement) checkFirstExport(state *registry.State, file *inventory.Inventory, by string) error {
	confirmed := r.ifVersion != anyVersion && by != seeder
	if state.InventoryVersion > 0 || confirmed || file.ExportedFrom() == (inventory.Stamp{}) || file.IsAsExported() {
		return nil
	}
	return rpc.Mistake("bad_inventory", "this export of %d sensors no longer fits its stamp, so it was edited, cut short, or rewritten by a spreadsheet, and an empty cluster cannot tell which. "+
		"Nothing was changed. Apply the unedited export first, or check this one and apply it with --if-version 0 (if_version=0)", file.Len())
}

const unconfirmed = -1

// confirmRetiring guards against a part of the inventory, such as a file that was cut between two rows, being applied
// as the whole. A dry run needs no confirmation, since that is where to learn the number.
func (r *replacement) confirmRetiring(state *registry.State, confirmed int) error {
	retired, of := len(r.Changes.Retired), state.Site.Size()
	if confirmed == retired || confirmed == unconfirmed && (retired == 0 || r.DryRun) {
		return nil
	}
	if retired == 0 {
		return rpc.Conflict("this file would retire 0 of the %d sensors, not %d. Nothing was changed. Check the file, or leave out --retire", of, confirmed)
	}
	return rpc.Conflict("this file would retire %d of the %d sensors, such as %q, since it has no row for them. Nothing was changed. Check that the file is whole. "+
		"To change only its rows, patch instead. To retire the others, confirm with --retire %[1]d (retire=%[1]d)", retired, of, r.Changes.Retired[0])
}

func (a *Admin) takeOut(ctx context.Context, call *rpc.Call) (any, error) {
	var body OutOfService
	if err := rpc.DecodeJSON(call.Body, &body); err != nil {
		return nil, err
	}
	reason := strings.TrimSpace(body.Reason)
	if reason == "" {
		return nil, rpc.Mistake("bad_reason", "a sensor that is taken out of service needs a reason")
	}
	return a.mark(ctx, call, reason)
}

func (a *Admin) putBack(ctx context.Context, call *rpc.Call) (any, error) {
	return a.mark(ctx, call, "")
}

func (a *Admin) mark(ctx context.Context, call *rpc.Call, reason string) (Changed, error) {
	return a.committer.changeSensors(ctx, call, func(state *registry.State) (*registry.Change, error) {
		sensor := state.Site.Sensor(call.Name)
		if sensor == nil {
			return nil, rpc.Fail(http.StatusNotFound, "not_found", "the inventory has no sensor %.100q", call.Name)
		}
		if err := checkInScope(operatorOf(call, state), state.Site, "is not", call.Name); err != nil {
			return nil, err
		}
		if sensor.OutOfService == reason {
			return nil, nil
		}
		// Tried here first, because an entry that cannot be applied stops every server.
		next, err := state.Site.WithOutOfService(call.Name, reason)
		if err != nil {
			return nil, rpc.Mistake("bad_reason", "%v", err)
		}
		cells := []inventory.Edit{inventory.MarkOf(call.Name)}
		change := &registry.Change{Mark: &registry.Mark{Sensor: call.Name, Reason: reason}, Edit: state.NewEdit(call.Caller, cells)}
		change.LeadsTo(next, inventory.Changes{Edited: cells})
		return change, nil
	})
}
