package custody

import (
	"iter"
	"slices"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

// sensorsOf gives the id and the source of each of a station's sensors that has one.
func sensorsOf(site *inventory.Site, station string) iter.Seq2[string, string] {
	return func(yield func(id, source string) bool) {
		partition, listed := site.PartitionOf(station)
		slice := site.Slices()[partition]
		at, found := slice.Station(station)
		if !listed || !found {
			return
		}
		for i := slice.Stations[at].First; i < slice.Stations[at].End; i++ {
			if sensor := slice.At(i); sensor.Source != "" && !yield(sensor.ID, sensor.Source) {
				return
			}
		}
	}
}

func sourcesOf(site *inventory.Site, station string) (sources []string) {
	for _, text := range sensorsOf(site, station) {
		sources = append(sources, text)
	}
	return sources
}

func deviceAt(text string) (Device, bool) {
	parsed, _ := source.Parse(text) // One that cannot be parsed is not read.
	return DeviceOf(parsed)
}

func devicesIn(sources []string) (devices []Device) {
	for _, text := range sources {
		if d, single := deviceAt(text); single {
			devices = append(devices, d)
		}
	}
	slices.Sort(devices)
	return slices.Clone(slices.Compact(devices))
}

// Presumed is the first ledger of a site that has been read without one. A holder has the name of its station, unless that is assigned.
// Its tenures have no version, like the blank ones that they stand in for.
func Presumed(site *inventory.Site, owner func(station string) string) (l Ledger) {
	for _, slice := range site.Slices() {
		for _, station := range slice.Stations {
			t := Tenure{Station: station.Name, Holder: Claimant{Process: station.Name}, Devices: devicesIn(sourcesOf(site, station.Name)), Reading: true}
			if process := owner(t.Station); process != "" {
				t.Holder.Process, t.Assigned = process, true
			}
			if len(t.Devices) > 0 {
				l = append(l, t)
			}
		}
	}
	l.sort()
	return l
}

// hasSameSensors reports whether an edit has left a station's ids and sources alone.
func hasSameSensors(before, after *inventory.Site, station string) bool {
	flat := func(site *inventory.Site) (all []string) {
		for id, text := range sensorsOf(site, station) {
			all = append(all, id, text)
		}
		return all
	}
	return slices.Equal(flat(before), flat(after))
}
