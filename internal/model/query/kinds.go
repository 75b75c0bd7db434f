package query

// A fleet has few ratings and few physical limits. So a count with a new factor is worked out for one sensor of each kind, and not for all.

// kinds stands in for the sets of a selection, with one member for all that have the same limits and the same numbers.
type kinds struct {
	sets []*Set
	// times is how many sensors each of those members stands for. It is nil if each stands only for itself.
	times map[int32]int
}

func (k *kinds) timesOf(sensor int32) float64 { return float64(max(1, k.times[sensor])) }

// kindsOf remembers its result under a name for the numbers. Sensors that differ in those must differ in their codes.
func (c *Catalog) kindsOf(sel *selection, name string, codes []int32, m *meter) (*kinds, error) {
	if known, found := sel.kinds.Load(name); found {
		return known.(*kinds), nil
	}
	k, f := &kinds{times: map[int32]int{}}, c.sensorColumns
	for _, set := range sel.sets {
		if err := m.spend(len(set.Members)); err != nil {
			return nil, err
		}
		few, firstOf := new(Set), map[[3]int32]int32{}
		for i := 0; i < len(set.Members) && len(k.times) <= fewValues; i++ {
			sensor := set.Members[i]
			kind := [...]int32{codes[sensor], f.lows.ranks[sensor], f.highs.ranks[sensor]}
			first, seen := firstOf[kind]
			if !seen {
				first, firstOf[kind], few.Members = sensor, sensor, append(few.Members, sensor)
			}
			k.times[first]++
		}
		if k.sets = append(k.sets, few); len(k.times) > fewValues {
			k = &kinds{sets: sel.sets}
			break
		}
	}
	sel.kinds.Store(name, k)
	return k, nil
}

// countOwn gives a count its thresholds, and its limits.
func (c *Catalog) countOwn(q *Question, o *operand, sel *selection, m *meter) (err error) {
	k := &kinds{sets: sel.sets}
	if names := o.numbers(); len(names) == 1 {
		if column := c.numberColumn(names[0]); column != nil {
			k, err = c.kindsOf(sel, names[0], column.Codes(), m)
		}
	}
	if err == nil {
		q.Thresholds, err = c.thresholds(o, k.sets, m)
	}
	for i := 0; err == nil && i < len(k.sets); i++ {
		q.Limits[i].Lo, q.Limits[i].Hi = 0, 0
		for _, sensor := range k.sets[i].Members {
			term, times := q.Thresholds.Term(sensor, c.sensorColumns.limits(sensor)), k.timesOf(sensor)
			q.Limits[i].Lo, q.Limits[i].Hi = q.Limits[i].Lo+times*term.Lo, q.Limits[i].Hi+times*term.Hi
		}
		err = m.spend(len(k.sets[i].Members))
	}
	return err
}
