package admin

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

const fourCapacities = "feeder,capacity\n0,100\n1,110\n2,120\n3,130\n"

// groupedAdmin has a divided site, whose four feeders each have a capacity.
func groupedAdmin(t *testing.T) *Admin {
	a := auditedAdmin(t)
	a.PartitionSize = 20
	mustPerform(t, a, ApplyInventory, "retire=2", tenToAStation(80))
	mustPerform(t, a, PatchGroups, "", fourCapacities)
	return a
}

func TestChangesOfGroupsAndLabelsAreCheckedAndAudited(t *testing.T) {
	a := groupedAdmin(t)
	full := api.Standing{Name: "full", Request: api.Request{Query: "sum(load) by (feeder) > 0.9 * capacity"}}
	a.Registry.Apply(testtool.MustGet((&registry.Change{Base: a.Registry.State().Revision, PutQuestions: []api.Standing{full}}).Encode()))
	set := func(feeder, numbers string) string {
		return fmt.Sprintf(`{"label": "Feeder", "value": %q, "numbers": {%s}}`, feeder, numbers)
	}
	move := func(feeder string) string {
		return fmt.Sprintf(`{"where": "{id=\"s0\"}", "set": {"feeder": %q}}`, feeder)
	}
	for _, step := range []struct {
		operation, parameters, body string
		status                      int
		// want is in the reply, unless the step makes a change. It is then the audit entry.
		want string
	}{
		{SetGroup, "", set("1", `"capacity": 4500, "trip": 0`), 0, "group feeder=1 capacity 110>4500; group feeder=1 trip >0"},
		{SetGroup, "", set("1", `"capacity": 4500.0`), 200, `"inventory_version":4`},
		{SetGroup, "dry_run=true", set("1", `"capacity": 5`), 200, `"old":4500,"new":5`},
		{SetGroup, "if_version=2", set("1", `"capacity": 5`), 409, "not 2"},
		{SetGroup, "", set("1", `"capacity": null`), 400, "has no number"},
		{SetGroup, "", set("1", `"capacity": 1, "Capacity": 2`), 400, "more than once"},
		{SetGroup, "", set("1", `"capacty": 1`), 400, "looks like the number capacity"},
		{SetGroup, "", set("1", ``), 400, "no number to set"},
		{SetGroup, "", set("", `"capacity": 1`), 400, "feeder is empty"},
		{SetGroup, "", set("9", `"capacity": 1`), 400, "unknown_value"},
		{SetGroup, "new_value=true", `{"label": "feedr", "value": "1", "numbers": {"capacity": 1}}`, 400, `did you mean \"feeder\"`},
		{PatchGroups, "", "feeder,capacity\n0,1\n9,2\n", 400, "unknown_value"},
		{PatchGroups, "", "feeder,capacity\n0,1\n2,\n", 409, `question full could no longer be asked: feeder \"2\" has no capacity`},
		{RemoveGroup, "", `{"label": "feeder", "value": "1"}`, 409, "question full"},
		{RemoveGroup, "", `{"label": "feeder", "value": "1", "names": ["trip", "peak"]}`, 404, `no number \"peak\"`},
		{RemoveGroup, "", `{"label": "feeder", "value": "1", "names": ["Trip"]}`, 0, "group feeder=1 trip 0>"},
		{SetCells, "", move("3"), 0, "sensor s0 feeder 0>3"},
		{SetCells, "", move(""), 409, `sensor \"s0\" has no feeder, and so no capacity`},
		{SetCells, "", `{"where": "s0", "set": {"feeder": "1"}}`, 400, "a selector goes in braces"},
		{PatchGroups, "", "Capacities, 2027\n\ncapacity,feeder\n125,2\n", 0, "group feeder=2 capacity 120>125"},
		{SetCells, "", move("9"), 400, "--new-value"},
		{SetCells, "new_value=true", move("9"), 409, `question full could no longer be asked: feeder \"9\" has no capacity`},
		{SetGroup, "new_value=true", set("9", `"capacity": 90`), 0, "group feeder=9 capacity >90"},
		{SetCells, "", move("9"), 0, "sensor s0 feeder 3>9"},
		{SetCells, "", move("0"), 0, "sensor s0 feeder 9>0"},
		{RemoveGroup, "", `{"label": "feeder", "value": "9"}`, 0, "group feeder=9 capacity 90>"},
	} {
		before := a.Registry.State()
		outcome := a.Peers.Perform(t.Context(), &rpc.Call{Operation: step.operation, Parameters: step.parameters, Body: []byte(step.body)})
		after, entries := a.Registry.State(), entriesOf(a)
		made := after.InventoryVersion == before.InventoryVersion+1 && textOf(entries[len(entries)-1]) == step.want
		if refused := after == before && outcome.Status == step.status && strings.Contains(string(outcome.Body), step.want); step.status == 0 && !made || step.status != 0 && !refused {
			t.Errorf("%s %s got %d %s, and the last entry is %s", step.operation, step.body, outcome.Status, outcome.Body, textOf(entries[len(entries)-1]))
		}
	}
}

