package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// GroupNumbers is a group with its numbers by name, and the body of POST /v1/groups/set.
type GroupNumbers struct {
	inventory.Group
	// Numbers has pointers so that a null is not taken for zero.
	Numbers map[string]*float64 `json:"numbers"`
}

// GroupRemoval is the body of POST /v1/groups/remove. With no names it removes all of the group's numbers.
type GroupRemoval struct {
	inventory.Group
	Names []string `json:"names,omitempty"`
}

// GroupChange is what a change does to one number. Old or New is nil where there is none.
type GroupChange struct {
	inventory.Group
	Name string   `json:"name"`
	Old  *float64 `json:"old"`
	New  *float64 `json:"new"`
}

func badGroup(err error) error { return rpc.Mistake("bad_group", "%v", err) }

func (a *Admin) setGroup(ctx context.Context, call *rpc.Call) (any, error) {
	var body GroupNumbers
	if err := rpc.DecodeJSON(call.Body, &body); err != nil {
		return nil, err
	}
	wanted, err := body.cells()
	if err != nil {
		return nil, badGroup(err)
	}
	return a.changeGroups(ctx, call, 0, func(site *inventory.Site, mayBeNew bool) ([]inventory.GroupNumber, error) {
		return asSpelledIn(site, wanted, mayBeNew)
	})
}

func (g *GroupNumbers) cells() (all []inventory.GroupNumber, _ error) {
	for _, written := range slices.Sorted(maps.Keys(g.Numbers)) {
		name, err := sheet.GroupNumberName(written)
		if err != nil {
			return nil, err
		}
		if g.Numbers[written] == nil {
			return nil, fmt.Errorf("%s has no number; to remove it, use POST /v1/groups/remove", name)
		}
		cell, err := inventory.NumberCell(name, *g.Numbers[written])
		if err != nil {
			return nil, err
		}
		all = append(all, inventory.GroupNumber{Group: g.Group, Name: name, Cell: cell})
	}
	if len(all) == 0 {
		return nil, errors.New("there is no number to set")
	}
	return all, nil
}

func (a *Admin) patchGroups(ctx context.Context, call *rpc.Call) (any, error) {
	wanted, exported, err := sheet.ReadGroups(a.Registry.State().Site, bytes.NewReader(call.Body))
	if err == nil && len(wanted) == 0 {
		err = errors.New("the file has a header and no groups")
	}
	if err != nil {
		return nil, badGroup(err)
	}
	return a.changeGroups(ctx, call, exported, func(site *inventory.Site, mayBeNew bool) ([]inventory.GroupNumber, error) {
		return asSpelledIn(site, wanted, mayBeNew)
	})
}

// asSpelledIn takes numbers of one label. It refuses a group that is not known, since the one that was meant would keep its old number.
func asSpelledIn(site *inventory.Site, wanted []inventory.GroupNumber, mayBeNew bool) ([]inventory.GroupNumber, error) {
	values, err := query.ValuesOf(site, wanted[0].Label)
	if err != nil {
		return nil, err
	}
	if err := sheet.CheckGroupNumberNames(site, wanted); err != nil && !mayBeNew {
		return nil, badGroup(err)
	}
	spelled, seen := slices.Clone(wanted), map[inventory.GroupNumber]bool{}
	for i, n := range wanted {
		value, known := values.Find(sheet.Tidy(n.Value))
		if !known && !mayBeNew && value != "" {
			return nil, values.Unknown(value)
		}
		key := inventory.GroupNumber{Group: inventory.Group{Label: values.Label, Value: value}, Name: n.Name}
		if seen[key] {
			return nil, badGroup(fmt.Errorf("the %s of %v is given more than once", key.Name, key.Group))
		}
		spelled[i].Group, seen[key] = key.Group, true
	}
	return spelled, nil
}

func (a *Admin) removeGroup(ctx context.Context, call *rpc.Call) (any, error) {
	var body GroupRemoval
	if err := rpc.DecodeJSON(call.Body, &body); err != nil {
		return nil, err
	}
	var absent error
	applied, err := a.changeGroups(ctx, call, 0, func(site *inventory.Site, _ bool) (removed []inventory.GroupNumber, _ error) {
		removed, absent = body.in(site)
		return removed, nil
	})
	if err == nil && absent != nil {
		return nil, applied.nothingToRemove(absent)
	}
	return applied, err
}

