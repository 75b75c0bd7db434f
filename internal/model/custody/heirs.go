package custody

import (
	"cmp"
	"maps"
	"slices"
)

// After a restore or a rollback, only the field knows of the moves since the backup. An heir may be cut off and still polling, so the
// process that gets its devices back names it.

func (h Heir) isSame(other Heir) bool {
	return h.From == other.From && h.Station == other.Station && h.Process == other.Process && h.Era == other.Era
}

func (h Heir) isLike(other Heir) bool {
	return h.isSame(other) && slices.Equal(h.Devices, other.Devices)
}

// forerunnersOf gives the other processes that have had the station, with some more.
func (t *Tenure) forerunnersOf(process string, more ...string) []string {
	all := sorted(slices.Concat(t.Forerunners, []string{t.Holder.Process}, more))
	return slices.DeleteFunc(all, func(name string) bool { return name == "" || name == process })
}

// bequest says that some devices which a tenure has had are now another station's, or another process's.
type bequest struct {
	from    *Tenure
	station string
	devices []Device
}

// findHeirs tells each process that has had a station where all its devices are now.
func (v *View) findHeirs() map[string][]Heir {
	bequests := slices.CompactFunc(slices.Clone(v.bequests), func(a, b bequest) bool { return a.from == b.from && a.station == b.station })
	for i := range v.Ledger {
		t := &v.Ledger[i]
		at := map[string][]Device{t.Station: slices.Concat(t.Devices, v.devicesOf(t.Station))}
		for _, gone := range t.Departed {
			for station := range stationsOf(gone.Sensors, v.Site) {
				at[station] = append(at[station], gone.Device)
			}
		}
		for _, station := range slices.Sorted(maps.Keys(at)) {
			if station != "" && len(at[station]) > 0 {
				bequests = append(bequests, bequest{t, station, sorted(at[station])})
			}
		}
	}
	all := map[string][]Heir{}
	for _, b := range bequests {
		process := v.Owner(b.station)
		if b.station != b.from.Station {
			process = cmp.Or(process, v.Ledger.of(b.station).Holder.Process, b.station)
		}
		for _, loser := range b.from.forerunnersOf(process, v.Owner(b.from.Station)) {
			if process != "" {
				all[loser] = append(all[loser], Heir{From: b.from.Station, Station: b.station, Process: process, Devices: b.devices})
			}
		}
	}
	return all
}

func (k *Keeper) heirsFor(l *link, v *View) []Heir {
	all := slices.Clone(v.heirs()[l.Process])
	for i := range all {
		all[i].Era = k.Era
	}
	return all
}

// adoptHeirs gives a tenure those of a claim that the ledger cannot know of, and reports whether there were any.
func (k *Keeper) adoptHeirs(c *heard, t *Tenure) (adopted bool) {
	for _, h := range c.Heirs {
		if isUnread := t.Restored || !isSubset(h.Devices, t.Devices); isUnread && h.Era != k.Era && !slices.ContainsFunc(t.Heirs, h.isSame) {
			t.Heirs, adopted = append(slices.Clip(t.Heirs), h), true
		}
	}
	return adopted
}

// heirs is what a holder has been told. Claims share its lists, so none is changed in place.
type heirs struct {
	from    map[string][]Heir
	keep    func([]Heir)
	changed bool
}

// KeepHeirs must come before Run. It takes what an earlier start last gave to keep, which must not wait.
func (h *Holder) KeepHeirs(earlier []Heir, keep func([]Heir)) {
	h.noteHeirs(earlier)
	h.heirs.keep, h.heirs.changed = keep, false
}

func (h *Holder) noteHeirs(told []Heir) {
	for _, heir := range told {
		all := slices.Clone(h.heirs.from[heir.From])
		if i := slices.IndexFunc(all, heir.isSame); i < 0 {
			all = append(all, heir)
		} else {
			all[i].Devices = sorted(slices.Concat(all[i].Devices, heir.Devices))
		}
		h.setHeirs(heir.From, all)
	}
}

func (h *heirs) of(station string, keep func(Device) bool) (all []Heir) {
	for _, heir := range h.from[station] {
		if heir.Devices = those(heir.Devices, keep); len(heir.Devices) > 0 {
			all = append(all, heir)
		}
	}
	return all
}

