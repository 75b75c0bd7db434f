package admin

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestEveryFieldOfTheStateHasOnePart(t *testing.T) {
	var listed, all []string
	for _, p := range parts {
		listed = append(listed, p.fields...)
	}
	for field := range reflect.TypeFor[registry.State]().Fields() {
		if field.IsExported() {
			all = append(all, field.Name)
		}
	}
	if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(slices.Values(all))) {
		t.Errorf("parts must say what a restore does to each of\n%v, and has\n%v", all, listed)
	}
}

// emptyCluster has met no older program.
func emptyCluster(t *testing.T) *Admin {
	a, _ := newAdmin(t)
	a.Registry.Restore(nil)
	a.FirstLevel = func() uint32 { return wire.Level3 }
	return a
}

func restored(t *testing.T, a *Admin, parameters string, backup []byte) (got Applied) {
	t.Helper()
	testtool.Must(t, a.Peers.Perform(t.Context(), &rpc.Call{Operation: Restore, Parameters: parameters, Body: backup}).Into(&got))
	return got
}

func TestOnlyAnInventoryOrARestoreChoosesTheLevel(t *testing.T) {
	old, _ := newAdmin(t)
	for want, first := range map[uint32]*rpc.Call{1: {Operation: Restore, Body: backupOf(old)}, wire.Level3: {Operation: ApplyInventory, Body: []byte(oneSensor)}} {
		a := emptyCluster(t)
		expect(t, a, AddToken, "", "", `{"name": "early"}`, "")
		if perform(t, a, first); a.Registry.State().LevelInForce() != want || entriesOf(a)[0].Name != "early" {
			t.Errorf("%s gives level %d, and the entries %+v", first.Operation, a.Registry.State().LevelInForce(), entriesOf(a))
		}
	}
	a := emptyCluster(t)
	expect(t, a, MapRole, "desk", "", `{"role": "admin"}`, "")
	expect(t, a, Restore, "", "", string(backupOf(old)), "would start at level 1")
	expect(t, a, UnmapRole, "desk", "", "", "")
	expect(t, a, Restore, "", "", string(backupOf(old)), "")
}

func TestOnlyAnOlderServerStopsARebuild(t *testing.T) {
	backup := string(backupOf(auditedAdmin(t)))
	for servers, refusal := range map[uint32]string{1: "level raise 2", wire.Level2: ""} {
		a := emptyCluster(t)
		a.FirstLevel, a.ServersLevel = func() uint32 { return 1 }, func() uint32 { return servers }
		expect(t, a, Restore, "", "", backup, refusal)
	}
}

func TestRepeatedRestoreNamesTheSecretsThatItGaveAndCanReplaceThem(t *testing.T) {
	lost, a := auditedAdmin(t), emptyCluster(t)
	expect(t, lost, AddToken, "", "", `{"name": "script"}`, "")
	expect(t, lost, AddToken, "", "", `{"name": "wall"}`, "")
	first := restored(t, a, "", backupOf(lost)).NewSecrets
	revived := restored(t, a, "revive=script", backupOf(lost)).NewSecrets
	if again := restored(t, a, "", backupOf(lost)); !slices.Equal(again.TokensRestoredEarlier, []string{"script", "wall"}) || len(again.NewSecrets) > 0 {
		t.Errorf("a repeat gave %+v", again)
	}
	for secret, want := range map[string]bool{first["script"]: false, first["wall"]: true, revived["script"]: true} {
		if _, works := a.Registry.State().Authenticate(secret); works != want {
			t.Errorf("of %v and then %v, %s works: %v", first, revived, secret, works)
		}
	}
}

func TestDryRunShowsChangesThatNoRestoreMakes(t *testing.T) {
	setAside, a := auditedAdmin(t), auditedAdmin(t)
	expect(t, setAside, HoldHealing, "", "", `{"for_ms": 60000, "reason": "works"}`, "")
	if got := restored(t, a, "dry_run=true", backupOf(setAside)); got.EntriesRestored != 1 || !strings.Contains(textOf(got.LatestEntries[0]), "works") {
		t.Errorf("got %+v", got)
	}
	if a.Registry.State().Covers(setAside.Registry.State()) {
		t.Error("the log would not be set aside")
	}
}

func TestGroupsKeepTheirNumbersWhenTheirLabelChangesItsKind(t *testing.T) {
	file := func(heading, a, b string) string {
		return "id,quantity,min,max," + heading + "\na,load,0,10," + a + "\nb,load,0,20," + b + "\n"
	}
	for _, c := range []struct{ before, numbers, after, want, refusal string }{
		{file("kv", "11.0", "6.6"), "11.0,1\n6.6,2\n33.0,3", file("number:kv", "11.0", "6.6"), "11=1 33=3 6.6=2", ""},
		{file("kv", "11 kV", "6.6 kV"), "11 kV,1", file("number:kv", "11", "6.6"), "11=1", ""},
		{file("number:kv", "11", "6.6"), "11,1\n6.6,2", file("kv", "11.0", "6.6"), "11.0=1 6.6=2", ""},
		{file("kv", "11.0", "11"), "11.0,1\n11,1", file("number:kv", "11", "11"), "11=1", ""},
		{file("kv", "11.0", "6.6"), "11.0,1", file("kv", "11", "6.6"), "11.0=1", ""},
		{file("kv", "11.0", "11"), "11.0,1\n11,2", file("number:kv", "11", "11"), "11=2 11.0=1", "two groups would become kv=11"},
		{file("number:kv", "11", "11"), "11,1", file("kv", "11.0", "11.00"), "11=1", "would become both"},
	} {
		a := auditedAdmin(t)
		expect(t, a, ApplyInventory, "", "", c.before, "")
		expect(t, a, PatchGroups, "", "new_value=true", "kv,capacity\n"+c.numbers, "")
		expect(t, a, ApplyInventory, "", "", c.after, c.refusal)
		var got []string
		for _, n := range a.Registry.State().Site.Groups() {
			got = append(got, n.Value+"="+n.Cell)
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%+v leaves %v", c, got)
		}
	}
}

// The rebuilt site's own past is in its backup, which may be from after a removal.
func TestRebuiltSiteTakesNoRoleOrAssignmentFromAnOlderBackup(t *testing.T) {
	lost := auditedAdmin(t)
	expect(t, lost, MapRole, "contractors", "", `{"role": "admin"}`, "")
	older := backupOf(lost)
	expect(t, lost, UnmapRole, "contractors", "", "", "")
	a := emptyCluster(t)
	restored(t, a, "", backupOf(lost))
	if got := restored(t, a, "dry_run=true", older); got.RolesRestored != nil || a.Registry.State().NoneAssigned {
		t.Errorf("the roles %v would come back, and so would assignments: %v", got.RolesRestored, a.Registry.State().NoneAssigned)
	}
}

func TestBackupAtLevel3HasAFormatThatEarlierReleasesRefuseByName(t *testing.T) {
	a := emptyCluster(t)
	expect(t, a, ApplyInventory, "", "", oneSensor, "")
	for format, site := range map[int]*Admin{6: auditedAdmin(t), 7: a} {
		if saved := testtool.MustGet(registry.ReadBackup(backupOf(site))); saved.Format != format {
			t.Errorf("level %d writes format %d", saved.Level, saved.Format)
		}
	}
}
