package custody

import (
	"cmp"
	"maps"
	"slices"
)

// Once every disk is lost, only the field knows of the moves since the backup. An heir may be cut off and still polling, so the
// process that gets its devices back names it.

func (h Heir) isLike(other Heir) bool {
	return h.From == other.From && h.Station == other.Station && h.Process == other.Process && slices.Equal(h.Devices, other.Devices)
}

func (t *Tenure) forerunnersOf(process string) []string {
	all := slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(t.Forerunners), t.Holder.Process))))
	return slices.DeleteFunc(all, func(name string) bool { return name == "" || name == process })
}

// noteHeir takes the station that has, or waits for, devices which a process has lost.
func (v *View) noteHeir(loser string, t *Tenure, station string, lost []Device) {
	process := v.Owner(station)
	if station != t.Station {
		process = cmp.Or(process, v.Ledger.of(station).Holder.Process, station)
	}
	heir, all := Heir{t.Station, station, process, lost}, v.heirs[loser]
	if process != "" && process != loser && (len(all) == 0 || !all[len(all)-1].isLike(heir)) {
		v.heirs[loser] = append(all, heir)
	}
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
		if i := slices.IndexFunc(all, func(known Heir) bool { return known.Station == heir.Station && known.Process == heir.Process }); i < 0 {
			all = append(all, heir)
		} else {
			all[i].Devices = slices.Compact(slices.Sorted(slices.Values(slices.Concat(all[i].Devices, heir.Devices))))
		}
		h.setHeirs(heir.From, all)
	}
}

func (h *Holder) forgetHeirs(station string, regained Device) {
	var all []Heir
	for _, heir := range h.heirs.from[station] {
		if heir.Devices = those(heir.Devices, func(d Device) bool { return d != regained }); len(heir.Devices) > 0 {
			all = append(all, heir)
		}
	}
	h.setHeirs(station, all)
}

// setHeirs renews the station's claim, since a restored site is sent that first.
func (h *Holder) setHeirs(station string, all []Heir) {
	if slices.EqualFunc(all, h.heirs.from[station], Heir.isLike) {
		return
	}
	h.heirs.from[station], h.heirs.changed = all, true
	if s := h.stations[station]; s != nil {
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

// heirOf names a process that may still read a device, or is empty.
func (t *Tenure) heirOf(d Device) string {
	for _, h := range t.Heirs {
		if has(h.Devices, d) {
			return h.Process
		}
	}
	return ""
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

// endHeirs is for those that are linked, and claim nothing at their station that it no longer gives them.
func (k *Keeper) endHeirs(v *View, w *Work) {
	hasLetGo := func(h Heir) (heard bool) {
		for _, l := range k.links {
			c := l.claims[h.Station]
			if l.Process != h.Process && (h.Process != h.Station || c == nil && (v.Trial || !l.speaksFor(h.Station))) {
				continue
			}
			if heard = true; c != nil && slices.ContainsFunc(c.Devices, func(d Device) bool { return !l.isRightful(h.Station, v) || !has(v.devicesOf(h.Station), d) }) {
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
