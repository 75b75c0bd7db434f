package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"

	"halden.example/bracket/internal/model/inventory"
)

// A heading that is not a known column is a label. This file finds those that were plainly meant as something else,
// and would leave a unit, a period or a scale at its default without a word.

const labelMark = inventory.LabelMark

// whole matches from start to end. Headings are matched with their underscores removed.
func whole(pattern string) *regexp.Regexp { return regexp.MustCompile(`^(` + pattern + `)$`) }

func squash(name string) string { return strings.ReplaceAll(name, "_", "") }

const anyTimeUnit = `(in)?(ms|msecs?|millis|milliseconds?|s|secs?|seconds?|mins?|minutes?|hz)?`

var otherNames = map[string]*regexp.Regexp{
	inventory.FieldUnit: whole(`units|unti|uom|eu|egu|unit(s?ofmeas.*|name|symbol|code|text)|` +
		`(eng|engg|engineering|meas|measure|measuring|measurement|physical|display|value|si)units?|einheit|unité|unidad`),
	inventory.FieldPeriod: whole(`((sampl(e|ing)|poll(ing)?|scan|update|refresh|read(ing)?|report(ing)?|measurement)` +
		`(period|interval|rate|time|cycle|freq|frequency)|period|interval|cycletime)` + anyTimeUnit + `|(sample|sampling|poll|scan|cycle)ms`),
	inventory.FieldLatency:      whole(`(typical)?(latency|rtt|roundtrip(time)?|responsetime|ping)` + anyTimeUnit + `|delayms`),
	inventory.FieldMaxRate:      whole(`max(imum)?(rate|slew|slope|ramp|change|roc).*|(rateofchange|slewrate|ramprate).*|ratemax|roc`),
	inventory.FieldCost:         whole(`costs|(contact|probe|read|poll|message)(cost|price)|(cost|price)per(contact|probe|read|poll|message)|cost(eur|usd|gbp|cents)`),
	inventory.FieldStation:      whole(`station(name|id|no|nr|number|code)|fieldstation`),
	inventory.FieldSource:       whole(`source(url|uri|address)|(data|modbus|opcua)source`),
	inventory.FieldRead:         whole(`(read|is)?ondemand`),
	inventory.FieldOutOfService: whole(`(is)?(outofservice.*|outoforder|outofuse|oos|(not)?inservice|disabled|enabled|decommissioned)`),
}

// fieldMeantBy returns the known column that a label's name is another word for, or a misspelling of.
func fieldMeantBy(name string) *inventory.Field {
	name = squash(name)
	for _, f := range inventory.UsualFields() { // A source that lacks its facts is told so, whatever the headings.
		// Short names are one letter away from ordinary words: cost and host.
		typos := 0
		if letters := len(squash(f.Name)); letters > 5 {
			typos = min(letters/4, 2)
		}
		if other := otherNames[f.Name]; other != nil && other.MatchString(name) || levenshtein.ComputeDistance(name, squash(f.Name)) <= typos {
			return f
		}
	}
	return nil
}

// sourceOption is a part of a source that makers' register lists keep in a column of its own.
type sourceOption struct {
	name     string
	headings *regexp.Regexp
	// cells is nil if the heading leaves no doubt. Otherwise only such cells show that it is no ordinary label.
	cells *regexp.Regexp
}

var (
	numeric     = regexp.MustCompile(`^[-+x×*/]? ?\d[\d.,/:eE+-]*$`)
	smallNumber = regexp.MustCompile(`^(1?\d?\d|2[0-5]\d|0x[[:xdigit:]]{1,2})$`)
)

// conversionConstant is a SCADA's heading for a factor or an offset. Exports with no endMark have it as a plain label.
var conversionConstant = whole(`kconv[12]?`)

// feedingTerm is a heading for what a fed source declares. Exports from before there were any have it as a plain label.
var feedingTerm = whole(`.*deadband.*|heartbeatms`)

var sourceOptions = []sourceOption{
	{"scale", whole(`kconv1?`), nil},
	{"offset", whole(`kconv2`), nil},
	{"scale_register", whole(`(scale(factor)?|sf)(register|reg|address|addr)`), nil},
	{"scale", whole(`.*(scale|scaling|scaler|scalar|multipl|divis|divide|negat|invert).*|(conversion|correction)factor|(ct|vt|pt)ratio|decimal(s|places)|faktor`), nil},
	{"scale", whole(`.*(factor|gain|resolution|coefficient|exponent)|ratio|slope|sf|mult|precision|lsb|sign|raw(min|max|low|high|zero|full)`), numeric},
	{"offset", whole(`(value|zero|calibration|scaling)?offset(value)?|bias|intercept`), nil},
	{"unit", whole(`(modbus)?slave.*|modbus(unit.*|id)|unit(identifier|address|addr)`), nil},
	{"unit", whole(`(unit|device|server|node|bus)(id|address|addr)|uid`), smallNumber},
	{"order", whole(`.*((byte|word|register)s?(order|swap)|endian|swap(byte|word)).*|swap(ped)?`), nil},
	{"order", whole(`order`), regexp.MustCompile(`(?i)^([a-d]{4}|big|little|[lm]s[bw])`)},
	{"type", whole(`(data|register|value|number)?(type|format)`), regexp.MustCompile(`(?i)^(u?int|float|[usif])(16|32|64)`)},
	{"bit", whole(`bit(no|nr|number|index|position|offset)?`), smallNumber},
	{"deadband", whole(`.*deadband.*`), nil},
	{"heartbeat_ms", whole(`heartbeatms`), nil},
	{"nodata", whole(`(nodata|nan|sentinel|notimplemented)(value)?|(invalid|missing|error|null|fill)value`), nil},
}

// optionsMeantBy returns the options of a source that a label's name may stand for.
func optionsMeantBy(name string) []sourceOption {
	if inventory.IsNumberColumn(name) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(sourceOptions), func(o sourceOption) bool { return !o.headings.MatchString(squash(name)) })
}

func (o sourceOption) isMeantBy(cell string) bool {
	return cell != "" && (o.cells == nil || o.cells.MatchString(cell))
}

// check refuses a cell that would be ignored when the source is read. One that repeats the source does no harm.
func (o sourceOption) check(column, cell, source string) error {
	if !o.isMeantBy(cell) {
		return nil
	}
	_, options, _ := strings.Cut(strings.ToLower(source), "?")
	if slices.Contains(strings.Split(options, "&"), o.name+"="+strings.ToLower(cell)) {
		return nil
	}
	return fmt.Errorf("column %s holds %.40q, which would not be applied; put it in the source as %s=, or head the column %s%[1]s to keep it as a label",
		column, cell, o.name, labelMark)
}

// labelHeading is the heading that reads back as this label in a file that has every known column.
func labelHeading(name string) string {
	if inventory.FieldNamed(name) != nil || len(optionsMeantBy(name)) > 0 {
		return labelMark + name
	}
	return name
}

// NewNumericLabels names the labels that next is the first to use, and that hold only numbers. No list of headings
// can tell every factor or offset from a feeder's number, so whoever applies the file is told that these change no reading.
func NewNumericLabels(old, next *inventory.Site) (names []string) {
	used := func(c *inventory.SiteColumn) bool { return c != nil && c.Any(func(v string) bool { return v != "" }) }
	for _, name := range next.LabelNames() {
		if c := next.Column(name); !inventory.IsNumberColumn(name) && used(c) && !used(old.Column(name)) && !c.Any(func(v string) bool { return v != "" && !numeric.MatchString(v) }) {
			names = append(names, name)
		}
	}
	return names
}
