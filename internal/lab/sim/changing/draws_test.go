package changing

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

const (
	bareSource = "modbus://gw/holding/1?type=int16"
	// meters has a source that proves too little, as a trial or an earlier release stores it.
	meters = "id,station,quantity,min,max,kv,number:capacity,source\nm0,yard,load,0,500,11.0,400," + bareSource + "\nm1,yard,load,0,500,6.60,400,\nm2,quarry,load,0,500,6.60,400,\n"
)

// drawing makes requests about so few things that they often meet. Any may be refused.
type drawing struct {
	*rand.Rand
	state *registry.State
}

func (d drawing) of(choices ...string) string { return choices[d.IntN(len(choices))] }

func (d drawing) sensor() string   { return d.of("m0", "m1", "m2") }
func (d drawing) question() string { return d.of("question-a", "question-b") }
func (d drawing) token() string    { return d.of("token-a", "token-b") }
func (d drawing) group() string    { return d.of("group-a", "group-b") }
func (d drawing) station() string  { return d.of("yard", "quarry") }
func (d drawing) kv() string       { return d.of("11.0", "6.60", "11", "6.6") }

// retyped is an export in which the label has become a number, or the other way.
func (d drawing) retyped() string {
	var export strings.Builder
	if err := sheet.Export(&export, d.state.Site, 0); err != nil {
		panic(err)
	}
	return strings.NewReplacer(",number:kv,", ",kv,", ",kv,", ",number:kv,").Replace(export.String())
}

// draws gives a request's name, parameters and body.
var draws = map[string]func(drawing) (name, parameters, body string){
	admin.ApplyInventory: func(d drawing) (_, _, _ string) {
		return "", fmt.Sprint("if_version=", d.state.InventoryVersion), d.retyped()
	},
	admin.PatchInventory: func(d drawing) (_, _, _ string) {
		return "", "", d.of("id,assume\nm0,reports_loss sole_master\n", "id,assume\nm0,\n", "id,min\n"+d.sensor()+","+d.of("0", "350")+"\n")
	},
	admin.SetCells: func(d drawing) (_, _, _ string) {
		return "", "", fmt.Sprintf(`{"where": "{id=\"%s\"}", "set": {"number:capacity": %q}}`, d.sensor(), d.of("20", "400", ""))
	},
	admin.SetGroup: func(d drawing) (_, _, _ string) {
		return "", "", fmt.Sprintf(`{"label": "kv", "value": %q, "numbers": {"capacity": %s}}`, d.kv(), d.of("20", "250"))
	},
	admin.PatchGroups: func(d drawing) (_, _, _ string) {
		return "", "", "kv,capacity\n" + d.kv() + "," + d.of("30", "300", "")
	},
	admin.RemoveGroup: func(d drawing) (_, _, _ string) { return "", "", fmt.Sprintf(`{"label": "kv", "value": %q}`, d.kv()) },
	admin.TakeOut:     func(d drawing) (_, _, _ string) { return d.sensor(), "", `{"reason": "repair"}` },
	admin.PutBack:     func(d drawing) (_, _, _ string) { return d.sensor(), "", "" },
	admin.PutQuestion: func(d drawing) (_, _, _ string) {
		return d.question(), "", d.of(`{"query": "sum(load) by (kv) > capacity", "clear_margin": 50}`, `{"query": "max(load) > 380", "clear_margin": 50}`,
			`{"query": "count(load > 380) > 0", "each": true, "clear_margin": 50}`, `{"query": "max(load / capacity) > 1"}`)
	},
	admin.RemoveQuestion: func(d drawing) (_, _, _ string) { return d.question(), "", "" },
	admin.Acknowledge:    func(d drawing) (_, _, _ string) { return d.question(), "", "" },
	admin.AddToken:       func(d drawing) (_, _, _ string) { return "", "", fmt.Sprintf(`{"name": %q}`, d.token()) },
	admin.RevokeToken:    func(d drawing) (_, _, _ string) { return d.token(), "", "" },
	admin.SignIn: func(d drawing) (_, _, _ string) {
		return "", "", fmt.Sprintf(`{"Name": %q, "Subject": "s", "Groups": [%q]}`, d.token(), d.group())
	},
	admin.MapRole: func(d drawing) (_, _, _ string) {
		return d.group(), "", fmt.Sprintf(`{"role": %q}`, d.of("reader", "admin"))
	},
	admin.UnmapRole: func(d drawing) (_, _, _ string) { return d.group(), "", "" },
	admin.AssignStations: func(d drawing) (_, _, _ string) {
		return "", "", fmt.Sprintf(`{"process": %q, "stations": [%q], "move": true}`, d.of("process-a", "process-b"), d.station())
	},
	admin.UnassignStations: func(d drawing) (_, _, _ string) {
		return "", "", fmt.Sprintf(`{"stations": [%q]}`, d.of(d.station(), "*"))
	},
	admin.ProcessStopped: func(d drawing) (_, _, _ string) { return d.of("process-a", "process-b"), "", "" },
	admin.HoldHealing:    func(drawing) (_, _, _ string) { return "", "", `{"for_ms": 60000, "reason": "works"}` },
	admin.ResumeHealing:  func(drawing) (_, _, _ string) { return "", "", "" },
	admin.RaiseLevel: func(d drawing) (_, _, _ string) {
		return "", "", fmt.Sprintf(`{"level": %d}`, d.state.LevelInForce()+1)
	},
}

// notDrawn has a step of its own in the search of the rules, or is drawn by that of the audit trail. Signing out needs the caller's own token.
var notDrawn = map[string]bool{admin.Restore: true, admin.AddServer: true, admin.RemoveServer: true, admin.SignOut: true}

func (d drawing) call(operation string) *rpc.Call {
	name, parameters, body := draws[operation](d)
	return &rpc.Call{Operation: operation, Name: name, Parameters: parameters, Caller: "ann", Body: []byte(body)}
}

func TestEveryChangeIsDrawn(t *testing.T) {
	var described struct {
		Paths map[string]map[string]json.RawMessage
	}
	testtool.Must(t, json.Unmarshal(api.OpenAPI, &described))
	peers, named := admin.New(new(admin.Parts), nil).Peers, strings.NewReplacer("{id}", "{name}", "{group}", "{name}", "{number}", "{name}")
	for path, methods := range described.Paths {
		for method := range methods {
			operation := strings.ToUpper(method) + " " + named.Replace(path)
			if method != "get" && peers.Handles(operation) && draws[operation] == nil && !notDrawn[operation] {
				t.Errorf("%s needs a row in draws", operation)
			}
		}
	}
}
