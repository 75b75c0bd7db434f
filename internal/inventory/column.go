package inventory

import "strings"

// Column is one text attribute of every sensor. Each distinct value is kept once, under a small number: its code.
type Column struct {
	name   string
	values []string
	codeOf map[string]int32
	// codeOfFolded finds, by its folded form, a value that folding changes.
	codeOfFolded map[string]int32
	// codes has one entry for each sensor.
	codes []int32
	// The sensors with code c are holders[starts[c]:starts[c+1]].
	starts, holders []int32
}

func newColumn(name string) *Column {
	return &Column{name: name, codeOf: map[string]int32{}, codeOfFolded: map[string]int32{}}
}

func columnOf(name string, cells []string) *Column {
	c := newColumn(name)
	for _, cell := range cells {
		c.add(cell)
	}
	c.index()
	return c
}

// Name is the column's name in its plain spelling.
func (c *Column) Name() string { return c.name }

// Values lists the distinct values by code. It includes "" if some sensor lacks the label. Callers must not change it.
func (c *Column) Values() []string { return c.values }

// Lookup returns the code of a value that some sensor has.
func (c *Column) Lookup(value string) (int32, bool) {
	code, ok := c.codeOf[value]
	return code, ok
}

// LookAlike is Lookup, but falls back on a value that differs only in letter case or in ways that cannot be seen.
func (c *Column) LookAlike(value string) (int32, bool) {
	if code, ok := c.codeOf[value]; ok {
		return code, true
	}
	return c.lookUpFolded(Fold(value))
}

func (c *Column) lookUpFolded(folded string) (int32, bool) {
	if code, ok := c.codeOfFolded[folded]; ok {
		return code, true
	}
	return c.Lookup(folded)
}

// Code returns the code of a sensor's value.
func (c *Column) Code(sensor int32) int32 { return c.codes[sensor] }

// Codes is Code for every sensor. Callers must not change it.
func (c *Column) Codes() []int32 { return c.codes }

// Of returns a sensor's value.
func (c *Column) Of(sensor int32) string { return c.values[c.codes[sensor]] }

// Sensors lists, ascending, the sensors whose value has this code. Callers must not change the list.
func (c *Column) Sensors(code int32) []int32 {
	return c.holders[c.starts[code]:c.starts[code+1]:c.starts[code+1]]
}

// cells lists each sensor's value.
func (c *Column) cells() []string {
	cells := make([]string, len(c.codes))
	for i, code := range c.codes {
		cells[i] = c.values[code]
	}
	return cells
}

// add gives the next sensor a value, and reports whether it is the first to have it.
func (c *Column) add(value string) (code int32, first bool) {
	code, known := c.codeOf[value]
	if !known {
		code = int32(len(c.values))
		value = strings.Clone(value) // or it would keep its whole line of the file alive
		c.values = append(c.values, value)
		c.codeOf[value] = code
		if folded := Fold(value); folded != value {
			c.codeOfFolded[folded] = code
		}
	}
	c.codes = append(c.codes, code)
	return code, !known
}

// reorder makes the sensor at order[i] sensor i.
func (c *Column) reorder(order []int32) {
	codes := make([]int32, len(order))
	for i, from := range order {
		codes[i] = c.codes[from]
	}
	c.codes = codes
	c.index()
}

// index is a counting sort of the sensors by code.
func (c *Column) index() {
	c.starts = make([]int32, len(c.values)+2)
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
}
