package custody

import (
	"cmp"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

// Sensors that one place has read at one address are on one unit. Once a change parts them, the ledger keeps their ids,
// wherever they go next. Of the stations that have them at one address, one leads, and the others read only in its place.

// serialUnitAt reports false unless a source is behind a serial server. Only that is sure not to keep two masters' replies apart.
func serialUnitAt(text string) (Device, bool) {
	parsed, _ := source.Parse(text)
	register, isModbus := parsed.(source.Register)
	d, _ := DeviceOf(parsed)
	return d, isModbus && register.Gateway.RTU
}

// heldDevice has the index of a tenure.
type heldDevice struct {
	tenure int
	Device
}

// Reassigned notes the serial units that a station takes to another process, if its holder has them at others too.
func (l Ledger) Reassigned(site *inventory.Site, before, after func(station string) string) Ledger {
	var left []heldDevice
	for i, t := range l {
		for j := 0; j < len(t.Devices) && before(t.Station) != after(t.Station); j++ {
			left = append(left, heldDevice{i, t.Devices[j]})
		}
	}
	return l.withUnits(left, site, site)
}

// unitsAt gives all the ids that a place has on each of the serial units, by the first tenure that it is asked for.
func (l Ledger) unitsAt(left []heldDevice, site *inventory.Site) map[int][][]string {
	type placed struct {
		Claimant
		Device
	}
	placeOf := func(t *Tenure, d Device) placed {
		return placed{Claimant{Process: t.Holder.Process, Place: t.Holder.Place}, d}
	}
	ids := map[placed][]string{}
	for _, at := range left {
		ids[placeOf(&l[at.tenure], at.Device)] = nil
	}
	for i := 0; i < len(l) && len(left) > 0; i++ {
		t := &l[i]
		isLeft := func(d Device) bool { _, found := ids[placeOf(t, d)]; return found && has(t.Devices, d) }
		if !slices.ContainsFunc(t.Devices, isLeft) {
			continue
		}
		for id, text := range sensorsOf(site, t.Station) {
			if d, isSerial := serialUnitAt(text); isSerial && isLeft(d) {
				ids[placeOf(t, d)] = append(ids[placeOf(t, d)], strings.Clone(id))
			}
		}
	}
	units := map[int][][]string{}
	for _, at := range left {
		if key := placeOf(&l[at.tenure], at.Device); len(ids[key]) > 0 {
			units[at.tenure], ids[key] = append(units[at.tenure], ids[key]), nil
		}
	}
	return units
}

// withUnits adds those that sensors have left. It joins units that have a sensor in common, and forgets each that is whole again or gone.
func (l Ledger) withUnits(left []heldDevice, before, after *inventory.Site) Ledger {
	if len(left) == 0 && !slices.ContainsFunc(l, func(t Tenure) bool { return len(t.Units) > 0 }) {
		return l
	}
	type unit struct {
		tenure int
		ids    []string
	}
	var all []*unit
	unitOf, added := map[string]*unit{}, l.unitsAt(left, before)
	for i := range l {
		for _, ids := range slices.Concat(l[i].Units, added[i]) {
			u := &unit{i, slices.Clone(ids)}
			for _, id := range ids {
				if other := unitOf[id]; other != nil && other.ids != nil {
					u.tenure, u.ids, other.ids = min(u.tenure, other.tenure), append(u.ids, other.ids...), nil
				}
			}
			for _, id := range u.ids {
				unitOf[id] = u
			}
			all = append(all, u)
		}
	}
	next := slices.Clone(l)
	for i := range next {
		next[i].Units = nil
	}
	for _, u := range all {
		if slices.Sort(u.ids); len(stationsOf(u.ids, after)) > 1 {
			next[u.tenure].Units = append(next[u.tenure].Units, slices.Compact(u.ids))
		}
	}
	return slices.DeleteFunc(next, func(t Tenure) bool { return len(t.Devices)+len(t.Units) == 0 })
}

// stationsOf has an empty name if some of the sensors are retired, since those may come back anywhere.
func stationsOf(ids []string, site *inventory.Site) map[string]bool {
	stations := map[string]bool{}
	for _, id := range ids {
		if sensor := site.Sensor(id); sensor != nil {
			stations[sensor.Station] = true
		} else {
			stations[""] = true
		}
	}
	return stations
}

type stationsDevice struct {
	station string
	Device
}

// noteSplits finds the stations that must follow another, for the units that a tenure keeps.
func (v *View) noteSplits(keeper *Tenure, waits map[Wait]bool) {
	for _, ids := range keeper.Units {
		for d, stations := range v.partsOf(ids) {
			leader := v.Ledger.of(slices.MinFunc(stations, func(a, b string) int {
				return cmp.Or(v.rank(a, d, keeper)-v.rank(b, d, keeper), strings.Compare(a, b))
			}))
			for _, station := range stations {
				if station == leader.Station {
					continue
				}
				v.splits[stationsDevice{station, d}] = &leader
				if own := v.Ledger.of(station); !has(own.Devices, d) || v.hasMoved(&own) && v.Owner(station) != v.readerOf(&leader) {
					waits[Wait{station, v.readerOf(&leader), leader.Station}] = true
				}
			}
		}
	}
}

// partsOf gives the stations that have some of a unit's sensors, by the address at which they have them.
func (v *View) partsOf(ids []string) map[Device][]string {
	stations := stationsOf(ids, v.Site)
	if delete(stations, ""); len(stations) < 2 {
		return nil
	}
	seen, parts := map[stationsDevice]bool{}, map[Device][]string{}
	for _, id := range ids {
		if sensor := v.Site.Sensor(id); sensor != nil {
			if d, isSerial := serialUnitAt(sensor.Source); isSerial {
				seen[stationsDevice{sensor.Station, d}] = true
			}
		}
	}
	for part := range seen {
		parts[part.Device] = append(parts[part.Device], part.station)
	}
	return parts
}

// rank is least for the station that should lead: one that has had the unit, and above all one that is staying with its process.
func (v *View) rank(station string, d Device, keeper *Tenure) int {
	switch t := v.Ledger.of(station); {
	case t.Assigned && !t.Reading && v.hasMoved(&t) && v.Owner(station) == "":
		return 4 // No process may come to read it.
	case has(t.Devices, d) && !v.hasMoved(&t):
		return 0
	case has(t.Devices, d):
		return 1
	case station == keeper.Station:
		return 2
	}
	return 3
}

// readerOf names the process that reads a tenure's station, or will. It is the station's name if that is not known.
func (v *View) readerOf(t *Tenure) string {
	if v.hasMoved(t) && !t.Reading {
		return cmp.Or(v.Owner(t.Station), t.Station)
	}
	return cmp.Or(t.Holder.Process, t.Station)
}

// sharerOf names a process that has another part of a station's unit, and so keeps it from a claimant. Those in one place take turns.
func (v *View) sharerOf(held *Tenure, d Device, c Claimant) string {
	leader := v.splits[stationsDevice{held.Station, d}]
	if leader == nil || has(held.Devices, d) && held.Holder.Process == c.Process {
		return ""
	}
	if moved := v.hasMoved(leader); !moved && leader.Holder.Place == c.Place || moved && v.readerOf(leader) == c.Process {
		return ""
	}
	return v.readerOf(leader)
}
