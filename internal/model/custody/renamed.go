package custody

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

// A sensor may move under a new id, so a departure also keeps the registers of those that were retired. Substations that are built alike
// have the same ones. So a new sensor succeeds an old one only if no other could, and its station repeats nothing that the old one still has.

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
func (l Ledger) followRenamed(before, after *inventory.Site) {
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
	added := addedTo(before, after)
	for i := range l {
		t, isOther := &l[i], map[string]bool{}
		t.Departed = slices.Clone(t.Departed)
		for j := range t.Departed {
			gone := &t.Departed[j]
			gone.Retired = slices.DeleteFunc(slices.Clone(gone.Retired), func(register uint64) bool {
				if len(added[register]) != 1 || losers[register] != 1 {
					return false
				}
				next := added[register][0]
				if _, known := isOther[next.Station]; !known {
					isOther[next.Station] = next.Station != t.Station && overlaps(after, t.Station, next.Station)
				}
				if !isOther[next.Station] {
					gone.Sensors = append(slices.Clip(gone.Sensors), strings.Clone(next.ID))
				}
				return !isOther[next.Station]
			})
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
