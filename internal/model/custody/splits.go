package custody

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
)

// Sensors that one place has read at one address are on one unit. While they are at several stations, the ledger keeps their ids,
// wherever they go next. No part of the unit is granted while another place reads one. And so that a restart does not lose the unit to
// a part that waits, one of the stations that may have them at one address leads.

// heldDevice has the index of a tenure.
type heldDevice struct {
	tenure int
	Device
}

// placed is a device as one place knows it.
type placed struct {
	Claimant
	Device
}

func placeOf(t *Tenure, d Device) placed {
	return placed{Claimant{Process: t.Holder.Process, Place: t.Holder.Place}, d}
}

// Recorded is the ledger after an amendment, with the units that a place has now been granted at several stations.
func (l Ledger) Recorded(a *Amendment, revision uint64, site *inventory.Site) Ledger {
	next := l.Amended(a, revision)
	if next.Is(l) {
		return l
	}
	gains := map[string]bool{}
	for _, t := range a.Tenures {
		old := l.of(t.Station)
		gains[t.Station] = gains[t.Station] || !t.Holder.follows(old.Holder) || !isSubset(t.Devices, old.Devices)
	}
	return next.joined(site, func(t *Tenure) bool { return gains[t.Station] })
}

// joined notes the units that some tenures have in common with others of their place.
func (l Ledger) joined(site *inventory.Site, some func(*Tenure) bool) Ledger {
	var shared []heldDevice
	tenures := map[placed]int{}
	for i := range l {
		for j := 0; j < len(l[i].Devices) && some(&l[i]); j++ {
			shared = append(shared, heldDevice{i, l[i].Devices[j]})
		}
	}
	for i := 0; i < len(l) && len(shared) > 0; i++ {
		for _, d := range l[i].Devices {
			tenures[placeOf(&l[i], d)]++
		}
	}
	if shared = slices.DeleteFunc(shared, func(at heldDevice) bool { return tenures[placeOf(&l[at.tenure], at.Device)] < 2 }); len(shared) == 0 {
		return l
	}
	return l.withUnits(l.unitsAt(shared, site), site)
}

