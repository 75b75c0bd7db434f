package check

import (
	"maps"
	"slices"
	"sync"

	"halden.example/bracket/internal/inventory"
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
}

func newIndex(v *inventory.Inventory) *index {
	x := &index{inventory: v}
	x.byQuantity = x.sortBy(func(sensor int32) string { return v.Sensors[sensor].Quantity })
	return x
}

func (x *index) sortBy(key func(sensor int32) string) map[string][]int32 {
	lists := map[string][]int32{}
	for sensor := range int32(len(x.inventory.Sensors)) {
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

// groups returns the question's sensors, in order of group value.
func (x *index) groups(q *question, skipOutOfService bool) []group {
	candidates := x.byQuantity[q.quantity]
	for _, m := range q.matchers {
		if m.equals == "" {
			continue
		}
		if fewer := x.withLabel(m.label, m.equals); len(fewer) < len(candidates) {
			candidates = fewer
		}
	}
	members := map[string][]int32{}
	for _, sensor := range candidates {
		s := &x.inventory.Sensors[sensor]
		rejects := func(m matcher) bool { return !m.accepts(x.inventory.Label(sensor, m.label)) }
		if s.Quantity != q.quantity || skipOutOfService && s.OutOfService != "" || slices.ContainsFunc(q.matchers, rejects) {
			continue
		}
		value := ""
		if q.by != "" {
			value = x.inventory.Label(sensor, q.by)
		}
		members[value] = append(members[value], sensor)
	}
	var groups []group
	for _, value := range slices.Sorted(maps.Keys(members)) {
		groups = append(groups, group{value, members[value]})
	}
	return groups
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