// in removes nothing unless the group has all that is named.
func (g *GroupRemoval) in(site *inventory.Site) (removed []inventory.GroupNumber, _ error) {
	values, _ := query.ValuesOf(site, g.Label)
	group := inventory.Group{Label: values.Label}
	// An earlier release may have left the numbers under a spelling that the sensors no longer have.
	if group.Value = g.Value; !slices.ContainsFunc(site.Groups(), func(n inventory.GroupNumber) bool { return n.Group == group }) {
		group.Value, _ = values.Find(sheet.Tidy(g.Value))
	}
	for _, written := range g.Names {
		name, _ := sheet.GroupNumberName(written)
		if site.Groups().Cell(group, name) == "" {
			return nil, rpc.Fail(http.StatusNotFound, "not_found", "the group %.160q has no number %.80q", group, written)
		}
		removed = append(removed, inventory.GroupNumber{Group: group, Name: name})
	}
	for _, n := range site.Groups() {
		if len(g.Names) == 0 && n.Group == group {
			removed = append(removed, inventory.GroupNumber{Group: group, Name: n.Name})
		}
	}
	if len(removed) == 0 {
		return nil, rpc.Fail(http.StatusNotFound, "not_found", "the group %.160q has no numbers", group)
	}
	return removed, nil
}

// changeGroups makes a new version of the inventory. So every server takes it on as it does an edit of the sensors, and each reply names it.
// exported is the stamp of the file that the numbers come from, or zero.
func (a *Admin) changeGroups(ctx context.Context, call *rpc.Call, exported inventory.Digest,
	read func(site *inventory.Site, mayBeNew bool) ([]inventory.GroupNumber, error),
) (*Applied, error) {
	r, mayBeNew := replacement{ifVersion: anyVersion}, false
	parameters := r.parameters()
	if call.Operation != RemoveGroup {
		parameters[newValue] = &mayBeNew
	}
	if err := parameters.Read(call.Parameters); err != nil {
		return nil, err
	}
	return a.changeInventory(ctx, call, &r, func(state *registry.State) (*registry.Change, error) {
		if state.InventoryVersion == 0 {
			return nil, rpc.Conflict("this cluster has no inventory yet, so it has no groups")
		}
		if state.LevelInForce() < wire.Level2 {
			return nil, rpc.Conflict("groups can have numbers only from level %d, and this site is at level %d; nothing was changed. "+
				"Upgrade every program, and run `bracket level raise %[1]d`", wire.Level2, state.LevelInForce())
		}
		wanted, err := read(state.Site, mayBeNew)
		if err != nil {
			return nil, err
		}
		change := &registry.Change{Edit: state.NewEdit(call.Caller, nil)}
		r.compare(state.Site, state.Site)
		if err := r.toGroups(state, state.Site.Groups().With(wanted), change); err != nil {
			return nil, badGroup(err)
		}
		if len(change.Groups) == 0 {
			return nil, nil
		}
		if exported != 0 {
			err = r.refuseLoss(state, state.CheckGroupsKeptBy(change.Groups, exported), "Make your edit in a new export")
		}
		return change, err
	})
}

// toGroups adds to a change what it takes for the groups to have these numbers.
func (r *replacement) toGroups(state *registry.State, next inventory.Groups, change *registry.Change) error {
	number := func(cell string) *float64 {
		if cell == "" {
			return nil
		}
		return new(inventory.NumberIn(cell))
	}
	old := state.Site.Groups()
	change.Groups, r.Groups, r.next = old.ChangesTo(next), nil, r.next.WithGroups(next)
	for _, n := range change.Groups {
		r.Groups = append(r.Groups, GroupChange{n.Group, n.Name, number(old.Cell(n.Group, n.Name)), number(n.Cell)})
	}
	return next.Check()
}

// checkGroupsRestorable is as for the sensors: a backup is not known to be later than any inventory.
func (r *replacement) checkGroupsRestorable(state *registry.State) error {
	if len(r.Groups) == 0 || state.Site.Size() == 0 {
		return nil
	}
	return fmt.Errorf("this file may undo changes, since it would change %d of the groups' numbers, such as the %s of %v", len(r.Groups), r.Groups[0].Name, r.Groups[0].Group)
}
