package admin

import (
	"cmp"
	"context"
	"io"
	"slices"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/lack"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
)

const anyVersion = -1

// Applied is the result of applying or patching an inventory, or restoring a backup.
type Applied struct {
	Changed
	DryRun  bool              `json:"dry_run"`
	Sensors int               `json:"sensors"`
	Changes inventory.Changes `json:"changes"`
	Groups  []GroupChange     `json:"groups,omitempty"`
	// NewNumericLabels names the new labels that hold only numbers, in case one was meant as a factor or an offset.
	NewNumericLabels []string `json:"new_numeric_labels,omitempty"`
	// NewValues names, as in feeder=81, the first groups that an edit has made, in case one is a typing mistake.
	NewValues []string `json:"new_values,omitempty"`
	// Lacks is what a server with credentials would have refused the new and edited sources for.
	Lacks lack.List `json:"lacks,omitempty"`
	// TokensKept says that a restore left the cluster's tokens as they were.
	TokensKept bool `json:"tokens_kept,omitempty"`
	// TokensRestored and TokensLeftOut name the backup's tokens that the cluster did not have.
	TokensRestored []string `json:"tokens_restored,omitempty"`
	TokensLeftOut  []string `json:"tokens_left_out,omitempty"`
	// TokensRestoredEarlier names those whose new secrets an earlier restore of this backup gave.
	TokensRestoredEarlier []string `json:"tokens_restored_earlier,omitempty"`
	// TokensInDoubt names those that were left out only because they may have been revoked.
	TokensInDoubt []string `json:"tokens_in_doubt,omitempty"`
	// TokensRevoked names those from an earlier restore that this backup has revoked.
	TokensRevoked []string `json:"tokens_revoked,omitempty"`
	// NewSecrets has the only copy of each restored token's secret, by its name.
	NewSecrets map[string]string `json:"new_secrets,omitempty"`
	// QuestionsRestored names the backup's standing questions that the cluster did not have.
	QuestionsRestored []string `json:"questions_restored,omitempty"`
	// RolesRestored and RolesLeftOut name the backup's groups whose mappings the cluster did not have.
	RolesRestored []string `json:"roles_restored,omitempty"`
	RolesLeftOut  []string `json:"roles_left_out,omitempty"`
	// ProcessesRestored and ProcessesLeftAlone name the backup's field processes whose stations the cluster had otherwise.
	ProcessesRestored  []string `json:"processes_restored,omitempty"`
	ProcessesLeftAlone []string `json:"processes_left_alone,omitempty"`
	// RolesNotInBackup and ProcessesNotInBackup name those that stay although the backup lacks them.
	RolesNotInBackup     []string `json:"roles_not_in_backup,omitempty"`
	ProcessesNotInBackup []string `json:"processes_not_in_backup,omitempty"`
	// EntriesRestored counts the backup's audit entries that a running site lacked, and LatestEntries has the last of them.
	EntriesRestored int           `json:"entries_restored,omitempty"`
	LatestEntries   []trail.Entry `json:"latest_entries,omitempty"`
	// QuestionsLeftAlone and TokensLeftAlone say how the cluster still differs from the backup.
	QuestionsLeftAlone LeftAlone `json:"questions_left_alone,omitzero"`
	TokensLeftAlone    LeftAlone `json:"tokens_left_alone,omitzero"`
}

// replacement is one request to change the inventory, and its result.
type replacement struct {
	Applied
	ifVersion int
	csv       io.Reader
	read      func(io.Reader) (*inventory.Inventory, error)
	// next is the sensors as they were last compared with the stored ones.
	next *inventory.Site
}

func (r *replacement) parameters() rpc.Parameters {
	return rpc.Parameters{"dry_run": &r.DryRun, "if_version": &r.ifVersion}
}

func (r *replacement) compare(old, next *inventory.Site) {
	r.next = next.WithGroups(old.Groups())
	r.Sensors, r.Changes, r.NewNumericLabels = next.Size(), old.ChangesTo(next), sheet.NewNumericLabels(old, next)
	r.NewValues = newValues(old, next, r.Changes.Edited)
}

// newValues leaves out those of new sensors and of new labels, which are to be expected.
func newValues(old, next *inventory.Site, edits []inventory.Edit) (named []string) {
	const most = 20
	labels := slices.DeleteFunc(old.LabelNames(), func(name string) bool { return inventory.IsNumberColumn(name) || name == inventory.WaitingFacts })
	for _, edit := range edits {
		for _, label := range edit.Columns {
			if !slices.Contains(labels, label) || next.Column(label) == nil {
				continue
			}
			partition, sensor, _ := next.Find(edit.ID)
			value := next.Column(label).Slices()[partition].Of(sensor)
			if value == "" || old.Column(label).Has(value) || slices.Contains(named, label+"="+value) {
				continue
			}
			if named = append(named, label+"="+value); len(named) == most {
				return named
			}
		}
	}
	return named
}

