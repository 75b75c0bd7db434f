package custody

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"halden.example/bracket/internal/model/inventory"
)

// An address does not say whether two stations have one device. A change that takes sensors from a station does, so the ledger notes it
// until they are back. Any older backup may be restored, and give the device to that station again.

// Changed notes what a change of the inventory or of its assignments takes from each station, and from its process.
func (l Ledger) Changed(before, after *inventory.Site, was, is func(station string) string) Ledger {
	l = l.covering(before, after, was, is).joined(before, func(t *Tenure) bool { return was(t.Station) != is(t.Station) })
	if before == after {
		return l
	}
	return l.edited(before, after)
}

func sorted[T cmp.Ordered](list []T) []T { return slices.Compact(slices.Sorted(slices.Values(list))) }

// covering notes the process that loses a station or its devices, even if it has never read them.
func (l Ledger) covering(before, after *inventory.Site, was, is func(station string) string) Ledger {
	next := slices.Clone(l)
	for partition, slice := range before.Slices() {
		for _, station := range slice.Stations {
			name := station.Name
			i, found := l.find(name)
			if found && was(name) != is(name) {
				next[i].Forerunners = l[i].forerunnersOf(l[i].Holder.Process, was(name))
			}
			if found && l[i].Restored && (was(name) != is(name) || !hasSameSensors(before, after, name)) {
				owner := was(name)
				if l[i].isDoubted() { // The heir takes the place of the doubt.
					owner = cmp.Or(owner, name)
					next[i].Restored, next[i].Forerunners = false, l[i].forerunnersOf("", owner)
				}
				next[i].presumeHeir(owner, devicesIn(sourcesOf(before, name)))
			}
			if found || before.Shares(after, uint64(partition)) && was(name) == is(name) {
				continue
			}
			if (was(name) != is(name) || !hasSameSensors(before, after, name)) && len(devicesIn(sourcesOf(before, name))) > 0 {
				next = append(next, Tenure{Station: name, Forerunners: []string{cmp.Or(was(name), name)}})
			}
		}
	}
	if len(next) > len(l) {
		next.sort()
	}
	return next
}

// edited notes what an edit takes from each station, and the Modbus units that it splits.
func (l Ledger) edited(before, after *inventory.Site) Ledger {
	next, wasRead := slices.Clone(l), sync.OnceValue(l.readElsewhere)
	for i := range next {
		t := &next[i]
		if partition, listed := before.PartitionOf(t.Station); listed && before.Shares(after, partition) {
			continue
		}
		if !hasSameSensors(before, after, t.Station) {
			t.noteDepartures(before, after, wasRead)
		}
	}
	next.forget(l.rewired(before, after))
	next.followRenamed(before, after, sync.OnceValue(l.unitsByID))
	next = next.withUnits(nil, after)
	next.forgetClosed(after)
	return next
}

func (t *Tenure) noteDepartures(before, after *inventory.Site, wasRead func() map[string]bool) {
	given, gone := devicesIn(sourcesOf(after, t.Station)), t.stillDeparted(after)
	if t.Restored && t.Reading { // Its holder may have been granted them in the time that has been lost.
		t.Devices = sorted(slices.Concat(t.Devices, those(devicesIn(sourcesOf(before, t.Station)), func(d Device) bool { return !has(given, d) })))
	}
	units, isSplit := map[Device][]string{}, map[Device]bool{}
	for id, text := range sensorsOf(before, t.Station) {
		at, isModbus := modbusUnitAt(text)
		d, now := at.Device, after.Sensor(id)
		if isModbus && now != nil && now.Source != text && has(given, d) {
			next, _ := modbusUnitAt(now.Source)
			isSplit[d] = isSplit[d] || next.Device != d && at.mayBe(next) && (has(t.Devices, d) || wasRead()[id])
		}
		id, leaves := strings.Clone(id), isModbus && (now == nil || now.Station != t.Station)
		if units[d] = append(units[d], id); d == 0 || !leaves && has(given, d) {
			continue
		}
		lost := Departure{d, append(gone[d].Sensors, id), gone[d].WasRead || has(t.Devices, d) || wasRead()[id], gone[d].Retired}
		if now == nil {
			lost.Retired = append(lost.Retired, registerAt(text))
		}
		gone[d], isSplit[d] = lost, isSplit[d] || leaves && lost.WasRead
	}
	t.Departed = nil
	for _, d := range slices.Sorted(maps.Keys(gone)) {
		t.Departed = append(t.Departed, Departure{d, sorted(gone[d].Sensors), gone[d].WasRead, sorted(gone[d].Retired)})
	}
	for _, d := range slices.Sorted(maps.Keys(isSplit)) {
		if isSplit[d] {
			t.Units = append(slices.Clip(t.Units), units[d])
		}
	}
}

// readElsewhere has the ids of the sensors that were read before they came to their present stations.
func (l Ledger) readElsewhere() map[string]bool {
	all := map[string]bool{}
	for _, t := range l {
		for _, id := range slices.Concat(t.departedUnits()...) {
			all[id] = true
		}
	}
	return all
}

// stillDeparted leaves out the sensors that are back where they were.
func (t *Tenure) stillDeparted(site *inventory.Site) map[Device]Departure {
	still := map[Device]Departure{}
	for _, gone := range t.Departed {
		isBack := func(id string) bool {
			sensor := site.Sensor(id)
			if sensor == nil || sensor.Station != t.Station {
				return false
			}
			d, _ := deviceAt(sensor.Source)
			return d == gone.Device
		}
		if gone.Sensors = slices.DeleteFunc(slices.Clone(gone.Sensors), isBack); len(gone.Sensors) > 0 {
			gone.Retired = slices.Clip(gone.Retired)
			still[gone.Device] = gone
		}
	}
	return still
}

// followDeparted counts a lost device under the addresses that its sensors, and the rest of their unit, now have.
func (v *View) followDeparted(t *Tenure, lost []Device, unitOf func() map[string][]string) {
	for _, gone := range t.Departed {
		if !has(lost, gone.Device) {
			continue
		}
		ids, unit := gone.Sensors, unitOf()[gone.Sensors[0]]
		if len(unit) > 0 && v.followed[unit[0]] < 2 { // Two such tenures hold up all its stations, and each other.
			ids = slices.Concat(ids, unit)
			v.followed[unit[0]]++
		}
		for _, id := range ids {
			if sensor := v.Site.Sensor(id); sensor != nil && sensor.Station != t.Station {
				if d, single := deviceAt(sensor.Source); single {
					v.inherited[stationsDevice{sensor.Station, d}] = t
					if !slices.Contains(v.left[d], t) {
						v.left[d] = append(v.left[d], t)
					}
				}
			}
		}
	}
}

func (l Ledger) unitsByID() map[string][]string {
	all := map[string][]string{}
	for _, t := range l {
		for _, ids := range t.Units {
			for _, id := range ids {
				all[id] = ids
			}
		}
	}
	return all
}
