package sheet

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/agnivade/levenshtein"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

// The rule for every kind of file: a column that looks like a setting is applied, or refused by name. One that is marked as
// a label or a number looks like none. A cell that says only what is done anyway does no harm, so each kind judges that for itself.

// Setting is a cell of a column that would not be applied, although it looks like one that should be.
type Setting struct{ Name, Column, Cell string }

// These are the names of settings, beside those of a source's options.
const (
	SettingSensor  = "sensor"
	SettingMeasure = "unit of measure"
)

// otherSettings have columns of their own in an inventory, and in no other file.
var otherSettings = []sourceOption{
	{SettingSensor, whole(`(sensor|meter)s?(id|name|no|nr|number)?`), nil},
	{"unit", whole(`unit(no|nr|number)?`), smallNumber},
	{SettingMeasure, whole(`unit|` + otherNames[inventory.FieldUnit].String()), regexp.MustCompile(`^\D`)},
}

// settingsMeantBy is for a file that is not an inventory. absent has those of its own columns that it lacks, which may be misspelt.
func settingsMeantBy(c heading, absent []string) (meant []sourceOption) {
	if c.marked {
		return nil
	}
	name := squash(c.name)
	for _, o := range slices.Concat(sourceOptions, otherSettings) {
		if o.headings.MatchString(name) {
			meant = append(meant, o)
		}
	}
	for _, own := range absent {
		if typos := levenshtein.ComputeDistance(name, squash(own)); typos == 1 || typos == 2 && len(name) == len(squash(own)) {
			meant = append(meant, sourceOption{name: own})
		}
	}
	return meant
}

// settingsIn leaves out a factor of 1 and an offset of 0.
func settingsIn(meant []sourceOption, column, cell string) (found []Setting) {
	for _, o := range meant {
		if o.isMeantBy(cell) && (o.name != "scale" || !one.MatchString(cell)) && (o.name != "offset" || !zero.MatchString(cell)) {
			found = append(found, Setting{o.name, column, cell})
		}
	}
	return found
}

var one, zero = whole(`x?1([.,]0*)?`), whole(`0([.,]0*)?`)

// Refusal says why the setting cannot be applied.
func (s Setting) Refusal(why string) error {
	return fmt.Errorf("column %s holds %.40q, which would not be applied, since %s; remove the column, or head it %s%[1]s if it is only a note",
		s.Column, s.Cell, why, labelMark)
}

// defaulted is a setting that an inventory's row has left at its default, although a label's cell asks for another.
// Most cells under these headings are ordinary labels, so an export does not mark them.
type defaulted struct {
	headings, cells *regexp.Regexp
	isDefault       func(*inventory.Sensor) bool
	remedy          string
}

const (
	floatFillers = `(\W|\d|bits?|short|single|double|precision|ieee|analog|input|point|with(out)?|flags?|time|var(iation)?)*`
	// DNP3's analog inputs and their events are floats from variation 5 on.
	floatVariation = `(g|group)? ?3[02]\W*(v|var|variation)?\W*[5-8]`
	askFloat       = "add type=float32 to the source, which may otherwise be read as a scaled integer"
)

var defaulteds = []defaulted{
	{whole(`.*(type|format|encoding|variation|object).*|var`), whole(`(?i)` + floatFillers + `(float(ing)?|flt)` + floatFillers + `|` + floatVariation), lacksType, askFloat},
	{whole(`(data|value|number)(type|format)|encoding`), whole(`(?i)` + floatFillers + `(l?real|single|double|ieee)` + floatFillers), lacksType, askFloat},
	{whole(`.*variation.*|(static|default|event)?var`), whole(`(?i)(v|var|variation)?\W*[5-8]([.,]0*)?`), lacksType, askFloat},
	{whole(`.*(read|poll|sampl|scan|acqui|fetch|update|trigger).*|mode|method|when`), whole(`(?i)(only\W)?(when[ _-]?asked|on[ _-]?demand)`), isPolled, askRead},
	{whole(`.*(whenasked|ondemand)`), whole(`(?i)y(es)?|true|1|x|✓|✔|ja|oui|s[ií]|wahr|vrai|when[ _-]?asked|on[ _-]?demand`), isPolled, askRead},
}

var askRead = fmt.Sprintf("put %s or %s in a column named %s", inventory.WhenAsked, inventory.OnDemand, inventory.FieldRead)

func isPolled(s *inventory.Sensor) bool { return s.Read == "" }

// lacksType is for DNP3, whose analogs alone have a default type.
func lacksType(s *inventory.Sensor) bool {
	parsed, _ := source.Parse(s.Source) // One that is mistaken is refused for that.
	point, isDNP3 := parsed.(source.Static)
	return isDNP3 && point.Untyped
}

// meaning is all that an inventory's label may stand for.
type meaning struct {
	options    []sourceOption
	defaulteds []defaulted
}

func meaningOf(label string) meaning {
	m := meaning{options: optionsMeantBy(label)}
	for _, d := range defaulteds {
		if !inventory.IsNumberColumn(label) && d.headings.MatchString(squash(label)) {
			m.defaulteds = append(m.defaulteds, d)
		}
	}
	return m
}

func (m meaning) check(column, cell string, s *inventory.Sensor) error {
	for _, o := range m.options {
		if err := o.check(column, cell, s.Source); err != nil {
			return err
		}
	}
	for _, d := range m.defaulteds {
		if cell != "" && d.cells.MatchString(cell) && d.isDefault(s) {
			return fmt.Errorf("column %s holds %.40q, which would not be applied; %s, or head the column %s%[1]s to keep it as a label", column, cell, d.remedy, labelMark)
		}
	}
	return nil
}
