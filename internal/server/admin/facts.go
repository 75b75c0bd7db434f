package admin

import (
	"fmt"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/lack"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// At level 1 a site keeps its facts in the label inventory.WaitingFacts, and from level 2 in the field assume.
// Files and patches are always read as if the facts were in force, and only the leader converts them.

// levelAfter is the site's level, or the one that its first inventory would choose.
func (p *Parts) levelAfter(state *registry.State) uint32 {
	if !state.LevelChosen() && p.FirstLevel != nil {
		return p.FirstLevel()
	}
	return state.LevelInForce()
}

// fileAtLevel also makes the change name the level, if the file's form depends on it.
func fileAtLevel(file *inventory.Inventory, level uint32, change *registry.Change) (*inventory.Inventory, error) {
	if level >= wire.Level2 {
		if file.HasFacts() || file.BeyondLevel1() != "" {
			change.Level = wire.Level2
		}
		return file, nil
	}
	if what := file.BeyondLevel1(); what != "" {
		return nil, rpc.Mistake("bad_inventory", "%v", errBeyondLevel1(what))
	}
	file, err := file.WithFactsWaiting()
	if err != nil {
		return nil, rpc.Mistake("bad_inventory", "%v, and until the site is at level 2 the column %s counts as one", err, inventory.FieldAssume)
	}
	return file, nil
}

func errBeyondLevel1(what string) error {
	return fmt.Errorf("%s, which needs level %d, and the site is at level 1. Nothing was changed. Upgrade every program, and run `bracket level raise %[2]d`", what, wire.Level2)
}

type patchReader func(*inventory.Site) (*inventory.Patch, *inventory.Site, error)

func readAtLevel(state *registry.State, read patchReader) (*inventory.Patch, *inventory.Site, error) {
	inForce := state.Site.WithFactsInForce()
	patch, next, err := read(inForce)
	if err != nil || state.LevelInForce() >= wire.Level2 {
		return patch, next, err
	}
	for i := range patch.Sensors {
		if what := patch.Sensors[i].BeyondLevel1(); what != "" {
			return nil, nil, errBeyondLevel1(what)
		}
	}
	if waiting := patch.WithFactsWaiting(); waiting != patch || inForce != state.Site {
		patch = waiting
		next, err = state.Site.Patched(patch)
	}
	return patch, next, err
}

// putFactsInForce adds to the change that raises a site to level 2.
func (a *Admin) putFactsInForce(state *registry.State, change *registry.Change, by string) error {
	if a.host.Secured() {
		if lacks := lack.InSite(state.Site); len(lacks) > 0 {
			return rpc.Conflict("the site stays at level %d, because some stored sources prove too little. Give each what it needs, and try again.\n%v%s",
				state.LevelInForce(), lacks, lacks.Command())
		}
	}
	next := state.Site.WithFactsInForce()
	if next == state.Site {
		return nil
	}
	change.Edit = state.NewEdit(by, nil)
	return change.SetSite(state.Site, next)
}