func TestAFileThatMakesAGroupSaysSo(t *testing.T) {
	a := groupedAdmin(t)
	for patch, want := range map[string]string{
		"id,feeder,desk\ns0,81,north\ns1,2,north\ns78,81,\ns79,1.0,\n": `"new_values":["feeder=81","feeder=1.0"]`,
		"id,feeder,max\ns0,3,11\ns1,,12\n":                             "",
	} {
		got := a.Peers.Perform(t.Context(), &rpc.Call{Operation: PatchInventory, Parameters: "dry_run=true", Body: []byte(patch)})
		if got.Status != http.StatusOK || regexp.MustCompile(`"new_values":.*?]`).FindString(string(got.Body)) != want {
			t.Errorf("%q got %d %s", patch, got.Status, got.Body)
		}
	}
}

func TestGroupsWaitForLevel2(t *testing.T) {
	a, _ := newAdmin(t)
	if got := a.Peers.Perform(t.Context(), &rpc.Call{Operation: PatchGroups, Body: []byte("id,capacity\na,1\n")}); got.Status != http.StatusConflict || !strings.Contains(string(got.Body), "level raise 2") {
		t.Errorf("got %d %s", got.Status, got.Body)
	}
}

func TestGroupsOutlastFilesSnapshotsAndBackups(t *testing.T) {
	a := groupedAdmin(t)
	saved, backup := a.Registry.State(), backupOf(a)
	expect := func(when string, state *registry.State) {
		t.Helper()
		if got := state.Site.Groups(); len(got) != 4 || !slices.Equal(got, saved.Site.Groups()) {
			t.Errorf("%s, the groups have %v", when, got)
		}
	}
	var export strings.Builder
	testtool.Must(t, sheet.Export(&export, saved.Site, saved.Point("")))
	mustPerform(t, a, PatchGroups, "", "feeder,capacity\n1,5\n")
	if got := a.Peers.Perform(t.Context(), &rpc.Call{Operation: Restore, Body: backup}); got.Status != http.StatusConflict || !strings.Contains(string(got.Body), "capacity of feeder=1") {
		t.Errorf("a restore that would undo that got %d %s", got.Status, got.Body)
	}
	expect("after a restore", mustPerform(t, a, Restore, "if_version=4", string(backup)))
	expect("after an older export", mustPerform(t, a, ApplyInventory, "", strings.Replace(export.String(), ",0,10,", ",0,11,", 1)))
	expect("after a whole file", mustPerform(t, a, ApplyInventory, "if_version=6", tenToAStation(200)))
	a.Registry.Restore(a.Registry.Snapshot())
	if expect("after a snapshot", a.Registry.State()); a.Registry.State().GroupsVersion != 5 {
		t.Errorf("the snapshot has the groups of version %d", a.Registry.State().GroupsVersion)
	}
	a.Registry.Restore(nil)
	expect("in a new cluster", mustPerform(t, a, Restore, "", string(backup)))
}

// BenchmarkSwitching times the leader alone, as BenchmarkLargeSite does, with the manual's alarm standing.
func BenchmarkSwitching(b *testing.B) {
	a := auditedAdmin(b)
	a.PartitionSize = 125_000
	mustPerform(b, a, ApplyInventory, "retire=2", largeFile(*benchSensors))
	n := 0
	file := func() string {
		var rows strings.Builder
		for feeder := range (*benchSensors + 299) / 300 {
			fmt.Fprintf(&rows, "%d,%d\n", feeder, 4000+n)
		}
		return "feeder,capacity\n" + rows.String()
	}
	mustPerform(b, a, PatchGroups, "", file())
	full := api.Standing{Name: "full", Request: api.Request{Query: "sum(load) by (feeder) > 0.9 * capacity"}}
	a.Registry.Apply(testtool.MustGet((&registry.Change{Base: a.Registry.State().Revision, PutQuestions: []api.Standing{full}}).Encode()))
	step := func(name, operation string, body func() string) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				n++
				mustPerform(b, a, operation, "", body())
			}
		})
	}
	step("one group", SetGroup, func() string { return fmt.Sprintf(`{"label":"feeder","value":"17","numbers":{"capacity":%d}}`, n) })
	step("every group", PatchGroups, file)
	step("one sensor", SetCells, func() string { return fmt.Sprintf(`{"where":"{id=\"f0-0\"}","set":{"feeder":"%d"}}`, 1+n%2) })
}
