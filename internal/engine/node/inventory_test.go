package node

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

// retire gives the meters' server an inventory in which their station has lost the last point, and returns when it has taken that on.
func (m *meters) retire() clock.Time {
	sensors := m.catalog.Inventory().List()
	catalog := query.NewCatalog(testtool.MustGet(inventory.New(sensors[:len(sensors)-1:len(sensors)-1], nil)))
	catalog.Version = 2
	m.node.Built(m.now, Prepare(catalog, 2, m.node.Grid))
	for m.node.Grid.Version != 2 {
		m.pass(ms)
	}
	return m.now
}

func TestNewInventoryIsNeverJoinedToAnEarlierInstant(t *testing.T) {
	request := api.Request{Query: "sum(level)", Accuracy: api.Within(500), DeadlineMs: 3000}
	check := func(reply *api.Reply, changedAt clock.Time) {
		t.Helper()
		if reply == nil || reply.InventoryVersion != 2 || reply.InstantMs < changedAt.Sub(0).Milliseconds() {
			t.Errorf("after a change at %v, got %+v", changedAt.Sub(0), reply)
		}
	}
	m := newMeters(t, meterCount, time.Second)
	m.node.Ask(m.now, 1000, Ask{Request: request, Left: 2900 * ms})
	m.pass(300 * ms)
	changedAt := m.retire()
	m.pass(3 * time.Second)
	check(m.replies[1000], changedAt)

	m = newMeters(t, meterCount, 20*ms)
	changedAt = m.retire()
	m.pass(50 * ms)
	request.SpentMs, request.AgeMs = 1000, 1000
	check(m.request(request), changedAt)
}

func TestRememberedExcursionIsCheckedAlthoughNobodyAsks(t *testing.T) {
	g := newRig(t, 1)
	g.mustAnswer(1)
	g.members.Generation++
	for server := 1; server <= 3; server++ {
		g.run(server)
		g.servers[server-1].SetRecalled(&breach.Ledger{Breaches: []breach.Breach{{Key: breach.Key{ID: "m00007"}, Stretch: &breach.Stretch{Low: 150, High: 150}}}})
		if g.admit(server, true); g.servers[server-1].Stretched() == nil {
			t.Fatal("it was not recalled")
		}
	}
	if g.pass(5 * time.Second); g.servers[0].Stretched() != nil {
		t.Errorf("the sensor reads 40, and the server still has %v", g.servers[0].Stretched().Excursions())
	}
}
