package registry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyASiteThatWasReadWithNoLedgerPresumesAReader(t *testing.T) {
	meterAt := func(station, host string) []byte {
		meter := inventory.Sensor{
			ID: "m", Station: station, Quantity: "load", Limits: interval.Interval{Hi: 1}, Period: time.Second, MaxRate: 1, Cost: 1,
			Source: fmt.Sprintf("modbus://%s/holding/0?type=uint16", host),
		}
		return testtool.MustGet(testtool.MustGet(inventory.New([]inventory.Sensor{meter}, nil)).MarshalBinary())
	}
	for level, want := range map[uint32][]custody.Wait{wire.Level2: {{Station: "south", Process: "north", From: "north"}}, wire.Level3: nil} {
		testtool.MustGet(Read(func(r *Registry) error {
			for base, c := range []Change{{Level: level, Inventory: meterAt("north", "gateway")}, {Level: wire.Level3}, {Inventory: meterAt("south", "192.0.2.1")}} {
				c.Base = uint64(base)
				r.Apply(testtool.MustGet(c.Encode()))
			}
			r.Restore(r.Snapshot())
			if got := r.CustodyIn(r.State(), true).Awaited; !slices.Equal(got, want) {
				t.Errorf("a site that began at level %d has the waits %v", level, got)
			}
			return nil
		}))
	}
}

func TestOnlyAMoveOfADeviceWaitsForAStationThatABackupHadUnread(t *testing.T) {
	for source, want := range map[string][]custody.Wait{
		"modbus://gateway/holding/0?type=uint16": {{Station: "south", Process: "north", From: "north"}}, "feed://m": nil, "": nil,
	} {
		meterAt := func(station string) []byte {
			meter := inventory.Sensor{ID: "m", Station: station, Quantity: "load", Limits: interval.Interval{Hi: 1}, Period: time.Second, MaxRate: 1, Cost: 1, Source: source}
			return testtool.MustGet(testtool.MustGet(inventory.New([]inventory.Sensor{meter}, nil)).MarshalBinary())
		}
		testtool.MustGet(Read(func(r *Registry) error {
			for base, c := range []Change{{Level: wire.Level3, Inventory: meterAt("north"), Restore: &Restore{}}, {Inventory: meterAt("south")}} {
				if got := r.CustodyIn(r.State(), true).Awaited; len(got) > 0 {
					t.Errorf("%q has the waits %v before any move", source, got)
				}
				c.Base = uint64(base)
				r.Apply(testtool.MustGet(c.Encode()))
				r.Restore(r.Snapshot())
			}
			if got := r.CustodyIn(r.State(), true).Awaited; !slices.Equal(got, want) {
				t.Errorf("%q has the waits %v", source, got)
			}
			return nil
		}))
	}
}
