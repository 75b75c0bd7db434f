package query

import (
	"maps"
	"math"
	"slices"

	"halden.example/bracket/internal/model/interval"
)

// The catalog of a split site has each slice find its own sensors, and joins what they found group by group.

// selectionPart is one slice's selection, which may be empty, with the index in the joined one of each of its sets.
type selectionPart struct {
	*selection
	groups []int32
}

func (c *Catalog) joinedSelection(s *selector, m *meter) (*selection, error) {
	key := s.key(s.skip)
	sel, err := c.join(func(slice *Catalog) (*selection, error) {
		return slice.cache.remember(key, func() (*selection, error) { return slice.selection(s, m) })
	})
	if err == nil {
		sel.key = s.key(len(sel.skippedIDs) > 0)
	}
	return sel, err
}

func (c *Catalog) joinedCombination(operands []operand, sums []*selection, m *meter) (*selection, error) {
	sel, err := c.join(func(slice *Catalog) (*selection, error) {
		own := sharesOf(sums, slice.partition)
		return slice.cache.remember(combinationKey(operands, own), func() (*selection, error) { return slice.combination(operands, own, m) })
	})
	if err == nil {
		sel.key = combinationKey(operands, sums)
	}
	return sel, err
}

func sharesOf(joined []*selection, partition uint64) []*selection {
	own := make([]*selection, len(joined))
	for i, sel := range joined {
		own[i] = sel.parts[partition].selection
	}
	return own
}

// remember leaves a slice's selection where the partition's node, or a later version, will look for it. A nil cache keeps nothing.
// A failure is left out, since it may come of the work on other slices.
func (c *cache) remember(text string, find func() (*selection, error)) (*selection, error) {
	if c == nil {
		return find()
	}
	key := cacheKey{text: text, isSelector: true}
	e := c.get(key)
	if e == nil {
		sel, err := find()
		if err != nil {
			return nil, err
		}
		e = c.add(&entry{key: key, selection: sel, bytes: sel.bytes()})
	}
	return e.selection, e.err
}

func (c *Catalog) join(find func(slice *Catalog) (*selection, error)) (*selection, error) {
	whole, byValue := new(selection), map[string]*Set{}
	for _, slice := range c.slices {
		part, err := find(slice)
		if err != nil {
			return nil, err
		}
		for _, set := range part.sets {
			if byValue[set.Value] == nil {
				byValue[set.Value] = &Set{Key: set.Key, Value: set.Value}
			}
			byValue[set.Value].inParts += len(set.Members)
		}
		if err := checkGroups(len(byValue)); err != nil {
			return nil, err
		}
		whole.parts, whole.grouped = append(whole.parts, selectionPart{selection: part}), part.grouped
		whole.skippedIDs, whole.steps = append(whole.skippedIDs, part.skippedIDs...), whole.steps+part.steps
	}
	groupOf := make(map[string]int32, len(byValue))
	for group, value := range slices.Sorted(maps.Keys(byValue)) {
		whole.sets, groupOf[value] = append(whole.sets, byValue[value]), int32(group)
	}
	for i := range whole.parts {
		part := &whole.parts[i]
		for _, set := range part.sets {
			part.groups = append(part.groups, groupOf[set.Value])
		}
	}
	return whole, nil
}

// joinParts gives the question of a joined selection its parts, and its limits from theirs.
func (c *Catalog) joinParts(q *Question, sel *selection, sums []*selection, st *statement, unit string, m *meter) error {
	limits := make([]joinedLimits, len(q.Sets))
	for partition, part := range sel.parts {
		if len(part.sets) == 0 {
			continue
		}
		own, err := c.slices[partition].questionOf(part.selection, sharesOf(sums, uint64(partition)), st, unit, m)
		if err != nil {
			return err
		}
		q.Parts = append(q.Parts, Part{uint64(partition), own, part.groups})
		for i, group := range part.groups {
			switch {
			case own.sums != nil:
				limits[group].add(Sum, own.sums[i])
			case q.Aggregate == Avg:
				limits[group].add(Sum, part.limits[i].sum)
			default:
				limits[group].add(q.Aggregate, own.Limits[i])
			}
		}
	}
	for group, set := range q.Sets {
		q.Limits[group] = limits[group].result(q.Aggregate, set.Size())
	}
	return nil
}

// joinedLimits gathers the limits that one group has in each partition.
type joinedLimits struct {
	raw       interval.Interval
	magnitude float64
	terms     int
	fractions bool
}

func (l *joinedLimits) add(a Aggregate, v interval.Interval) {
	switch l.terms++; {
	case l.terms == 1:
		l.raw = v
	case a == Min:
		l.raw = interval.Interval{Lo: min(l.raw.Lo, v.Lo), Hi: min(l.raw.Hi, v.Hi)}
	case a == Max:
		l.raw = interval.Interval{Lo: max(l.raw.Lo, v.Lo), Hi: max(l.raw.Hi, v.Hi)}
	default:
		l.raw = interval.Interval{Lo: l.raw.Lo + v.Lo, Hi: l.raw.Hi + v.Hi}
	}
	l.magnitude += max(v.Hi, -v.Lo)
	l.fractions = l.fractions || v.Lo != math.Trunc(v.Lo) || v.Hi != math.Trunc(v.Hi)
}

// result rounds a sum outward, unless it is of whole numbers and so exact.
func (l *joinedLimits) result(a Aggregate, sensors int) interval.Interval {
	total := l.raw
	if (a == Sum || a == Avg) && (l.fractions || l.magnitude >= 1<<53) {
		total = Total(Sum, total, l.magnitude, l.terms)
	}
	if a == Avg {
		return divide(total, sensors)
	}
	return total
}
