package breach

import (
	"slices"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

// Replies may have shown a sensor anywhere within its limits. So an edit that cuts into those logs them as a stretch, which lasts until its next value.
// That needs no memory of any reading, so it holds through restarts, rebuilds, moves and lost partitions.

// unprovenFrame and those after it, in no incarnation, mark a stretch that stands for no reading.
const unprovenFrame = 1 << 62

// IsUnproven reports whether a stretch is only the limits that an edit has narrowed.
func (s *Stretch) IsUnproven() bool {
	return s != nil && s.At.Incarnation == 0 && s.At.Frame >= unprovenFrame
}

// UnprovenAmong has the indexes of such stretches, for a backup, which leaves out their places.
func UnprovenAmong(all []Breach) (indexes []int) {
	for i, b := range all {
		if b.Stretch.IsUnproven() {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// MarkUnproven undoes that loss, in breaches that have just been read.
func MarkUnproven(all []Breach, indexes []int) {
	for _, i := range indexes {
		if 0 <= i && i < len(all) && all[i].Stretch != nil {
			all[i].Stretch.At.Frame = unprovenFrame
		}
	}
}

// Narrowed has the former limits of the sensors that a version narrows.
func (l *Ledger) Narrowed(present, next *inventory.Site, version uint64) (all []Breach) {
	for _, slice := range next.ChangedSince(present) {
		for i := range int32(slice.Len()) {
			partition, index, found := present.Find(slice.ID(i))
			if !found {
				continue
			}
			was, limits := present.Slices()[partition].Numbers(index).Limits, slice.Numbers(i).Limits
			if limits.Hull(was) == limits {
				continue
			}
			row, old := slice.At(i), present.Slices()[partition].At(index)
			if source.SameValue(old.Source, row.Source) {
				all = append(all, Breach{Key: KeyOf(&row), Stretch: &Stretch{was.Lo, was.Hi, placeOfEdit(row.Station, version, l.Find(KeyOf(&old)).Stretch)}})
			}
		}
	}
	return all
}

// Untouched leaves out the sensors whose stretches have begun or ended under a later version than this one.
func (l *Ledger) Untouched(some []Breach, since uint64) []Breach {
	return slices.DeleteFunc(some, func(b Breach) bool {
		logged := l.Find(b.Key).Stretch
		return logged != nil && logged.At.Inventory > since || l.closed(b.Key).InsideAt.Inventory > since
	})
}

// placeOfEdit comes after any stretch that is logged, so that every release joins the two alike. A reading's stretch stays one.
func placeOfEdit(station string, version uint64, logged *Stretch) Place {
	at := Place{Station: station, Frame: version}
	if logged == nil || logged.IsUnproven() {
		at.Frame += unprovenFrame
	} else if logged.At.Station == station {
		at = logged.At
		at.Frame++
	}
	at.Inventory = version
	return at
}
