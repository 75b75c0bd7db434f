package admin

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

// expect sends a change as ann. It must be refused with these words, or made if there are none.
func expect(t *testing.T, a *Admin, operation, name, parameters, body, refusal string) {
	t.Helper()
	before := a.Registry.State().Revision
	got := a.Peers.Perform(t.Context(), &rpc.Call{Operation: operation, Name: name, Parameters: parameters, Caller: "ann", Body: []byte(body)})
	refused := got.Status == http.StatusConflict && strings.Contains(string(got.Body), refusal) && a.Registry.State().Revision == before
	if refusal == "" && got.Status != http.StatusOK || refusal != "" && !refused {
		t.Fatalf("%s?%s with %s gave %d %s, and should give %q", operation, parameters, body, got.Status, got.Body, refusal)
	}
}

func TestQuestionChangesOnlyFromTheEditionThatWasSeen(t *testing.T) {
	a, host := newAdmin(t)
	raiseToTwo(a)
	a.host = checkingHost{host, query.NewSiteCatalog(a.Registry.State().Site, 1, nil)}
	a.StandingStatus = func(string) (api.StandingStatus, bool) { return api.StandingStatus{Parts: []api.Part{{Hold: 1}}}, true }
	seen := func() string { return "if_edition=" + registry.EditionOf(&a.Registry.State().Questions[0]) }
	const first, second, third = `{"query": "sum(load) > 5"}`, `{"query": "sum(load) > 6"}`, `{"query": "sum(load) > 5", "for_ms": 9}`

	expect(t, a, PutQuestion, "q", "if_edition=none", first, "")
	expect(t, a, PutQuestion, "q", "if_edition=none", second, "already a standing question")
	old := seen()
	expect(t, a, PutQuestion, "q", old, second, "")
	expect(t, a, PutQuestion, "q", old, second, "") // as after a lost reply
	for operation, body := range map[string]string{PutQuestion: third, RemoveQuestion: "", Acknowledge: ""} {
		expect(t, a, operation, "q", old, body, "someone has changed q")
	}
	expect(t, a, Acknowledge, "q", seen(), "", "")
	expect(t, a, PutQuestion, "q", "", third, "")
	old = seen()
	expect(t, a, RemoveQuestion, "q", old, "", "")
	expect(t, a, PutQuestion, "q", old, first, "someone has removed q")
}

func TestMarkChangesOnlyIfNobodyHasChangedItSince(t *testing.T) {
	a, _ := newAdmin(t)
	seen := func() string { return fmt.Sprint("seen_version=", a.Registry.State().InventoryVersion) }
	const repair = `{"reason": "repair"}`

	old := seen()
	expect(t, a, TakeOut, "b", old, repair, "")
	expect(t, a, PatchInventory, "", "", "id,feeder\na,17\n", "")
	expect(t, a, TakeOut, "a", old, repair, "")
	expect(t, a, TakeOut, "a", old, `{"reason": "stolen"}`, `because \"repair\"`)
	old = seen()
	expect(t, a, PutBack, "a", "", "", "")
	expect(t, a, SetCells, "", "", `{"where": "{id=\"a\"}", "set": {"out_of_service": "repair"}}`, "")
	expect(t, a, PutBack, "a", old, "", `because \"repair\"`)
	expect(t, a, PutBack, "a", "seen_version=99", "", `because \"repair\"`)
	expect(t, a, PutBack, "a", seen(), "", "")
}

func TestExportOfGroupsUndoesNoEditThatItMissed(t *testing.T) {
	site := func() *Admin {
		a := auditedAdmin(t)
		expect(t, a, PatchInventory, "", "", "id,feeder\na,17\nb,18\n", "")
		return a
	}
	export := func(a *Admin) string {
		var file strings.Builder
		testtool.Must(t, sheet.WriteGroups(&file, "feeder", a.Registry.State().Site.Groups().Of("feeder", "capacity")))
		return file.String()
	}
	const both = "feeder,capacity\n17,500\n18,200\n"
	for meanwhile, refusal := range map[string]string{
		"feeder,capacity\n17,400\n": "undo what ann changed in version 4: the capacity of feeder=17",
		"feeder,capacity\n17,\n":    "the capacity of feeder=17",
		"feeder,capacity\n18,205\n": "the capacity of feeder=18",
		"feeder,capacity\n18,210\n": "",
		"feeder,trip\n17,600\n":     "",
		"id,capacity\na,1\n":        "",
	} {
		a := site()
		expect(t, a, PatchGroups, "", "", both, "")
		edited := strings.Replace(export(a), "18,200", "18,210", 1)
		expect(t, a, PatchGroups, "", "", meanwhile, "")
		a.Registry.Restore(a.Registry.Snapshot())
		expect(t, a, PatchGroups, "", "", edited, refusal)
		expect(t, a, PatchGroups, "", fmt.Sprint("if_version=", a.Registry.State().InventoryVersion), edited, "")
	}

	from, to := site(), site()
	expect(t, from, PatchGroups, "", "", both, "")
	expect(t, to, PatchGroups, "", "", export(from), "")
	expect(t, from, PatchGroups, "", "", "feeder,capacity\n17,400\n", "")
	expect(t, to, PatchGroups, "", "", export(from), "no record of")
}
