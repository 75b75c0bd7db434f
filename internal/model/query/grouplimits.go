package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// groupLimit is the number that a set's decision is compared with, and one of the set's sensors.
type groupLimit struct {
	value  float64
	sensor string
}

// In is the question as it is asked of one set. That differs only in its Decision, and only where each group has its own limit.
func (q *Question) In(set int) *Question {
	if q.bySet == nil {
		return q
	}
	return q.bySet[set]
}

// HasNamedLimit reports whether a query is a decision whose limit may be a group's number.
func HasNamedLimit(text string) bool {
	st, _ := parse(text)
	return st != nil && st.hasNamedLimit()
}

func (st *statement) hasNamedLimit() bool { return st.decision != nil && st.decision.number != "" }

// limitGroups gives each set the decision with its own limit. It comes last, since it copies the question.
func (q *Question) limitGroups(st *statement) {
	if q.groupLimits == nil {
		return
	}
	q.bySet = make([]*Question, len(q.Sets))
	byValue := map[float64]*Question{}
	for set, limit := range q.groupLimits {
		if byValue[limit.value] == nil {
			own := *q
			own.Decision, byValue[limit.value] = new(st.decision.scaled(limit.value, 1, 1)), &own
		}
		q.bySet[set] = byValue[limit.value]
	}
	q.Decision = q.bySet[0].Decision
}

// decisionBySensor gives each sensor the decision of its set.
func (c *Catalog) decisionBySensor(q *Question, d *written, m *meter) (*perSensor[*Comparison], error) {
	codes := c.inventory.Quantities().Codes() // All the members have one.
	if slices.ContainsFunc(q.groupLimits, func(l groupLimit) bool { return l.value != q.groupLimits[0].value }) {
		codes = c.inventory.Column(inventory.FieldID).Codes()
	}
	all, byValue := newPerSensor[*Comparison](codes, q.Sets), map[float64]*Comparison{}
	for i, set := range q.Sets {
		limit := 1.0
		if q.groupLimits != nil {
			limit = q.groupLimits[i].value
		}
		decision := byValue[limit]
		if decision == nil {
			decision = new(d.scaled(limit, 1, 1))
			byValue[limit] = decision
		}
		for _, sensor := range set.Members {
			*all.of(sensor) = decision
		}
		if err := m.spend(lookUpSteps + len(set.Members)); err != nil {
			return nil, err
		}
	}
	return &all, nil
}

// findGroupLimits takes a group's own number first, and otherwise the one that all its sensors have.
func (c *Catalog) findGroupLimits(q *Question, st *statement, m *meter) error {
	if !st.hasNamedLimit() {
		return nil
	}
	name := st.decision.number
	q.groupLimits = make([]groupLimit, len(q.Sets))
	for _, part := range q.Parts {
		for own, set := range part.Groups {
			if err := q.agree(int(set), name, part.Question.groupLimits[own]); err != nil {
				return err
			}
		}
	}
	if q.Parts != nil {
		return nil
	}
	owner, err := c.ownerOf(name, st.fixedLabels())
	if err != nil {
		return err
	}
	var lacking []*Set
	for set, s := range q.Sets {
		if cell := c.site.Groups().Cell(c.groupOf(s, owner), name); cell != "" {
			q.groupLimits[set] = groupLimit{inventory.NumberIn(cell), c.inventory.ID(s.Members[0])}
		} else {
			lacking = append(lacking, s)
		}
	}
	if err := m.spend(lookUpSteps * (len(q.Sets) - len(lacking))); err != nil || lacking == nil {
		return err
	}
	n, err := c.number(name, lacking, false, m)
	if bad, ok := errors.AsType[*api.Error](err); ok && bad.Code == CodeMissingNumber && owner != nil {
		return cmp.Or(c.blameGroup(name, lacking, owner), err)
	}
	for set := 0; set < len(q.Sets) && err == nil; set++ {
		if q.groupLimits[set].sensor != "" {
			continue
		}
		err = m.spend(len(q.Sets[set].Members) / lightVisits)
		for i, sensor := range q.Sets[set].Members {
			if v := n.of(sensor); err == nil && (i == 0 || v != q.groupLimits[set].value) {
				err = q.agree(set, name, groupLimit{v, c.inventory.ID(sensor)})
			}
		}
	}
	return err
}

