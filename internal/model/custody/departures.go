package custody

import (
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

// An address does not say whether two stations have one device. A change that takes sensors from their reader does, so the ledger notes it.

// departures has ids by the index of a tenure, and by device.
type departures map[int]map[Device][]string

func (all departures) add(tenure int, d Device, id string) {
	if all[tenure] == nil {
		all[tenure] = map[Device][]string{}
	}
	all[tenure][d] = append(all[tenure][d], strings.Clone(id))
}

func (l Ledger) with(all departures) Ledger {
	if len(all) == 0 {
		return l
	}
	next := slices.Clone(l)
	for i, ids := range all {
		for _, earlier := range l[i].Departed {
			ids[earlier.Device] = append(ids[earlier.Device], earlier.Sensors...)
		}
		next[i].Departed = nil
		for _, d := range l[i].Devices {
			if slices.Sort(ids[d]); len(ids[d]) > 0 {
				next[i].Departed = append(next[i].Departed, Departure{d, slices.Compact(ids[d])})
			}
		}
	}
	return next
}

// Edited notes the sensors of each device that an edit takes from a station that reads it, and the serial units that it splits.
func (l Ledger) Edited(before, after *inventory.Site) Ledger {
	all, left := departures{}, []heldDevice{}
	for i := range l {
		t := &l[i]
		if partition, listed := before.PartitionOf(t.Station); !listed || before.Shares(after, partition) {
			continue
		}
		sources := sourcesOf(after, t.Station)
		if slices.Equal(sources, sourcesOf(before, t.Station)) {
			continue
		}
		given := devicesIn(sources)
		for id, text := range sensorsOf(before, t.Station) {
			d, isSerial := serialUnitAt(text)
			if t.Reading && has(t.Devices, d) && !has(given, d) {
				all.add(i, d, id)
			}
			if now := after.Sensor(id); isSerial && has(t.Devices, d) && (now == nil || now.Station != t.Station) {
				left = append(left, heldDevice{i, d})
			}
		}
	}
	return l.with(all).withUnits(left, before, after)
}

// followDeparted counts a lost device under the addresses that its sensors now have.
func (v *View) followDeparted(t *Tenure, lost []Device) {
	for _, gone := range t.Departed {
		for i := 0; i < len(gone.Sensors) && has(lost, gone.Device); i++ {
			if sensor := v.Site.Sensor(gone.Sensors[i]); sensor != nil {
				if d, single := deviceAt(sensor.Source); single && !slices.Contains(v.left[d], t) {
					v.left[d] = append(v.left[d], t)
				}
			}
		}
	}
}
