package inventory

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// MaxPartitions does not count partition 0. A site that has so many is split no further.
const MaxPartitions = 256

// Split cuts each slice that has twice size sensors, or more, into pieces of neighbouring stations that have about size, or a few more.
// One piece stays in its partition, unless that is 0. Split returns s itself if there is nothing to cut, or size is zero.
func (s *Site) Split(size int) *Site {
	moves, next := map[string]uint64{}, len(s.slices)
	for partition, v := range s.slices {
		if !v.Outgrows(size) {
			continue
		}
		staying := min(partition, 1)
		pieces := v.pieces(min(v.Len()/size, MaxPartitions+1-next+staying))
		for i := staying; len(pieces) > 1 && i < len(pieces); i, next = i+1, next+1 {
			for _, r := range pieces[i] {
				moves[r.Name] = uint64(next)
			}
		}
	}
	if len(moves) == 0 {
		return s
	}
	split, err := s.Moved(moves)
	if err != nil {
		panic("inventory: the pieces of a valid slice are not valid: " + err.Error())
	}
	return split.Split(size) // Large stations can leave a piece that is still too large.
}

// LargestWhole is how many sensors one core can plan for, which costs the field less than dividing them.
const LargestWhole = 300_000

// UsualPartitionSize applies unless an operator has chosen one. It is zero for a site that should stay whole.
func (s *Site) UsualPartitionSize() int {
	// Partitions have usualSize, or more if there would be over usualMost. Every wide round passes messages to each.
	const usualSize, usualMost = 100_000, 50
	if !s.IsSplit() && s.Size() <= LargestWhole {
		return 0
	}
	return max(usualSize, s.Size()/usualMost)
}

// Outgrows reports whether v is too large for one partition of that size.
func (v *Inventory) Outgrows(size int) bool { return size > 0 && v.Len()/2 >= size }

// Moved returns the site in which some stations are in other partitions, which need not exist yet.
func (s *Site) Moved(moves map[string]uint64) (*Site, error) {
	return s.regrouped(s.slices, func(station string, present int) int {
		if to, moved := moves[station]; moved {
			return int(min(to, MaxPartitions+1))
		}
		return present
	})
}

// pieces makes fewer than count if the stations are too few or too large.
func (v *Inventory) pieces(count int) (pieces [][]run) {
	rest, left := runsOf(v), v.Len()
	slices.SortFunc(rest, func(a, b run) int { return compareNames(a.Name, b.Name) })
	for ; count > 1 && len(rest) > 1; count-- {
		stations, sensors := bestCut(rest, left/count)
		pieces, rest, left = append(pieces, rest[:stations]), rest[stations:], left-sensors
	}
	return append(pieces, rest)
}

// bestCut takes about so many sensors from the front, and leaves something on each side. Among the cuts that are near enough,
// it prefers one at which many labels change, such as the edge of a substation, so that few questions span it.
func bestCut(runs []run, wanted int) (stations, sensors int) {
	leeway := wanted / 10
	bestEdge, bestMiss, taken := 0, 0, 0
	for i := 1; i < len(runs) && (taken <= wanted+leeway || stations == 0); i++ {
		taken += runs[i-1].size()
		edge, miss := -1, max(taken-wanted, wanted-taken)
		if miss <= leeway {
			edge = labelsChanged(runs[i-1], runs[i])
		}
		if stations == 0 || edge > bestEdge || edge == bestEdge && miss < bestMiss {
			stations, sensors, bestEdge, bestMiss = i, taken, edge, miss
		}
	}
	return stations, sensors
}

// labelsChanged counts the labels of which two stations of one inventory have no value in common.
func labelsChanged(a, b run) (count int) {
	for _, c := range a.in.labels {
		values := slices.Compact(slices.Sorted(slices.Values(c.codes[a.First:a.End])))
		if !slices.ContainsFunc(c.codes[b.First:b.End], func(code int32) bool {
			_, common := slices.BinarySearch(values, code)
			return common && c.Value(code) != ""
		}) {
			count++
		}
	}
	return count
}

// compareNames puts rtu-9 before rtu-10. Stations that are neighbours in this order are taken to be so in the field.
func compareNames(a, b string) int {
	const digits = "0123456789"
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	same = len(strings.TrimRight(a[:same], digits))
	a, b = a[same:], b[same:]
	inA, inB := len(a)-len(strings.TrimLeft(a, digits)), len(b)-len(strings.TrimLeft(b, digits))
	if inA == 0 || inB == 0 {
		return strings.Compare(a, b)
	}
	return cmp.Or(cmp.Compare(inA, inB), strings.Compare(a, b))
}

// homes has the partition of each of a site's stations, in the order of compareNames.
type homes []home

type home struct {
	station   string
	partition int
}

func (s *Site) homes() (all homes) {
	for partition, v := range s.slices {
		for _, station := range v.Stations {
			all = append(all, home{station.Name, partition})
		}
	}
	slices.SortFunc(all, func(a, b home) int { return compareNames(a.station, b.station) })
	return all
}

// of gives a new station of a split site the partition of the one before it.
func (h homes) of(station string) int {
	if len(h) == 0 {
		return 1
	}
	after := sort.Search(len(h), func(i int) bool { return compareNames(h[i].station, station) > 0 })
	return h[max(0, after-1)].partition
}