const lookUpSteps = 32

// groupOf is the zero group if there is no owner.
func (c *Catalog) groupOf(s *Set, owner *inventory.SiteColumn) inventory.Group {
	if owner == nil {
		return inventory.Group{}
	}
	return inventory.Group{Label: owner.GroupLabel(), Value: owner.Slices()[c.partition].Of(s.Members[0])}
}

// blameGroup names one that lacks a number which its sensors lack too, where others of its label have it.
func (c *Catalog) blameGroup(name string, lacking []*Set, owner *inventory.SiteColumn) error {
	for _, s := range lacking {
		if _, err := c.number(name, []*Set{s}, false, &meter{pause: neverPause}); err == nil {
			continue
		}
		group := c.groupOf(s, owner)
		if group.Value == "" {
			return mistake(CodeMissingNumber, `sensor %q has no %s, and so no %.80s; give it one, or leave such sensors out with {%[2]s!=""}`, c.inventory.ID(s.Members[0]), group.Label, name)
		}
		return mistake(CodeMissingNumber, "%s %.80q has no %.80s; an administrator can give it one with `bracket group set`", group.Label, group.Value, name)
	}
	return nil
}

// fixedLabels names the group that each set is: by the by clause, or else by the = matchers that every operand has.
func (st *statement) fixedLabels() (labels []string) {
	if st.by != nil {
		return st.by
	}
	for _, m := range st.operands[0].matchers {
		lacks := func(o operand) bool {
			return !slices.ContainsFunc(o.matchers, func(other matcher) bool {
				return other.symbol == "=" && other.value == m.value && inventory.ColumnName(other.label) == inventory.ColumnName(m.label)
			})
		}
		if !slices.ContainsFunc(st.operands, lacks) {
			labels = append(labels, m.label)
		}
	}
	return labels
}

// ownerOf finds the label whose groups have a number, if one does.
func (c *Catalog) ownerOf(name string, labels []string) (owner *inventory.SiteColumn, _ error) {
	for _, label := range labels {
		column, _ := findLabel(c.site, label) // The selector has been bound.
		if column == owner || len(c.site.Groups().Of(column.GroupLabel(), name)) == 0 {
			continue
		}
		if owner != nil {
			return nil, mistake(CodeMixedNumbers, "both %s and %s have a %.80s, so the limit could be either; name only one of them, or give one's number another name",
				owner.GroupLabel(), column.GroupLabel(), name)
		}
		owner = column
	}
	return owner, nil
}

// adviseOnGroups continues a message about a number that no sensor has. It is empty unless some groups have it.
func (c *Catalog) adviseOnGroups(name string) string {
	all := c.site.Groups()
	if i := slices.IndexFunc(all, func(n inventory.GroupNumber) bool { return n.Name == name }); i >= 0 {
		return fmt.Sprintf("; that is a group's number, which can only be its limit, as in sum(load) by (%s) > %s", all[i].Label, name)
	}
	return ""
}

func (q *Question) agree(set int, name string, next groupLimit) error {
	switch first := q.groupLimits[set]; {
	case first.sensor == "":
		q.groupLimits[set] = next
	case first.value != next.value && q.Grouped:
		return mistake(CodeMixedNumbers, "group %.80q has no single %.80s to be compared with: sensor %q has %v, and sensor %q has %v; correct one, or give the group its own with `bracket group set`",
			q.Sets[set].Value, name, first.sensor, first.value, next.sensor, next.value)
	case first.value != next.value:
		return mistake(CodeMixedNumbers, "these sensors have no single %.80s to be compared with: sensor %q has %v, and sensor %q has %v; narrow the selector, or add by (label)",
			name, first.sensor, first.value, next.sensor, next.value)
	}
	return nil
}