func (h *Holder) forgetHeirs(station string, regained Device) {
	h.setHeirs(station, h.heirs.of(station, func(d Device) bool { return d != regained }))
}

func (s *holding) lacks(d Device) bool { return s.devices[d] == nil || !s.devices[d].isGranted }

// setHeirs renews the station's claim, since a restored site is sent that first.
func (h *Holder) setHeirs(station string, all []Heir) {
	if slices.EqualFunc(all, h.heirs.from[station], Heir.isLike) {
		return
	}
	h.heirs.from[station], h.heirs.changed = all, true
	if s := h.stations[station]; s != nil && !slices.EqualFunc(s.claim.Heirs, h.heirs.of(station, s.lacks), Heir.isLike) {
		s.outdated = true
		signal(h.changed)
	}
}

func (h *heirs) keepIfChanged() {
	if h.changed && h.keep != nil {
		h.changed = false
		h.keep(slices.Concat(slices.Collect(maps.Values(h.from))...))
	}
}

// presumeHeir is for a restored tenure whose station had been assigned to another process. That may have been granted it since.
func (t *Tenure) presumeHeir(owner string, devices []Device) {
	if owner != "" && owner != t.Holder.Process && len(devices) > 0 {
		t.Heirs = union(t.Heirs, []Heir{{From: t.Station, Station: t.Station, Process: owner, Devices: devices}}, Heir.isLike)
	}
}

// heirOf names a process that may still read a device, or is empty.
func (t *Tenure) heirOf(d Device) string {
	for _, h := range t.Heirs {
		if has(h.Devices, d) {
			return h.Process
		}
	}
	return ""
}

// followHeir holds its devices back wherever later edits take them, as if it were a holder that has lost them.
// That tenure is of no station, since the one that got them back must wait under a new address too.
func (v *View) followHeir(t *Tenure, h Heir, unitOf func() map[string][]string) *Tenure {
	stale := &Tenure{Holder: Claimant{Process: h.Process}, Departed: t.Departed}
	for id, text := range sensorsOf(v.Site, t.Station) { // The rest of its unit may have been spelled anew.
		if len(unitOf()[id]) > 0 {
			d, _ := deviceAt(text)
			stale.Departed = append(slices.Clip(stale.Departed), Departure{Device: d, Sensors: []string{id}})
		}
	}
	for _, d := range h.Devices {
		if !has(v.devicesOf(t.Station), d) {
			v.left[d] = append(v.left[d], stale)
		}
	}
	v.followDeparted(stale, h.Devices, unitOf)
	return stale
}

// heirsWithout leaves some heirs no devices, and reports whether any had.
func (t *Tenure) heirsWithout(hasLetGo func(Heir) bool) (heirs []Heir, ended bool) {
	heirs = slices.Clone(t.Heirs)
	for i, h := range heirs {
		if len(h.Devices) > 0 && hasLetGo(h) {
			heirs[i].Devices, ended = nil, true
		}
	}
	return heirs, ended
}

// endHeirs is for those that are linked, and claim nothing at their station that it no longer gives them, nor read what the ledger lacks.
func (k *Keeper) endHeirs(v *View, w *Work) {
	hasLetGo := func(h Heir) (heard bool) {
		for _, l := range k.links {
			c := l.claims[h.Station]
			if l.Process != h.Process && (h.Process != h.Station || c == nil && (v.Trial || !l.speaksFor(h.Station))) {
				continue
			}
			if l.Process != h.Process && h.From == h.Station && l.Process == v.Owner(h.Station) {
				continue // It has been assigned the station in the heir's place.
			}
			isUnaccounted := func(d Device) bool {
				own := v.Ledger.of(h.Station)
				return !l.isRightful(h.Station, v) || !has(v.devicesOf(h.Station), d) || has(c.Granted, d) && !own.reads(d)
			}
			if heard = true; c != nil && slices.ContainsFunc(c.Devices, isUnaccounted) {
				return false
			}
		}
		return heard
	}
	for _, t := range v.Ledger {
		if heirs, ended := t.heirsWithout(hasLetGo); ended {
			t.Heirs = heirs
			w.put(t)
		}
	}
}