// unitsAt gives all the ids that a place has on each of the units, by the first tenure that it is asked for.
func (l Ledger) unitsAt(left []heldDevice, site *inventory.Site) map[int][][]string {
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
			if at, isModbus := modbusUnitAt(text); isModbus && isLeft(at.Device) {
				ids[placeOf(t, at.Device)] = append(ids[placeOf(t, at.Device)], strings.Clone(id))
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

// withUnits adds some, by the index of a tenure. It joins units that have a sensor in common, and forgets each that is whole again or gone.
func (l Ledger) withUnits(added map[int][][]string, site *inventory.Site) Ledger {
	if len(added) == 0 && !slices.ContainsFunc(l, func(t Tenure) bool { return len(t.Units)+len(t.Departed) > 0 }) {
		return l
	}
	type unit struct {
		tenure int
		ids    []string
	}
	var all []*unit
	unitOf := map[string]*unit{}
	for i := range l {
		for _, ids := range slices.Concat(l[i].Units, added[i], l[i].departedUnits()) {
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
		if slices.Sort(u.ids); len(stationsOf(u.ids, site)) > 1 || len(partsOf(u.ids, site)) > 0 {
			next[u.tenure].Units = append(next[u.tenure].Units, slices.Compact(u.ids))
		}
	}
	return slices.DeleteFunc(next, func(t Tenure) bool { return t.isEmpty() })
}

// departedUnits has those that have been read, with the sensors that have succeeded theirs.
func (t *Tenure) departedUnits() (units [][]string) {
	for _, gone := range t.Departed {
		if gone.WasRead {
			units = append(units, gone.Sensors)
		}
	}
	return units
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

// split is a unit at what may be one address.
type split struct {
	// The first of its parts leads.
	parts  []part
	keeper Stamp
}

// part has a station's tenure, and the unit as that station spells it.
type part struct {
	Tenure
	device Device
}

// noteSplits finds those of the units that a tenure keeps.
func (v *View) noteSplits(keeper *Tenure, waits map[Wait]bool) {
	for _, ids := range keeper.Units {
		for _, parts := range partsOf(ids, v.Site) {
			slices.SortFunc(parts, func(a, b stationsDevice) int {
				return cmp.Or(v.rank(a.station, a.Device, keeper)-v.rank(b.station, b.Device, keeper), strings.Compare(a.station, b.station), cmp.Compare(a.Device, b.Device))
			})
			for _, unit := range unitsAmong(parts, v.Site) {
				if len(unit) > 1 {
					v.noteSplit(keeper, unit, waits)
				}
			}
		}
	}
}

func (v *View) noteSplit(keeper *Tenure, parts []stationsDevice, waits map[Wait]bool) {
	unit := &split{make([]part, len(parts)), Stamp{keeper.Station, keeper.Version}}
	for i, at := range parts {
		unit.parts[i], v.splits[at] = part{v.Ledger.of(at.station), at.Device}, unit
		if leader := &unit.parts[0]; at.station != leader.Station && v.waitsFor(leader, &unit.parts[i].Tenure, at.Device) {
			waits[Wait{at.station, v.readerOf(&leader.Tenure), leader.Station}] = true
		}
	}
}

func (v *View) waitsFor(leader *part, own *Tenure, d Device) bool {
	if !has(own.Devices, d) || v.hasMoved(own) {
		return !has(own.Devices, d) || v.Owner(own.Station) != v.readerOf(&leader.Tenure)
	}
	isTheirs := own.Holder.Place == leader.Holder.Place && own.Holder.Process != leader.Holder.Process // That process is only stopped.
	return !own.Reading && leader.reads(leader.device) && !isTheirs
}

func (t *Tenure) reads(d Device) bool { return t.Reading && has(t.Devices, d) }

// partsOf gives the stations that have some of a unit's sensors, in a list for each address that several may share.
func partsOf(ids []string, site *inventory.Site) (lists [][]stationsDevice) {
	type located struct {
		station string
		spelling
	}
	seen, addresses := map[located]bool{}, map[spelling]bool{}
	for _, id := range ids {
		if sensor := site.Sensor(id); sensor != nil {
			if at, isModbus := modbusUnitAt(sensor.Source); isModbus {
				seen[located{sensor.Station, at}], addresses[at] = true, true
			}
		}
	}
	first, isAmbiguous := map[outlet]spelling{}, map[outlet]bool{}
	for at := range addresses {
		if other, found := first[at.outlet]; !found {
			first[at.outlet] = at
		} else if at.mayBe(other) {
			isAmbiguous[at.outlet] = true
		}
	}
	parts := map[spelling][]stationsDevice{}
	for part := range seen {
		at := part.spelling
		if isAmbiguous[at.outlet] {
			at = spelling{outlet: at.outlet}
		}
		parts[at] = append(parts[at], stationsDevice{part.station, part.Device})
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(parts)), func(list []stationsDevice) bool { return len(list) < 2 })
}

// rank is least for the station that should lead: one that has had the unit, and above all one that is staying with its process.
func (v *View) rank(station string, d Device, keeper *Tenure) int {
	switch t := v.Ledger.of(station); {
	case t.Assigned && !t.Reading && v.hasMoved(&t) && v.Owner(station) == "":
		return 4 // No process may come to read it.
	case t.reads(d) && !v.hasMoved(&t):
		return -1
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

// sharerOf names the process that leads a station's unit, if that keeps it from a claimant. Those in one place take turns.
func (v *View) sharerOf(held *Tenure, d Device, c Claimant) string {
	unit := v.splits[stationsDevice{held.Station, d}]
	if unit == nil || unit.parts[0].Station == held.Station || has(held.Devices, d) && held.Holder.Process == c.Process {
		return ""
	}
	leader := &unit.parts[0].Tenure
	if moved := v.hasMoved(leader); !moved && leader.Holder.Place == c.Place || moved && v.readerOf(leader) == c.Process {
		return ""
	}
	return v.readerOf(leader)
}

// otherMaster names a process that may be reading a part of a station's unit, in another place.
func (k *Keeper) otherMaster(now clock.Time, l *link, held *Tenure, d Device, v *View, w *Work) string {
	unit := v.splits[stationsDevice{held.Station, d}]
	if unit == nil || held.reads(d) && l.follows(held.Holder) && !held.Restored {
		return ""
	}
	name, known := l.masters[unit]
	for i := 0; !known && name == "" && i < len(unit.parts); i++ {
		if part := unit.parts[i]; part.reads(part.device) && part.Holder.Place != l.Place && !k.takesOver(now, l, &part.Tenure, v, w) {
			name = part.Holder.Process
		}
	}
	l.masters[unit] = name
	return name
}

// takesOver keeps a start from waiting for itself, if it takes all the parts from one that has ended.
func (k *Keeper) takesOver(now clock.Time, l *link, part *Tenure, v *View, w *Work) bool {
	passes := l.isPresumedHolder(part, v)
	if c := l.claims[part.Station]; !passes && c != nil && len(c.Devices) > 0 {
		var answer *Grant
		answer, passes = k.passRival(now, l, c, part, v, w)
		l.outwaitsPart = l.outwaitsPart || !passes && answer == nil && part.Shared && !c.recorded
	}
	return passes
}

// keepersOf gives the tenures that keep a tenure's units, and reports whether its holder has or claims each part that leads.
func (v *View) keepersOf(t *Tenure, l *link) (keepers []Stamp, isLed bool) {
	isLed = true
	for _, d := range t.Devices {
		if unit := v.splits[stationsDevice{t.Station, d}]; unit != nil {
			c := l.claims[unit.parts[0].Station]
			isLed = isLed && (c != nil && has(c.Devices, unit.parts[0].device) || unit.parts[0].Holder.Place == l.Place)
			if !slices.Contains(keepers, unit.keeper) {
				keepers = append(keepers, unit.keeper)
			}
		}
	}
	return keepers, isLed
}
