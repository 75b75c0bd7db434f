package custody

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

// A sensor may move under a new id, so a departure also keeps the registers of those that were retired. Substations that are built alike
// have the same ones. So a new sensor succeeds an old one only if no other could, and its station had no such device, and repeats nothing that the old one still has.

// registerAt stands for what a source reads, at its address. The ledger stores it.
func registerAt(text string) uint64 {
	parsed, _ := source.Parse(text)
	if _, single := DeviceOf(parsed); !single {
		return 0
	}
	return xxhash.Sum64String(fmt.Sprint(source.Origins(parsed)[0]))
}

func registersOf(site *inventory.Site, station string) map[uint64]bool {
	all := map[uint64]bool{}
	for _, text := range sensorsOf(site, station) {
		all[registerAt(text)] = true
	}
	delete(all, 0)
	return all
}

// addedTo gives the new sensors of an edit, by their registers.
func addedTo(before, after *inventory.Site) map[uint64][]*inventory.Sensor {
	added := map[uint64][]*inventory.Sensor{}
	for partition, slice := range after.Slices() {
		for i := 0; i < len(slice.Stations) && !after.Shares(before, uint64(partition)); i++ {
			for id, text := range sensorsOf(after, slice.Stations[i].Name) {
				if before.Sensor(id) == nil {
					register := registerAt(text)
					added[register] = append(added[register], after.Sensor(id))
				}
			}
		}
	}
	return added
}

// followRenamed adds the successors to their departures, in a ledger that nobody else has yet.
func (l Ledger) followRenamed(before, after *inventory.Site, unitOf func() map[string][]string) {
	losers := map[uint64]int{}
	for _, t := range l {
		for _, gone := range t.Departed {
			for _, register := range gone.Retired {
				losers[register]++
			}
		}
	}
	if len(losers) == 0 {
		return
	}
	added, inPlace := addedTo(before, after), map[stationsRegister]*inventory.Sensor{}
	for register, sensors := range added {
		for _, sensor := range sensors {
			inPlace[stationsRegister{sensor.Station, register}] = sensor
		}
	}
	for i := range l {
		t := &l[i]
		t.Departed = slices.Clone(t.Departed)
		for j := range t.Departed {
			gone, isOther := &t.Departed[j], map[string]bool{}
			gone.Retired = slices.DeleteFunc(slices.Clone(gone.Retired), func(register uint64) bool {
				next := inPlace[stationsRegister{t.Station, register}]
				if next == nil && len(added[register]) == 1 && losers[register] == 1 {
					station := added[register][0].Station
					if _, known := isOther[station]; !known {
						isOther[station] = overlaps(after, t.Station, station) || gone.isAnotherAt(station, before, unitOf())
					}
					if !isOther[station] {
						next = added[register][0]
					}
				}
				if next != nil {
					gone.Sensors = append(slices.Clip(gone.Sensors), strings.Clone(next.ID))
				}
				return next != nil
			})
		}
	}
}

// isAnotherAt reports whether a station has a device of its own at the address, which is no part of this one.
func (gone *Departure) isAnotherAt(station string, site *inventory.Site, unitOf map[string][]string) (has bool) {
	isPart := func(id string) bool { return slices.Contains(gone.Sensors, id) }
	for id, text := range sensorsOf(site, station) {
		if d, _ := deviceAt(text); d == gone.Device {
			if has = true; isPart(id) || slices.ContainsFunc(unitOf[id], isPart) {
				return false
			}
		}
	}
	return has
}

type stationsRegister struct {
	station  string
	register uint64
}

// forgetClosed follows followRenamed. Once nothing of a device is left in the inventory, a later sensor at its address is another's.
func (l Ledger) forgetClosed(site *inventory.Site) {
	unitOf := sync.OnceValue(l.unitsByID)
	isListed := func(id string) bool { return site.Sensor(id) != nil }
	for _, t := range l {
		for j, gone := range t.Departed {
			if len(gone.Retired) > 0 && !slices.ContainsFunc(unitOf()[gone.Sensors[0]], isListed) {
				t.Departed[j].Retired = nil
			}
		}
	}
}

func overlaps(site *inventory.Site, a, b string) bool {
	ofB := registersOf(site, b)
	for register := range registersOf(site, a) {
		if ofB[register] {
			return true
		}
	}
	return false
}

// unitsAmong parts some stations that may have one address. Two that list the same register have two units, whatever linked them before.
func unitsAmong(parts []stationsDevice, site *inventory.Site) (units [][]stationsDevice) {
	var taken []map[source.Origin]bool
	for _, part := range parts {
		var own []source.Origin
		for _, text := range sensorsOf(site, part.station) {
			parsed, _ := source.Parse(text)
			if at, _ := DeviceOf(parsed); at == part.Device {
				register := source.Origins(parsed)[0]
				register.Device = ""
				own = append(own, register)
			}
		}
		i := slices.IndexFunc(taken, func(of map[source.Origin]bool) bool {
			return !slices.ContainsFunc(own, func(o source.Origin) bool { return of[o] })
		})
		if i < 0 {
			i, taken, units = len(taken), append(taken, map[source.Origin]bool{}), append(units, nil)
		}
		for _, o := range own {
			taken[i][o] = true
		}
		units[i] = append(units[i], part)
	}
	return units
}
