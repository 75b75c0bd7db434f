package inventory

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// These bound what a site's groups add to each snapshot and backup.
const (
	MaxGroupNumbers = 100_000
	maxGroupBytes   = 8 << 20
)

// Group is the sensors that have one value of a label, such as feeder=17. It may have none at present.
type Group struct {
	Label string `json:"label"`
	Value string `json:"value"`
}

func (g Group) String() string { return g.Label + "=" + g.Value }

// GroupNumber belongs to a group, and not to its members. Its Cell is as NumberCell spells it. In a change, an empty one removes it.
type GroupNumber struct {
	Group
	Name string `json:"name"`
	Cell string `json:"number"`
}

// compare keeps together the groups of one label that have one name.
func (n GroupNumber) compare(other GroupNumber) int {
	return cmp.Or(strings.Compare(n.Label, other.Label), strings.Compare(n.Name, other.Name), strings.Compare(n.Value, other.Value))
}

// Digest is zero for an empty cell.
func (n GroupNumber) Digest() Digest {
	if n.Cell == "" {
		return 0
	}
	sum := sha256.Sum256([]byte(n.Value + "\n" + n.Name + "\n" + n.Cell))
	return Digest(binary.BigEndian.Uint64(sum[:]))
}

// Groups is all the numbers of a site's groups, in order. It is never changed in place.
type Groups []GroupNumber

// Of gives the groups of a label that have a number of that name.
func (all Groups) Of(label, name string) Groups {
	first, _ := slices.BinarySearchFunc(all, GroupNumber{Group: Group{Label: label}, Name: name}, GroupNumber.compare)
	end, _ := slices.BinarySearchFunc(all, GroupNumber{Group: Group{Label: label}, Name: name + "\x00"}, GroupNumber.compare)
	return all[first:end]
}

// Cell is empty if the group has no such number.
func (all Groups) Cell(g Group, name string) string {
	if i, found := slices.BinarySearchFunc(all, GroupNumber{Group: g, Name: name}, GroupNumber.compare); found {
		return all[i].Cell
	}
	return ""
}

// Digest stands for the numbers of one label. It is the sum of theirs, so that it can follow each change.
func (all Groups) Digest(label string) (sum Digest) {
	for _, n := range all {
		if n.Label == label {
			sum += n.Digest()
		}
	}
	return sum
}

// Names lists those of the numbers, once each and sorted.
func (all Groups) Names() (names []string) {
	for i, n := range all {
		if i == 0 || n.Name != all[i-1].Name {
			names = append(names, n.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// With takes changes in any order. The last for each number counts.
func (all Groups) With(changes []GroupNumber) Groups {
	changes = slices.Clone(changes)
	slices.Reverse(changes)
	slices.SortStableFunc(changes, GroupNumber.compare)
	next := make(Groups, 0, len(all)+len(changes))
	for _, change := range slices.CompactFunc(changes, func(a, b GroupNumber) bool { return a.compare(b) == 0 }) {
		i, found := slices.BinarySearchFunc(all, change, GroupNumber.compare)
		if next, all = append(next, all[:i]...), all[i:]; found {
			all = all[1:]
		}
		if change.Cell != "" {
			next = append(next, change)
		}
	}
	return append(next, all...)
}

// ChangesTo gives what With needs to reach next.
func (all Groups) ChangesTo(next Groups) (changes []GroupNumber) {
	for _, n := range next {
		if all.Cell(n.Group, n.Name) != n.Cell {
			changes = append(changes, n)
		}
	}
	for _, n := range all {
		if next.Cell(n.Group, n.Name) == "" {
			changes = append(changes, GroupNumber{n.Group, n.Name, ""})
		}
	}
	return changes
}

// Check refuses numbers that a site may not hold.
func (all Groups) Check() error {
	if len(all.Names()) > MaxLabels {
		return fmt.Errorf("the groups' numbers may have only %d different names", MaxLabels)
	}
	size := 0
	for _, n := range all {
		if err := cmp.Or(checkName("a label's name", n.Label), checkName(n.Label, n.Value), checkName("a number's name", n.Name)); err != nil {
			return err
		}
		if _, err := NumberCell(n.Name, NumberIn(n.Cell)); err != nil {
			return fmt.Errorf("%v: %w", n.Group, err)
		}
		size += len(n.Label) + len(n.Value) + len(n.Name) + len(n.Cell)
	}
	if len(all) > MaxGroupNumbers || size > maxGroupBytes {
		return fmt.Errorf("the groups would have %d numbers in %d KiB of text, and may have %d in %d; give the sensors their own numbers instead",
			len(all), size>>10, MaxGroupNumbers, maxGroupBytes>>10)
	}
	return nil
}

// Groups stay through every edit of the sensors. No file of sensors has them, and no digest covers them.
func (s *Site) Groups() Groups { return s.groups }

// WithGroups returns a site that shares all of s's sensors.
func (s *Site) WithGroups(groups Groups) *Site {
	return &Site{slices: s.slices, rosters: s.rosters, groups: groups, ids: s.ids, stations: s.stations, quantities: s.quantities, labels: s.labels}
}

// GroupLabel is what a Group calls the column. So it keeps its numbers if a label is turned into a number.
func (c *SiteColumn) GroupLabel() string { return strings.TrimPrefix(c.name, NumberMark) }
