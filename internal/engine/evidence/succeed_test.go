package evidence

import (
	"slices"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// edit moves to an inventory in which the rated sensor is changed.
func (b *bench) edit(change func(*inventory.Sensor)) {
	sensors := slices.Clone(b.Inventory.List())
	change(&sensors[rated])
	inv := testtool.MustGet(inventory.New(sensors, nil))
	next := NewStore(inv, LayoutOf(inv))
	next.Succeed(midway(0), b.Store)
	b.Store = next
}

func TestNewInventoryKeepsEvidenceUnlessTheStationsSensorsHaveChanged(t *testing.T) {
	b := newBench(t)
	b.edit(func(s *inventory.Sensor) { s.Cost = 5 })
	b.expect(rated, midway(1), 48, 52)
	b.edit(func(s *inventory.Sensor) { s.MaxRate, s.Limits.Hi = 20, 200 })
	b.expect(rated, midway(1), 0, 200)
}

func TestNewInventoryForgetsOnlyTheProbesThatMayNotHaveLeft(t *testing.T) {
	b := newBench(t)
	b.RecordProbe(midway(0), ProbeRequest{Sensor: rated})
	b.RecordProbe(midway(0).Add(-2*Slack), ProbeRequest{Sensor: unrated})
	if b.edit(func(s *inventory.Sensor) { s.Cost = 5 }); b.probes[rated].InFlight || !b.probes[unrated].InFlight {
		t.Errorf("the probes are %+v", b.probes)
	}
}
