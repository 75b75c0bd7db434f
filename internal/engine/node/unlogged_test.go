package node

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/breach"
)

func ledgerOf(reading float64) *breach.Ledger {
	return &breach.Ledger{Revision: 1, Breaches: []breach.Breach{{Key: breach.Key{ID: "m00000"}, Stretch: &breach.Stretch{Low: reading, High: reading}}}}
}

func (g *rig) expectStretched(servers ...int) {
	g.t.Helper()
	for _, server := range servers {
		if g.servers[server-1].Stretched() == nil {
			g.t.Errorf("server %d stands by the limits", server)
		}
	}
}

func TestRecalledBreachIsKnownToAllBeforeItIsLogged(t *testing.T) {
	g := rigReading(t, 1, math.NaN())
	g.full = true
	g.servers[2].SetRecalled(ledgerOf(150))
	g.pass(2 * rigTick)
	g.expectStretched(1, 2, 3)
}

func TestValueInsideTheLimitsEndsABreachThatTheLogNeverHad(t *testing.T) {
	g := newRig(t, 1)
	g.full = true
	g.servers[2].SetRecalled(ledgerOf(150))
	g.pass(2 * time.Second)
	for _, s := range g.servers {
		if g.mustAnswer(s.Self); len(s.Unlogged()) > 0 {
			t.Errorf("server %d still has %+v", s.Self, s.Unlogged())
		}
	}
}

func TestRecalledReadingIsLoggedAlthoughTodaysLimitsHoldIt(t *testing.T) {
	g := newRig(t, 1)
	g.servers[2].SetRecalled(ledgerOf(90))
	if g.pass(100 * rigTick); len(g.ledger.Breaches) != 1 {
		t.Errorf("the log has %+v", g.ledger)
	}
}

func TestBreachesThatComeWithAnInventoryAreInForceWithIt(t *testing.T) {
	g := rigReading(t, 1, math.NaN())
	for _, s := range g.servers {
		grid := Prepare(g.catalog, 2, s.Grid)
		grid.Ledger = ledgerOf(150)
		s.Built(g.now, grid)
	}
	for g.servers[0].Grid.Version != 2 {
		g.pass(rigTick)
	}
	g.expectStretched(1)
}

// A sensor that moves back to a station is left out before any of that station's frames, and so before its old excursion there.
func TestEndOfAnOldExcursionDoesNotEndWhatALaterEditLeftOut(t *testing.T) {
	g := rigReading(t, 1, math.NaN())
	s, old, leftOut := g.servers[0], ledgerOf(150), ledgerOf(150)
	old.Breaches[0].Stretch.At = breach.Place{Station: "s000", Inventory: 1, Incarnation: 7}
	leftOut.Breaches[0].Stretch.At = breach.Place{Station: "s000", Inventory: 2, Frame: 2}
	s.SetRecalled(old)
	g.pass(100 * rigTick)
	end := breach.End{Key: old.Breaches[0].Key, At: breach.Place{Station: "s000", Inventory: 1, Incarnation: 8}}
	g.ledger, g.full = g.ledger.Amended(&breach.Amendment{Ends: []breach.End{end}}), true
	g.pass(6 * time.Second)
	s.Learn(g.now, &Findings{Amendment: breach.Amendment{Breaches: leftOut.Breaches}})
	g.pass(2 * rigTick)
	g.expectStretched(1, 2, 3)
}
