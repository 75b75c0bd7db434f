package inventory

import (
	"iter"
	"slices"
)

// Column is one text attribute of every sensor. Each distinct value is kept once, under a small number: its code.
// In an inventory, codes are in the order of the first sensors that have them.
type Column struct {
	name   string
	values texts
	codeOf codeTable
	// codeOfFolded finds, by its folded form, a value that folding changes.
	codeOfFolded codeTable
	// codes has one entry for each sensor.
	codes []int32
	// The sensors with code c are holders[starts[c]:starts[c+1]].
	starts, holders []int32
}

func newColumn(name string) *Column { return &Column{name: name} }

func columnOf(name string, sensors int, cell func(sensor int32) string) *Column {
	c := &Column{name: name, codes: make([]int32, 0, sensors)}
	for i := range int32(sensors) {
		c.add(cell(i))
	}
	c.index(nil)
	return c
}

// Name is the column's name in its plain spelling.
func (c *Column) Name() string { return c.name }

// Distinct counts the values. They include "" if some sensor lacks the label.
func (c *Column) Distinct() int { return c.values.count }

// Value returns the one that has this code.
func (c *Column) Value(code int32) string { return c.values.at(code) }

// Values gives each, after its code.
func (c *Column) Values() iter.Seq2[int32, string] {
	return func(yield func(int32, string) bool) {
		for code := range int32(c.Distinct()) {
			if !yield(code, c.Value(code)) {
				return
			}
		}
	}
}

// Any reports whether some sensor's value passes a test.
func (c *Column) Any(passes func(value string) bool) bool {
	for _, value := range c.Values() {
		if passes(value) {
			return true
		}
	}
	return false
}

// Lookup returns the code of a value that some sensor has.
func (c *Column) Lookup(value string) (int32, bool) {
	return c.codeOf.get(value, func(code int32) bool { return c.Value(code) == value })
}

// LookAlike is Lookup, but falls back on a value that differs only in letter case or in ways that cannot be seen.
func (c *Column) LookAlike(value string) (int32, bool) {
	if code, ok := c.Lookup(value); ok {
		return code, true
	}
	return c.lookUpFolded(Fold(value))
}

func (c *Column) lookUpFolded(folded string) (int32, bool) {
	if code, ok := c.codeOfFolded.get(folded, func(code int32) bool { return Fold(c.Value(code)) == folded }); ok {
		return code, true
	}
	return c.Lookup(folded)
}

// Code returns the code of a sensor's value.
func (c *Column) Code(sensor int32) int32 { return c.codes[sensor] }

// Codes is Code for every sensor. Callers must not change it.
func (c *Column) Codes() []int32 { return c.codes }

// Of returns a sensor's value.
func (c *Column) Of(sensor int32) string { return c.values.at(c.codes[sensor]) }

// Sensors lists, ascending, the sensors whose value has this code. Callers must not change the list.
func (c *Column) Sensors(code int32) []int32 {
	return c.holders[c.starts[code]:c.starts[code+1]:c.starts[code+1]]
}

// add gives the next sensor a value, and reports whether it is the first to have it.
func (c *Column) add(value string) (code int32, first bool) {
	next := int32(c.Distinct())
	if last := len(c.codes) - 1; last >= 0 && c.Of(int32(last)) == value { // Neighbours mostly share one.
		code = c.codes[last]
	} else if code = c.codeOf.put(value, next, func(code int32) bool { return c.Value(code) == value }); code == next {
		c.values.add(value)
		if folded := Fold(value); folded != value {
			c.codeOfFolded.put(folded, code, func(code int32) bool { return Fold(c.Value(code)) == folded })
		}
	}
	c.codes = append(c.codes, code)
	return code, code == next
}

// reorder makes the sensor at order[i] sensor i, and gives up the room for more. It returns the old code of each new one.
// counting is as for index.
func (c *Column) reorder(order, counting []int32) (oldCodes []int32) {
	codes, newCodes := make([]int32, len(order)), make([]int32, c.Distinct())
	oldCodes = make([]int32, 0, c.Distinct())
	for i, from := range order {
		old := c.codes[from]
		if len(oldCodes) == 0 || oldCodes[newCodes[old]] != old {
			newCodes[old], oldCodes = int32(len(oldCodes)), append(oldCodes, old)
		}
		codes[i] = newCodes[old]
	}
	c.codes, c.values = codes, textsOf(len(oldCodes), func(code int32) string { return c.Value(oldCodes[code]) })
	for _, table := range []*codeTable{&c.codeOf, &c.codeOfFolded} {
		table.resize(table.used)
		table.renumber(newCodes)
	}
	c.index(counting)
	return oldCodes
}

// index is a counting sort of the sensors by code. Many of the lists are just 0, 1, 2 and so on, as all those of the ids are.
// They share the memory of counting, which is such a list or nil.
func (c *Column) index(counting []int32) {
	c.starts = make([]int32, c.Distinct()+2)
	for _, code := range c.codes {
		c.starts[code+2]++
	}
	for i := 2; i < len(c.starts); i++ {
		c.starts[i] += c.starts[i-1]
	}
	c.holders = make([]int32, len(c.codes))
	for sensor, code := range c.codes {
		c.holders[c.starts[code+1]] = int32(sensor)
		c.starts[code+1]++
	}
	c.starts = c.starts[:c.Distinct()+1]
	for _, list := range []*[]int32{&c.codes, &c.starts, &c.holders} {
		if shared := counting[:min(len(counting), len(*list))]; slices.Equal(*list, shared) {
			*list = shared
		}
	}
}
