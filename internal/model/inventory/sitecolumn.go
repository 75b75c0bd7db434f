package inventory

import (
	"slices"
	"sync"
)

// SiteColumn is one text attribute of every sensor of a site.
type SiteColumn struct {
	name    string
	columns []*Column
	// byLength counts the cells by their WrittenBytes, once they have been measured.
	byLength []int
	measured sync.Once
}

func (s *Site) newColumn(name string, of func(*Inventory) *Column) *SiteColumn {
	c := &SiteColumn{name: name}
	for _, v := range s.slices {
		c.columns = append(c.columns, of(v))
	}
	return c
}

// Quantities is what the sensors measure.
func (s *Site) Quantities() *SiteColumn { return s.quantities }

// Sources is made anew at each call, and takes more memory than any column that is kept.
func (s *Site) Sources() *SiteColumn {
	return s.newColumn(FieldSource, func(v *Inventory) *Column { return columnOf(FieldSource, v.Len(), v.sources.at) })
}

// UnitOf takes a quantity as the site spells it.
func (s *Site) UnitOf(quantity string) string {
	for _, v := range s.slices {
		if code, found := v.quantities.Lookup(quantity); found {
			return v.units[code]
		}
	}
	return ""
}

// Column is as for an inventory. It returns nil only if no slice has the label.
func (s *Site) Column(name string) *SiteColumn { return columnNamed(name, s.ids, s.stations, s.labels) }

// Name is the column's name in its plain spelling.
func (c *SiteColumn) Name() string { return c.name }

// Slices has each partition's column. Where a slice lacks the label, all its sensors have the empty value.
func (c *SiteColumn) Slices() []*Column { return c.columns }

// Has reports whether some sensor has the value.
func (c *SiteColumn) Has(value string) bool {
	return slices.ContainsFunc(c.columns, func(column *Column) bool {
		_, found := column.Lookup(value)
		return found
	})
}

// Any reports whether some sensor's value passes a test.
func (c *SiteColumn) Any(passes func(value string) bool) bool {
	return slices.ContainsFunc(c.columns, func(column *Column) bool { return column.Any(passes) })
}

// LookAlike returns the value itself if any sensor has it, and otherwise as for Column.LookAlike.
func (c *SiteColumn) LookAlike(value string) (string, bool) {
	if c.Has(value) {
		return value, true
	}
	folded := Fold(value)
	for _, column := range c.columns {
		if code, found := column.lookUpFolded(folded); found {
			return column.Value(code), true
		}
	}
	return "", false
}

// Values lists the distinct values, or none if there are more than most.
func (c *SiteColumn) Values(most int) (values []string) {
	seen := map[string]bool{}
	for _, column := range c.columns {
		if column.Distinct() > most {
			return nil
		}
		for _, value := range column.Values() {
			if !seen[value] {
				seen[value], values = true, append(values, value)
			}
		}
		if len(values) > most {
			return nil
		}
	}
	return values
}

// blankColumn puts off making a column in which no sensor has a value, since few inventories ever need one.
func blankColumn(sensors int) func() *Column {
	return sync.OnceValue(func() *Column { return columnOf("", sensors, func(int32) string { return "" }) })
}

func (v *Inventory) labelOrBlank(name string) *Column {
	if i := slices.IndexFunc(v.labels, func(c *Column) bool { return c.name == name }); i >= 0 {
		return v.labels[i]
	}
	return v.blank()
}
