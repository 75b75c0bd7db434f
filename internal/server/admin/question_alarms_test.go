package admin

import (
	"fmt"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

type checkingHost struct {
	*stubHost
	catalog *query.Catalog
}

func (h checkingHost) Check(request api.Request) (*query.Question, error) {
	return h.catalog.Check(&request)
}

func TestWhatAnOlderServerWouldDropWaitsForLevel2(t *testing.T) {
	a, host := newAdmin(t)
	a.host = checkingHost{host, query.NewSiteCatalog(a.Registry.State().Site, 1, nil)}
	before := a.Registry.State().Revision
	for operation, bodies := range map[string][]string{
		PutQuestion: {
			`{"query": "sum(load) > 5", "clear_margin": 0.5}`, `{"query": "sum(load) > 5", "severity": "info"}`,
			`{"query": "sum(load) > 5", "labels": {"desk": "north"}}`, `{"query": "count(load > 5) > 0", "each": true}`, `{"query": "spread(load) > 5"}`,
		},
		Acknowledge: {""},
	} {
		for _, body := range bodies {
			err := a.Peers.Perform(t.Context(), &rpc.Call{Operation: operation, Name: "q", Body: []byte(body)}).Into(nil)
			if err == nil || a.Registry.State().Revision != before {
				t.Fatalf("%s was taken", body)
			}
			wantText(t, err.Error(), "level raise 2")
		}
	}
}

func TestAlarmForEachOfTooManySensorsIsRefused(t *testing.T) {
	sensors := make([]inventory.Sensor, maxEachSensors+1)
	for i := range sensors {
		sensors[i] = inventory.Defaults
		sensors[i].ID, sensors[i].Station, sensors[i].Quantity = fmt.Sprint("s", i), fmt.Sprint("st", i/500), "load"
	}
	a, host := newAdmin(t)
	a.host = checkingHost{host, query.NewSiteCatalog(inventory.SiteOf(testtool.MustGet(inventory.New(sensors, nil))).Split(50_000), 1, nil)}
	check := func(text string, each bool) error {
		return a.checkStanding(&api.Standing{Name: "q", Request: api.Request{Query: text, DeadlineMs: 1000}, EveryMs: 1000, Each: each})
	}
	wantText(t, fmt.Sprint(check("count(load > 5) > 0", true)), "may have 150000 sensors")
	testtool.Must(t, check("count(load > 5) > 0", false))
	testtool.Must(t, check(`count(load{id!="s7"} > 5) > 0`, true))
}
