package custody

import (
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

// An address does not say whether two stations have one device. A change that takes sensors from their reader does, so the ledger notes it.

// serialUnitAt reports false unless a source is behind a serial server. Only that is sure not to keep two masters' replies apart.
func serialUnitAt(text string) (Device, bool) {
	parsed, _ := source.Parse(text)
	register, isModbus := parsed.(source.Register)
	d, _ := DeviceOf(parsed)
	return d, isModbus && register.Gateway.RTU
}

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

// Edited notes the sensors of each device that an edit takes from a station that reads it, and those that leave the rest of a serial unit behind.
func (l Ledger) Edited(before, after *inventory.Site) Ledger {
	all := departures{}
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
			now := after.Sensor(id)
			if has(t.Devices, d) && (t.Reading && !has(given, d) || isSerial && (now == nil || now.Station != t.Station)) {
				all.add(i, d, id)
			}
		}
	}
	return l.with(all)
}

// Reassigned notes the sensors of serial units that go to another process with their station, while its holder has others of them.
func (l Ledger) Reassigned(site *inventory.Site, before, after func(station string) string) Ledger {
	type placed struct {
		Claimant
		Device
	}
	all, staying, moved := departures{}, map[placed][]int{}, Ledger{}
	placeOf := func(t *Tenure) Claimant { return Claimant{Process: t.Holder.Process, Place: t.Holder.Place} }
	for i, t := range l {
		if before(t.Station) != after(t.Station) {
			moved = append(moved, t)
			continue
		}
		for _, d := range t.Devices {
			staying[placed{placeOf(&t), d}] = append(staying[placed{placeOf(&t), d}], i)
		}
	}
	for _, t := range moved {
		for id, text := range sensorsOf(site, t.Station) {
			if d, isSerial := serialUnitAt(text); isSerial {
				for _, i := range staying[placed{placeOf(&t), d}] {
					all.add(i, d, id)
				}
			}
		}
	}
	return l.with(all)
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

type stationsDevice struct {
	station string
	Device
}

// noteSplits finds the stations that have other sensors of a serial unit which the tenure's station still has.
func (v *View) noteSplits(t *Tenure, waits map[Wait]bool) {
	for _, gone := range t.Departed {
		for i := 0; i < len(gone.Sensors) && has(v.devicesOf(t.Station), gone.Device); i++ {
			sensor := v.Site.Sensor(gone.Sensors[i])
			if sensor == nil || sensor.Station == t.Station {
				continue
			}
			at := stationsDevice{sensor.Station, gone.Device}
			if slices.Contains(v.splits[at], t) {
				continue
			} else if d, isSerial := serialUnitAt(sensor.Source); !isSerial || d != gone.Device {
				continue
			}
			v.splits[at] = append(v.splits[at], t)
			if other := v.Ledger.of(at.station); v.readerOf(t) != "" && (!has(other.Devices, at.Device) || v.hasMoved(&other) && v.Owner(at.station) != v.readerOf(t)) {
				waits[Wait{at.station, v.readerOf(t), t.Station}] = true
			}
		}
	}
}

// readerOf names the process that reads a tenure's station, or will. It is empty if none may.
func (v *View) readerOf(t *Tenure) string {
	if v.hasMoved(t) && !t.Reading {
		return v.Owner(t.Station)
	}
	return t.Holder.Process
}

// sharerOf names a process that has another part of a station's unit, and so keeps it from a claimant. Those in one place take turns.
func (v *View) sharerOf(held *Tenure, d Device, c Claimant) string {
	if has(held.Devices, d) && held.Holder.Process == c.Process {
		return ""
	}
	for _, t := range v.splits[stationsDevice{held.Station, d}] {
		if moved := v.hasMoved(t); !moved && t.Holder.Place != c.Place || moved && v.readerOf(t) != "" && v.readerOf(t) != c.Process {
			return v.readerOf(t)
		}
	}
	return ""
}
