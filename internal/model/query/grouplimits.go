package query

// groupLimit is the number that a set's decision is compared with, and one sensor that has it.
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

// limitGroups gives each set the decision with its own limit. It comes last, since it copies the question.
func (c *Catalog) limitGroups(q *Question, d *written, m *meter) error {
	if d == nil || d.number == "" {
		return nil
	}
	q.groupLimits, q.bySet = make([]groupLimit, len(q.Sets)), make([]*Question, len(q.Sets))
	if err := c.findGroupLimits(q, d.number, m); err != nil {
		return err
	}
	byValue := map[float64]*Question{}
	for set, limit := range q.groupLimits {
		if byValue[limit.value] == nil {
			own := *q
			own.Decision, byValue[limit.value] = new(d.scaled(limit.value, 1, 1)), &own
		}
		q.bySet[set] = byValue[limit.value]
	}
	q.Decision = q.bySet[0].Decision
	return nil
}

func (c *Catalog) findGroupLimits(q *Question, name string, m *meter) error {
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
	n, err := c.number(name, q.Sets, false, m)
	for set := 0; set < len(q.Sets) && err == nil; set++ {
		err = m.spend(len(q.Sets[set].Members) / lightVisits)
		for i, sensor := range q.Sets[set].Members {
			if v := n.of(sensor); err == nil && (i == 0 || v != q.groupLimits[set].value) {
				err = q.agree(set, name, groupLimit{v, c.inventory.ID(sensor)})
			}
		}
	}
	return err
}

func (q *Question) agree(set int, name string, next groupLimit) error {
	switch first := q.groupLimits[set]; {
	case first.sensor == "":
		q.groupLimits[set] = next
	case first.value != next.value && q.Grouped:
		return mistake(CodeMixedNumbers, "group %.80q has no single %.80s to be compared with: sensor %q has %v, and sensor %q has %v",
			q.Sets[set].Value, name, first.sensor, first.value, next.sensor, next.value)
	case first.value != next.value:
		return mistake(CodeMixedNumbers, "these sensors have no single %.80s to be compared with: sensor %q has %v, and sensor %q has %v; narrow the selector, or add by (label)",
			name, first.sensor, first.value, next.sensor, next.value)
	}
	return nil
}