// toInventory is the change that puts a file's sensors in force, and splits what has grown too large. It sets no site if they are so already.
func (r *replacement) toInventory(state *registry.State, file *inventory.Inventory, level uint32, partitionSize int, by string) (*registry.Change, error) {
	change := &registry.Change{PartitionSize: partitionSize}
	file, err := fileAtLevel(file, level, change)
	if err != nil {
		return nil, err
	}
	r.compare(state.Site, inventory.SiteOf(file))
	change.Edit = state.NewEdit(by, r.Changes.Cells())
	if r.Changes.Empty() && state.InventoryVersion > 0 {
		return change, nil
	}
	next, err := state.Site.Replaced(file)
	if err != nil {
		return nil, err
	}
	next = next.Split(cmp.Or(partitionSize, state.PartitionSizeFor(next)))
	if err := state.CheckSize(next); err != nil {
		return nil, rpc.Mistake("bad_inventory", "%v", err)
	}
	if change.LeadsTo(r.next, r.Changes); r.DryRun {
		return change, nil
	}
	return change, change.SetSite(state.Site, next)
}

// refuseLoss allows one only to a caller who names the present version, and so has seen all that led to it.
func (r *replacement) refuseLoss(state *registry.State, loss error, advice string) error {
	if loss == nil || r.ifVersion != anyVersion {
		return nil
	}
	return rpc.Conflict("%v. Nothing was changed. %s, or overwrite with --if-version %d (if_version=%[3]d)", loss, advice, state.InventoryVersion)
}

// replaceInventory reads a file, and makes in one step the change that plan finds for it.
func (a *Admin) replaceInventory(ctx context.Context, call *rpc.Call, r *replacement,
	plan func(state *registry.State, file *inventory.Inventory) (*registry.Change, error),
) (*Applied, error) {
	// Two whole files sent together cannot both be meant: the later would silently undo the earlier.
	turn := &a.replacing
	if r.ifVersion == 0 {
		turn = &a.seeding
	}
	if !turn.TryLock() {
		return nil, rpc.Conflict("another inventory is being applied; nothing was changed, so look at the result and try again")
	}
	defer turn.Unlock()
	file, err := r.read(r.csv)
	if err != nil {
		return nil, rpc.Mistake("bad_inventory", "%v", err)
	}
	r.Sensors = file.Len()
	return a.changeInventory(ctx, call, r, func(state *registry.State) (*registry.Change, error) {
		if r.Sensors == 0 && state.Site.Size() > 0 {
			return nil, rpc.Mistake("bad_inventory", "the file has a header and no sensors, and would retire all %d", state.Site.Size())
		}
		change, err := plan(state, file)
		if err != nil || state.InventoryVersion > 0 && r.Changes.Empty() && change.Edit == nil && change.Restore == nil {
			return nil, err
		}
		return change, nil
	})
}

// changeInventory follows the parameters that all changes of the inventory take.
func (a *Admin) changeInventory(ctx context.Context, call *rpc.Call, r *replacement, plan func(*registry.State) (*registry.Change, error)) (_ *Applied, err error) {
	var repeated error
	prepare := func(state *registry.State) (*registry.Change, error) {
		if r.ifVersion != anyVersion && uint64(r.ifVersion) != state.InventoryVersion {
			conflict := rpc.Conflict("the inventory is at version %d, not %d; nothing was changed", state.InventoryVersion, r.ifVersion)
			if r.DryRun || !mayRepeat(state, uint64(r.ifVersion), call.Caller) {
				return nil, conflict
			}
			repeated = conflict
			return nil, nil
		}
		change, err := plan(state)
		if err != nil || r.Changes.Empty() && len(r.Groups) == 0 {
			return change, err
		}
		if !r.Changes.Empty() {
			if err := a.finishSensors(ctx, call, r, state, change); err != nil {
				return nil, err
			}
		}
		change.LeadsTo(r.next, r.Changes)
		return change, nil
	}
	if r.DryRun {
		select {
		case a.trying <- struct{}{}:
			defer func() { <-a.trying }()
		case <-ctx.Done():
			return nil, rpc.Unavailable("other dry runs took too long")
		}
		var state *registry.State
		if state, err = a.committer.latestState(ctx); err != nil {
			return nil, err
		}
		var change *registry.Change
		if change, err = prepare(state); err == nil && change != nil {
			err = a.checkStep(ctx, call, state, change)
		}
		r.Changed = Changed{InventoryVersion: state.InventoryVersion}
	} else {
		r.Changed, err = a.committer.changeSensors(ctx, call, prepare)
	}
	if err == nil && repeated != nil {
		err = r.otherVersion(repeated)
	}
	return &r.Applied, err
}

// finishSensors adds what follows from any change of the sensors.
func (a *Admin) finishSensors(ctx context.Context, call *rpc.Call, r *replacement, state *registry.State, change *registry.Change) error {
	if err := a.room(ctx, call, state.Site)(r.next.Extent()); err != nil {
		return rpc.Mistake("bad_inventory", "%v", err)
	}
	if call.Operation != Restore { // A backup has groups of its own.
		groups, err := state.Site.GroupsIn(r.next)
		if err == nil {
			err = r.toGroups(state, groups, change)
		}
		if err != nil {
			return rpc.Conflict("%v. Nothing was changed. First mend that with `bracket group`", err)
		}
	}
	if !a.refusesLacks(call, state) {
		r.Lacks = lack.InChanges(state.Site, r.next, r.Changes)
	}
	state.KeepFormerLimits(change, r.next)
	return nil
}

// mayRepeat reports whether this caller may be the one that took the inventory on from that version.
func mayRepeat(state *registry.State, from uint64, caller string) bool {
	return from < state.InventoryVersion && caller != "--inventory" &&
		!slices.ContainsFunc(state.History, func(e registry.Edit) bool { return e.Version == from+1 && e.By != caller && len(e.Cells) > 0 })
}
