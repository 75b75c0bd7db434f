package gateway

import (
	"slices"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// At level 1 facts wait in a label, which no sensor list has, so that servers of every release give a station the same list.
// The server that holds a station with sources therefore tells it the facts beside the list.

// toldFacts is what a station was last told, through which link and from which inventory.
type toldFacts struct {
	link      *link
	inventory *inventory.Inventory
	facts     []wire.Spec
}

// tellFacts also tells that there are none, since another server may have told of some.
func (g *Gateway) tellFacts(station int32) {
	s, inv := g.store.Station(station), g.store.Inventory
	l, told := g.linkOf(s.Process), g.toldFacts[station]
	if l == nil || !s.Synced || s.Digest != s.WantedDigest {
		delete(g.toldFacts, station)
		return
	} else if told.link == l && told.inventory == inv {
		return
	}
	var facts []wire.Spec
	hasSources := false
	for i := inv.Stations[station].First; i < inv.Stations[station].End; i++ {
		row := inventory.Row{Sensor: inv.At(i), In: inv, Index: i}
		facts, hasSources = append(facts, wire.Spec{Assume: row.Stated()}), hasSources || row.Source != ""
	}
	if !hasSources {
		facts = nil
	} else if told.link != l || !slices.Equal(facts, told.facts) {
		g.orderFor(station).Stated = &wire.SensorList{Digest: s.Digest, Sensors: facts}
	}
	g.toldFacts[station] = toldFacts{l, inv, facts}
}
