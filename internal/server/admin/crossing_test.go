package admin

import (
	"context"
	"testing"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/server/registry"
)

func (soloCluster) InTurn(ctx context.Context, propose func(context.Context) error) error {
	return propose(ctx)
}

// crossingCluster applies an aside at the last moment at which a real one could, before the next change.
type crossingCluster struct {
	soloCluster
	aside []byte
}

func (c *crossingCluster) cross() {
	if c.aside != nil {
		c.state.Apply(c.aside)
		c.aside = nil
	}
}

func (c *crossingCluster) InTurn(ctx context.Context, propose func(context.Context) error) error {
	c.cross()
	return propose(ctx)
}

func (c *crossingCluster) Propose(ctx context.Context, data []byte, everyMember bool) error {
	if len(data) > 0 {
		c.cross()
	}
	return c.soloCluster.Propose(ctx, data, everyMember)
}

func TestEditAtLevel1KeepsABreachThatIsLoggedJustBeforeIt(t *testing.T) {
	const meter = "modbus://gw/holding/1?type=int16"
	for _, patch := range []string{"id,max\na,5\n", "id,source\na," + meter + "&masters=one\n", "id,source,max\na," + meter + "&masters=one,5\n"} {
		a, _ := newAdmin(t)
		before := mustPerform(t, a, PatchInventory, "", "id,source\na,"+meter+"\n")
		row := before.Site.Sensor("a")
		at := breach.Place{Station: row.Station, Inventory: before.InventoryVersion, Incarnation: 7, Frame: 3}
		reading := breach.Breach{Key: breach.KeyOf(row), Stretch: &breach.Stretch{Low: 597, High: 597, At: at}}
		a.Cluster = &crossingCluster{soloCluster{state: a.Registry}, registry.EncodeAmendment(&breach.Amendment{Breaches: []breach.Breach{reading}})}
		edited := mustPerform(t, a, PatchInventory, "", patch)
		next := edited.Site.Sensor("a")
		if s := edited.Breaches.Find(breach.KeyOf(next)).Stretch; s == nil || s.High != 597 {
			t.Errorf("%q leaves %+v", patch, s)
			continue
		}
		// A value of 9 was inside the old limits, and is outside the new.
		at.Frame = 9
		a.Registry.Apply(registry.EncodeAmendment(&breach.Amendment{Ends: []breach.End{{Key: breach.KeyOf(next), At: at}}}))
		if s := a.Registry.State().Breaches.Find(breach.KeyOf(next)).Stretch; !s.Over(next.Limits).Contains(9) {
			t.Errorf("%q and a late end leave %+v", patch, s)
		}
	}
}
