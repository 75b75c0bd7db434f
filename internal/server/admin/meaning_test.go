package admin

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

const twoRegions = "id,quantity,min,max,region,state,kv,number:rating\nn,load,0,900,north,live,11.0,400\ns,load,0,900,south,live,6.6,7\n"

// store adds a standing question unchecked, as an earlier release or a restore may have.
func store(a *Admin, q api.Standing) {
	q.Name, q.EveryMs, q.DeadlineMs = "alarm", 1000, 1000
	a.Registry.Apply(testtool.MustGet((&registry.Change{Base: a.Registry.State().Revision, PutQuestions: []api.Standing{q}}).Encode()))
}

func TestEditKeepsWhatAStandingQuestionMeans(t *testing.T) {
	retyped := strings.Replace(twoRegions, ",kv,", ",number:kv,", 1)
	for _, c := range []struct{ question, operation, body, refusal string }{
		{`count(load{rating!=""} > rating) > 0`, PatchInventory, "id,label:rating\ns,800\n", "both a label and"},
		{`count(load{rating!=""} > rating) > 0`, SetCells, `{"where": "{id=\"s\"}", "set": {"label:rating": "", "note": "x"}}`, "both a label and"},
		{`max(load{kv="11.0"}) > 1`, PatchInventory, "id,number:kv\ns,6.6\n", "both a label and"},
		{`max(load{rating="400"}) > 1`, ApplyInventory, strings.Replace(twoRegions, ",state,", ",rating,", 1), "both a label and"},
		{`max(load{state!="spare"}) > 1`, PatchInventory, "id,state\ns,Spare\n", "did you mean"},
		{`max(load{state=~"live|spare"}) > 1`, PatchInventory, "id,state\ns,Spare\n", "did you mean"},
		{`max(load{region="north", state!="spare"}) > 1`, PatchInventory, "id,state\ns,Spare\n", ""},
		{`max(load{region="south"}) > 1`, PatchInventory, "id,region\ns,north\n", ""},
		{`sum(load{region="north"}) - sum(load{region="south"}) > 1`, PatchInventory, "id,region\ns,north\n", ""},
		{`sum(load{region="north"}) - sum(load{region="south"}) > 1`, PatchInventory, "id,region\ns,west\nn,west\n", ""},
		{`max(load{kv=~"11.+|6.6"}) > 1`, ApplyInventory, retyped, "would take other sensors"},
		{"max(load{kv=~`11\\.0|6\\.6`}) > 1", ApplyInventory, retyped, ""},
		{`max(load{kv=~"11.0|6.6"}) > 1`, ApplyInventory, retyped, ""},
		{`max(load{kv!="11.0"}) > 1`, ApplyInventory, retyped, ""},
		{`count(load * rating > 1e308) > 0`, PatchInventory, "id,number:rating\ns,0.5\n", ""},
		{`count(load > Rating) > 0`, PatchInventory, "id,number:rating\ns,\n", "has no rating"},
	} {
		a, _ := newAdmin(t)
		mustPerform(t, a, ApplyInventory, "retire=2", twoRegions)
		store(a, api.Standing{Request: api.Request{Query: c.question}})
		got := a.Peers.Perform(t.Context(), &rpc.Call{Operation: c.operation, Body: []byte(c.body)})
		if (got.Status == http.StatusOK) != (c.refusal == "") || !strings.Contains(string(got.Body), c.refusal) {
			t.Errorf("beside %s, %q got %d %s", c.question, c.body, got.Status, got.Body)
		}
	}
}

func TestFileKeepsTheNamesOfAStandingQuestionWhileItsSensorsStay(t *testing.T) {
	const header, other = "id,quantity,min,max\n", "other,heat,0,900\n"
	mistyped, onlyNorth := strings.Replace(twoRegions, "region", "regoin", 1), header+"n,load,0,900\n"
	for _, c := range []struct{ question, show, file, refusal string }{
		{`sum(load) by (region) > 1`, "", mistyped, "unknown label"},
		{`sum(load{region="south"}) > 1`, "", mistyped, "unknown label"},
		{`topk(1, load)`, "region", mistyped, "unknown label"},
		{`sum(load) by (region) > 1`, "", onlyNorth, "unknown label"},
		{`sum(load) > 1`, "", strings.ReplaceAll(twoRegions, "load", "laod"), "unknown quantity"},
		{`sum(load) by (state) > 1`, "", mistyped, ""},
		{`sum(load) by (never) > 1`, "", mistyped, ""},
		{`sum(load{region="south"}) > 1`, "", onlyNorth, ""},
		{`topk(1, load) by (region)`, "state", header + other, ""},
	} {
		a, _ := newAdmin(t)
		mustPerform(t, a, ApplyInventory, "retire=2", twoRegions)
		store(a, api.Standing{Request: api.Request{Query: c.question, Show: strings.Fields(c.show)}})
		got := a.Peers.Perform(t.Context(), &rpc.Call{Operation: ApplyInventory, Parameters: fmt.Sprint("retire=", 2-strings.Count(c.file, "\nn,")-strings.Count(c.file, "\ns,")), Body: []byte(c.file)})
		if (got.Status == http.StatusOK) != (c.refusal == "") || !strings.Contains(string(got.Body), c.refusal) {
			t.Errorf("beside %s, %q got %d %s", c.question, c.file, got.Status, got.Body)
		}
	}
}

func TestEmptyClusterTakesAChangedExportOnlyOnceConfirmed(t *testing.T) {
	var file bytes.Buffer
	v := testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max\na,voltage,9.8750,12\nb,voltage,0,12\n")))
	testtool.Must(t, sheet.Export(&file, inventory.SiteOf(v), 0))
	export := file.String()
	for _, body := range []string{export, export[:strings.Index(export, "\nb,")+1], strings.Replace(export, ",9.8750,12,", ",9875,12000,", 1)} {
		for _, call := range []rpc.Call{{}, {Parameters: "if_version=0", Caller: seeder}, {Parameters: "if_version=0"}} {
			_, host := newAdmin(t)
			state := testtool.MustGet(registry.New(func(*inventory.Site, uint64) {}, func(err error) { t.Error(err) }))
			how, confirmed := fmt.Sprint(call.Caller, " ", call.Parameters), call.Parameters != "" && call.Caller == ""
			call.Operation, call.Body = ApplyInventory, []byte(body)
			got := New(&Parts{Self: 1, Cluster: soloCluster{state: state}, Registry: state}, host).Peers.Perform(t.Context(), &call)
			if (got.Status == http.StatusOK) != (body == export || confirmed) {
				t.Errorf("%s: %q got %d %s", how, body, got.Status, got.Body)
			}
		}
	}
}
