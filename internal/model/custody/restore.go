package custody

import (
	"cmp"
	"slices"

	"halden.example/bracket/internal/model/inventory"
)

// Doubting marks as restored the stations of a restored site that nobody had read, since their processes may have started after the backup.
// That holds up nothing, until a change takes the station or its devices from that process.
func (l Ledger) Doubting(site *inventory.Site) Ledger {
	next := slices.Clone(l)
	for _, slice := range site.Slices() {
		for _, station := range slice.Stations {
			i, found := l.find(station.Name)
			switch {
			case found && len(l[i].Devices) > 0 || len(devicesIn(sourcesOf(site, station.Name))) == 0:
			case found:
				next[i].Restored = true
			default:
				next = append(next, Tenure{Station: station.Name, Restored: true})
			}
		}
	}
	next.sort()
	return next
}

func (t *Tenure) isDoubted() bool { return t.Restored && len(t.Devices) == 0 }

// Restored takes in the ledger of another cluster's backup. This one may itself be from an earlier restore, such as a rehearsal,
// and either may be the newer. So only a holder that this cluster has heard outweighs the backup's.
func (l Ledger) Restored(saved Ledger) Ledger {
	next := slices.Clone(l)
	for _, t := range saved {
		if i, found := l.find(t.Station); found {
			next[i] = l[i].restored(t)
		} else {
			next = append(next, t)
		}
	}
	for i := range next { // Or the restore's own edit would wait for a station that only the earlier backup listed.
		next[i].Restored = next[i].Restored && !next[i].isDoubted()
	}
	next.sort()
	return next
}

func (t Tenure) restored(saved Tenure) Tenure {
	next, other := t, saved
	if isHeard := len(t.Devices) > 0 && !t.Restored && !t.isPresumed(); !isHeard && len(saved.Devices) > 0 && saved.Holder != t.Holder {
		// A station that has gone both ways does not show which backup is the newer.
		hasLetGo := slices.Contains(saved.Forerunners, t.Holder.Process) && !slices.Contains(t.Forerunners, saved.Holder.Process)
		if next, other = saved, t; t.Reading && t.Holder.Process != saved.Holder.Process && !hasLetGo {
			other.Heirs = append(slices.Clip(t.Heirs), Heir{From: t.Station, Station: t.Station, Process: t.Holder.Process, Devices: t.Devices})
		}
	} else if t.Reading && !isHeard {
		next.Devices = sorted(slices.Concat(t.Devices, saved.Devices))
	} else if isHeard {
		other.Heirs = nil
	}
	next.Version, next.Forerunners = t.Version+1, next.forerunnersOf(next.Holder.Process, other.forerunnersOf("")...)
	next.Heirs, next.Units = union(next.Heirs, other.Heirs, Heir.isSame), union(next.Units, other.Units, slices.Equal)
	next.Departed = slices.Clone(next.Departed)
	for _, gone := range other.Departed {
		if i, found := slices.BinarySearchFunc(next.Departed, gone.Device, func(own Departure, d Device) int { return cmp.Compare(own.Device, d) }); found {
			own := next.Departed[i]
			next.Departed[i] = Departure{own.Device, sorted(slices.Concat(own.Sensors, gone.Sensors)), own.WasRead || gone.WasRead, sorted(slices.Concat(own.Retired, gone.Retired))}
		} else {
			next.Departed = slices.Insert(next.Departed, i, gone)
		}
	}
	return next
}

func union[T any](some, more []T, same func(a, b T) bool) []T {
	for _, added := range more {
		if !slices.ContainsFunc(some, func(own T) bool { return same(own, added) }) {
			some = append(slices.Clip(some), added)
		}
	}
	return some
}
