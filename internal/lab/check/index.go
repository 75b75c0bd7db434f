package check

import (
	"maps"
	"math/big"
	"slices"
	"strings"
	"sync"

	"halden.example/bracket/internal/model/inventory"
)

// index finds the sensors that a question is about, without reading the whole inventory each time.
type index struct {
	inventory  *inventory.Inventory
	byQuantity map[string][]int32
	// byLabel holds, for each label that has been asked for, a func() map[string][]int32 from its values to their sensors.
	byLabel sync.Map
}

// group is one value of a by clause. A question without one has a single group.
type group struct {
	value   string
	sensors []int32
	// weights runs parallel to sensors, if sums are added up or scaled.
	weights []float64
	own     ownTerms
}

func newIndex(v *inventory.Inventory) *index {
	x := &index{inventory: v}
	x.byQuantity = x.sortBy(func(sensor int32) string { return v.List()[sensor].Quantity })
	return x
}

func (x *index) sortBy(key func(sensor int32) string) map[string][]int32 {
	lists := map[string][]int32{}
	for sensor := range int32(x.inventory.Len()) {
		value := key(sensor)
		lists[value] = append(lists[value], sensor)
	}
	return lists
}

func (x *index) withLabel(label, value string) []int32 {
	lists, _ := x.byLabel.LoadOrStore(label, sync.OnceValue(func() map[string][]int32 {
		return x.sortBy(func(sensor int32) string { return x.inventory.Label(sensor, label) })
	}))
	return lists.(func() map[string][]int32)()[value]
}

func (x *index) matching(o *operand, skipOutOfService bool) []int32 {
	candidates := x.byQuantity[o.quantity]
	for _, m := range o.matchers {
		if m.equals == "" {
			continue
		}
		if fewer := x.withLabel(m.label, m.equals); len(fewer) < len(candidates) {
			candidates = fewer
		}
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(sensor int32) bool {
		s := &x.inventory.List()[sensor]
		rejects := func(m matcher) bool { return !m.accepts(x.inventory.Label(sensor, m.label)) }
		return s.Quantity != o.quantity || skipOutOfService && s.OutOfService != "" || slices.ContainsFunc(o.matchers, rejects)
	})
}

// weigh leaves out the sensors that cancel.
func (x *index) weigh(q *question, skipOutOfService bool) map[int32]float64 {
	weights := map[int32]float64{}
	for i, o := range q.operands {
		for _, sensor := range x.matching(&q.operands[i], skipOutOfService) {
			if before, found := weights[sensor]; found {
				weights[sensor], _ = new(big.Rat).Add(decimal(before), decimal(o.factor)).Float64()
			} else {
				weights[sensor] = o.factor
			}
		}
	}
	maps.DeleteFunc(weights, func(_ int32, weight float64) bool { return weight == 0 })
	return weights
}

func (x *index) groupOf(sensor int32, by string) string {
	if !strings.Contains(by, ",") {
		return x.inventory.Label(sensor, by)
	}
	var row []string
	for label := range strings.SplitSeq(by, ",") {
		cell := x.inventory.Label(sensor, label)
		if strings.ContainsAny(cell, `",`) {
			cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
		}
		row = append(row, cell)
	}
	return strings.Join(row, ",")
}

// groups returns the question's sensors, in order of group value.
func (x *index) groups(q *question, skipOutOfService bool) []group {
	var sensors []int32
	var weights map[int32]float64
	var exact map[int32]*big.Rat
	switch {
	case q.hasOwnTerms():
		exact = x.weighExactly(q, skipOutOfService)
		sensors = slices.Sorted(maps.Keys(exact))
	case q.weighted():
		weights = x.weigh(q, skipOutOfService)
		sensors = slices.Sorted(maps.Keys(weights))
	default:
		sensors = x.matching(&q.operands[0], skipOutOfService)
	}
	byValue := map[string]group{}
	for _, sensor := range sensors {
		value := ""
		if q.by != "" {
			value = x.groupOf(sensor, q.by)
		}
		g := byValue[value]
		if g.value, g.sensors = value, append(g.sensors, sensor); weights != nil {
			g.weights = append(g.weights, weights[sensor])
		} else if exact != nil {
			g.addOwn(x, q, sensor, exact[sensor])
		}
		byValue[value] = g
	}
	return slices.SortedFunc(maps.Values(byValue), func(a, b group) int { return strings.Compare(a.value, b.value) })
}

// Sizer returns a function that says how many sensors a query is about, or 0 if it cannot be read.
func Sizer(v *inventory.Inventory) func(query string) int {
	x := newIndex(v)
	bySelector := map[string]int{}
	return func(query string) int {
		q, err := parse(query)
		if err != nil {
			return 0
		}
		if _, known := bySelector[q.selector]; !known {
			for _, g := range x.groups(q, false) {
				bySelector[q.selector] += len(g.sensors)
			}
		}
		return bySelector[q.selector]
	}
}
