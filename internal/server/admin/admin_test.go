package admin

import (
	"context"
	"math"
	"sync/atomic"
	"testing"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
)

const oneSensor = "id,quantity,min,max\nc,load,0,1\n"

// soloCluster applies each proposal at once.
type soloCluster struct {
	Cluster
	state *registry.Registry
}

func (soloCluster) Ready() bool { return true }
func (c soloCluster) Propose(_ context.Context, data []byte, _ bool) error {
	if len(data) == 0 {
		return nil
	}
	c.state.Apply(data)
	return nil
}
func (soloCluster) Status() cluster.Status { return cluster.Status{} }

type stubHost struct {
	Host
	leader atomic.Int64
}

func (s *stubHost) Leader() int { return int(s.leader.Load()) }
func (*stubHost) Secured() bool { return false }

// Catalog is never behind.
func (*stubHost) Catalog() *query.Catalog {
	return query.NewSiteCatalog(inventory.SiteOf(testtool.MustGet(inventory.New(nil, nil))), math.MaxUint64, nil)
}

func newAdmin(t testing.TB) (*Admin, *stubHost) {
	t.Helper()
	host, state := new(stubHost), testtool.MustGet(registry.New(func(*inventory.Site, uint64) {}, func(err error) { t.Error(err) }))
	host.leader.Store(1)
	parts := Parts{Self: 1, Cluster: soloCluster{state: state}, Registry: state}
	// A change's watcher outlives it a little and reads the Cluster, which tests replace. So a copy makes this one.
	testtool.Must(t, New(new(parts), host).SeedInventory(t.Context(), []byte("id,quantity,min,max\na,load,0,10\nb,load,0,20\n")))
	return New(&parts, host), host
}
