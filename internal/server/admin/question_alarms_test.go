package admin

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/rpc"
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
