package inventory

import (
	"fmt"
	"slices"
)

// GroupsIn gives the groups' numbers as they must be in the next site. Where a label becomes a number or stops being one,
// its values are spelled anew, such as 11 for 11.0, and each group keeps its numbers.
func (s *Site) GroupsIn(next *Site) (Groups, error) {
	var removed, added []GroupNumber
	spellings := map[string]func(string) (string, error){}
	for _, n := range s.groups {
		respell, known := spellings[n.Label]
		if !known {
			respell = s.spellingIn(next, n.Label)
			spellings[n.Label] = respell
		}
		if respell == nil {
			continue
		}
		value, err := respell(n.Value)
		if err != nil {
			return nil, err
		}
		if value != n.Value {
			removed, added = append(removed, GroupNumber{n.Group, n.Name, ""}), append(added, GroupNumber{Group{n.Label, value}, n.Name, n.Cell})
		}
	}
	staying := s.groups.With(removed)
	all := staying.With(added)
	for _, n := range slices.Concat(added, staying) {
		if other := all.Cell(n.Group, n.Name); other != n.Cell {
			return nil, fmt.Errorf("two groups would become %v, and one has the %s %s and the other %s", n.Group, n.Name, n.Cell, other)
		}
	}
	return all, nil
}

// Respelled gives one value of a label that the next site spells anew, if the label becomes a number or stops being one.
func (s *Site) Respelled(next *Site, label string) (was string, found bool) {
	respell, column := s.spellingIn(next, label), s.groupColumn(label)
	if respell == nil || column == nil {
		return "", false
	}
	found = column.Any(func(value string) bool {
		is, err := respell(value)
		was = value
		return value != "" && (err != nil || is != value)
	})
	return was, found
}

// groupColumn takes a label before a number of the same name, as a query does.
func (s *Site) groupColumn(label string) *SiteColumn {
	if column := s.Column(label); column != nil {
		return column
	}
	return s.Column(NumberMark + label)
}

// spellingIn is nil if the label stays of its kind.
func (s *Site) spellingIn(next *Site, label string) func(value string) (string, error) {
	was, is := s.groupColumn(label), next.groupColumn(label)
	if is == nil || was != nil && was.name == is.name {
		return nil
	}
	// becomes has the new values of each old value's sensors, up to two.
	becomes := map[string][]string{}
	for partition := 0; was != nil && partition < len(s.slices); partition++ {
		for i := range int32(s.slices[partition].Len()) {
			if p, j, stays := next.Find(s.slices[partition].ID(i)); stays {
				old, value := was.columns[partition].Of(i), is.columns[p].Of(j)
				if value != "" && len(becomes[old]) < 2 && !slices.Contains(becomes[old], value) {
					becomes[old] = append(becomes[old], value)
				}
			}
		}
	}
	return func(value string) (string, error) {
		cell, err := NumberCell(label, NumberIn(value))
		switch {
		case err == nil && IsNumberColumn(is.name):
			return cell, nil
		case is.Has(value) || len(becomes[value]) == 0:
			return value, nil
		case len(becomes[value]) == 1:
			return becomes[value][0], nil
		}
		return "", fmt.Errorf("the group %v has numbers, and would become both %s and %s", Group{label, value}, becomes[value][0], becomes[value][1])
	}
}
