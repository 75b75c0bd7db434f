package inventory

import (
	"cmp"
	"maps"
	"slices"
)

// WaitingFacts is the label that holds the cells of assume while a site is at level 1. A server of that level cannot read
// the field, but stores, copies and exports a label faithfully. No label reaches a station, so every server gives
// the field the same sensors, and the sources keep their guards until the raise puts the facts in force.
// Only a feed's in_order counts sooner: see wire.Order.Stated.
const WaitingFacts = "bracket_assume"

// UsualFields is those that every stored inventory and every export has.
func UsualFields() []*Field {
	return slices.DeleteFunc(slices.Clone(Fields), func(f *Field) bool { return f.Name == FieldAssume })
}

// FieldsInUse has assume only if some fact is in force, so that a server of level 1 never meets it.
func (s *Site) FieldsInUse() []*Field { return fieldsInUse(s.slices...) }

func fieldsInUse(all ...*Inventory) []*Field {
	if slices.ContainsFunc(all, (*Inventory).HasFacts) {
		return Fields
	}
	return UsualFields()
}

// HasFacts reports whether any is in force.
func (v *Inventory) HasFacts() bool { return len(v.assumed.ends) > 0 }

// HasLabelAssume reports whether some sensor has a label of that name, which may be older than the field.
func (s *Site) HasLabelAssume() bool {
	c := s.Column(FieldAssume)
	return c != nil && c.Any(func(value string) bool { return value != "" })
}

// Stated is the cell of assume, whether its facts wait or are in force.
func (r Row) Stated() string { return cmp.Or(r.Assume, r.In.labelOrBlank(WaitingFacts).Of(r.Index)) }

// WithFactsWaiting is v as level 1 stores it. It fails if there is no room for one more label.
func (v *Inventory) WithFactsWaiting() (*Inventory, error) {
	if !v.HasFacts() {
		return v, nil
	}
	next := v.withMarks(nil)
	next.labels, next.assumed, next.unmarked = slices.Clone(v.labels), texts{}, new(summary)
	at, _ := v.findLabel(WaitingFacts)
	next.labels = slices.Insert(next.labels, at, columnOf(WaitingFacts, v.Len(), v.assumed.at))
	return next, CheckLabelNames(next.LabelNames())
}

// WithFactsInForce is s as level 2 stores it, or s itself if nothing waits. It has the same digest.
// It is for reading and for the log: it counts as MarkedFrom s, although stations would be given other sensors.
func (s *Site) WithFactsInForce() *Site {
	all := slices.Clone(s.slices)
	for partition, v := range all {
		if at, waiting := v.findLabel(WaitingFacts); waiting {
			next := v.withMarks(nil)
			next.labels, next.unmarked = slices.Delete(slices.Clone(v.labels), at, at+1), new(summary)
			next.assumed, all[partition] = textsOf(v.Len(), v.labels[at].Of), next
		}
	}
	if slices.Equal(all, s.slices) {
		return s
	}
	return newSite(all, s.rosters).WithGroups(s.groups)
}

// WithFactsWaiting is p as level 1 stores it, or p itself if it has no column of assume.
func (p *Patch) WithFactsWaiting() *Patch {
	at := slices.Index(p.Fields, FieldNamed(FieldAssume))
	if at < 0 {
		return p
	}
	next := *p
	next.Fields, next.Labels = slices.Delete(slices.Clone(p.Fields), at, at+1), map[string][]string{WaitingFacts: make([]string, len(p.Sensors))}
	maps.Copy(next.Labels, p.Labels)
	for row := range p.Sensors {
		next.Labels[WaitingFacts][row] = p.Sensors[row].Assume
	}
	return &next
}
