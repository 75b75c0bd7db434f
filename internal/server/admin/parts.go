package admin

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
)

// part is some of the registry's state, and what a restore does to it.
type part struct {
	// fields are of registry.State. Each has exactly one part.
	fields []string
	// restore adds to the change, and names in the result whatever still differs. It is nil for what no backup has.
	restore func(*restoring) error
}

// parts is in the order in which a restore plans them, after the sensors.
var parts = []part{
	{[]string{"Site", "GroupEdits"}, (*restoring).replaceGroups},
	{[]string{"Level"}, (*restoring).chooseLevel},
	{[]string{"History", "Inherited"}, (*restoring).inheritEdits},
	{[]string{"Breaches"}, (*restoring).mergeBreaches},
	{[]string{"Trail"}, (*restoring).mergeTrail},
	{[]string{"Questions"}, (*restoring).addQuestions},
	{[]string{"Mappings", "EverMapped"}, (*restoring).seedMappings},
	{[]string{"Processes", "NoneAssigned"}, (*restoring).seedProcesses},
	{[]string{"Custody"}, (*restoring).seedCustody},
	{[]string{"Revoked", "Tokens", "NoneRevoked"}, (*restoring).addTokens},
	// These last for hours at most. A dry run shows their changes as entries that the site's trail lacks.
	{[]string{"SignIns", "Acknowledgements", "Hold"}, nil},
	// These belong to one cluster's servers, or count its changes.
	{[]string{"PartitionSize", "Placement", "Alarms", "Removals", "Revision", "InventoryVersion", "GroupsVersion", "LastChange", "EarlierChanges"}, nil},
}

// LeftAlone names the things of one kind that a restore did not turn back.
type LeftAlone struct {
	Different   []string `json:"different,omitempty"`
	NotInBackup []string `json:"not_in_backup,omitempty"`
}

// compareByName also gives the saved ones that are missing.
func compareByName[T any](present, saved []T, name func(T) string, same func(a, b T) bool) (left LeftAlone, missing []T) {
	byName := make(map[string]T, len(saved))
	for _, old := range saved {
		byName[name(old)] = old
	}
	for _, now := range present {
		if old, found := byName[name(now)]; !found {
			left.NotInBackup = append(left.NotInBackup, name(now))
		} else if delete(byName, name(now)); !same(old, now) {
			left.Different = append(left.Different, name(now))
		}
	}
	for _, old := range saved {
		if _, lacked := byName[name(old)]; lacked {
			missing = append(missing, old)
		}
	}
	return left, missing
}

func namesOf[T any](all []T, name func(T) string) (names []string) {
	for _, one := range all {
		names = append(names, name(one))
	}
	return names
}

func (r *restoring) replaceGroups() error {
	if err := r.toGroups(r.state, inventory.Groups{}.With(r.saved.Groups), r.change); err != nil {
		return rpc.Mistake("bad_backup", "%v", err)
	}
	return nil
}

// chooseLevel raises only a cluster with no inventory, since the site that it is to serve has passed the usual checks.
// That site had shut out every older field process, so only an older server stops it.
func (r *restoring) chooseLevel() error {
	if r.saved.Level <= r.state.LevelInForce() {
		return nil
	}
	if r.state.InventoryVersion > 0 || r.admin.ServersLevel != nil && r.admin.ServersLevel() < r.saved.Level {
		return rpc.Conflict("the backup is of a site at level %d, and this one is at level %d; nothing was changed. "+
			"Upgrade every program, run `bracket level raise %[1]d`, and restore again", r.saved.Level, r.state.LevelInForce())
	}
	r.change.Level = r.saved.Level
	return nil
}

func (r *restoring) inheritEdits() error {
	if r.foreign() {
		r.change.Edit, r.change.Restore.Edits = r.state.NewForeignRestore(r.caller, r.Changes.Cells()), r.saved.Edits
	} else if r.Changes.Empty() && len(r.Groups) == 0 {
		r.change.Edit = nil
	}
	return nil
}

func (r *restoring) mergeBreaches() error {
	r.change.Restore.Breaches = r.saved.Breaches
	return nil
}

// shownEntries is how many of the audit entries that a site lacks are in the result of a restore.
const shownEntries = 100

// mergeTrail lists the latest that the site lacks, unless it is empty. They show even the changes that a restore cannot make.
func (r *restoring) mergeTrail() error {
	lacking := r.state.Trail.Lacking(r.entries)
	if len(lacking) == 0 {
		return nil
	}
	if r.change.Restore.Trail = r.entries; r.state.Site.Size() == 0 {
		return nil
	}
	r.EntriesRestored = len(lacking)
	for _, id := range lacking[max(0, len(lacking)-shownEntries):] {
		found, err := r.entries.Find(trail.Search{Entry: id, MostChanges: shownEntries})
		if err != nil {
			return rpc.Mistake("bad_backup", "%v", err)
		}
		r.LatestEntries = append(r.LatestEntries, found.Entries...)
	}
	return nil
}

// addQuestions changes and removes none, since each may guard something.
func (r *restoring) addQuestions() error {
	name := func(q api.Standing) string { return q.Name }
	r.QuestionsLeftAlone, r.change.PutQuestions = compareByName(r.state.Questions, r.saved.Questions, name, api.Standing.Equal)
	r.QuestionsRestored = namesOf(r.change.PutQuestions, name)
	if err := r.state.CheckQuestions(r.change); err != nil {
		return rpc.Conflict("%v; nothing was changed", err)
	}
	return nil
}

// seedMappings serves only a cluster that has never had any. Another may have taken a role away since the backup.
// So may the site that it is rebuilt from, whose past is its own from then on.
func (r *restoring) seedMappings() error {
	name := func(m registry.Mapping) string { return m.Group }
	left, missing := compareByName(r.state.Mappings, r.saved.Roles, name, func(a, b registry.Mapping) bool { return a == b })
	if !r.state.EverMapped && (len(missing) > 0 || r.foreign() && r.saved.Level >= wire.Level2) {
		r.change.SetMappings, r.change.Mappings, r.RolesRestored = true, missing, namesOf(missing, name)
		return nil
	}
	r.RolesLeftOut, r.RolesNotInBackup = slices.Concat(left.Different, namesOf(missing, name)), left.NotInBackup
	return nil
}

// seedProcesses is as seedMappings.
func (r *restoring) seedProcesses() error {
	name := func(p registry.Process) string { return p.Name }
	left, missing := compareByName(r.state.Processes.All(), r.saved.Processes, name, func(a, b registry.Process) bool { return slices.Equal(a.Stations, b.Stations) })
	if r.state.NoneAssigned {
		r.change.Assign, r.ProcessesRestored = missing, namesOf(missing, name)
		return nil
	}
	r.ProcessesLeftAlone, r.ProcessesNotInBackup = slices.Concat(left.Different, namesOf(missing, name)), left.NotInBackup
	return nil
}
