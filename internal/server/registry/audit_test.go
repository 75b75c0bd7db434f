package registry

import (
	"os"
	"reflect"
	"slices"
	"testing"

	"halden.example/bracket/internal/server/trail"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestRecordedBackupsOpenWithAndWithoutATrail(t *testing.T) {
	read := func(name string) (*Backup, []trail.Entry) {
		b := testtool.MustGet(ReadBackup(testtool.MustGet(os.ReadFile("testdata/" + name))))
		return b, testtool.MustGet(testtool.MustGet(trail.Load(b.Audit)).Find(trail.Search{Limit: 10, By: "op9"})).Entries
	}
	if b, entries := read("backup-5.json"); b.Level != 0 || len(entries) != 0 || len(b.Tokens) != 1 || len(b.Edits) != 1 {
		t.Errorf("format 5 gave %+v and %+v", b, entries)
	}
	want := trail.Change{Kind: trail.Sensor, Name: "t2", Field: "feeder", Old: "17", New: "18"}
	if b, entries := read("backup-6.json"); b.Level != 2 || len(entries) != 2 || entries[0].Changes[0] != want {
		t.Errorf("format 6 gave %+v and %+v", b, entries)
	}
}

// Whoever adds to the state must have Describe compare it, or say here why no caller changes it.
func TestEveryPartOfTheStateIsAuditedOrIsBookkeeping(t *testing.T) {
	described := []string{"Site", "PartitionSize", "Tokens", "Revoked", "Questions", "Acknowledgements", "Level", "SignIns", "Mappings", "Hold", "Processes", "Custody"}
	bookkeeping := []string{
		"Revision", "InventoryVersion", "GroupsVersion", "LastChange", "EarlierChanges", "History", "Inherited", "NoneRevoked", "EverMapped", "NoneAssigned", "GroupEdits", "Removals", "Trail", // These follow from the changes.
		"Breaches", "Alarms", "Placement", // The servers keep these by themselves.
	}
	for field := range reflect.TypeFor[State]().Fields() {
		if field.IsExported() && !slices.Contains(described, field.Name) && !slices.Contains(bookkeeping, field.Name) {
			t.Errorf("a change of State.%s would be missing from its audit entry: apply it in settingsAfter, compare it in Describe, and list it here", field.Name)
		}
	}
}
