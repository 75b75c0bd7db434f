package inventory

import (
	"fmt"
	"regexp"
)

var wholeWithZeros = regexp.MustCompile(`^(-?\d+)[.,]0+$`)

// rewrites are what programs do to text that they were only to pass on. Each undo returns the text from before, or "".
var rewrites = []struct {
	how  string
	undo func(text string) string
}{
	// Gnumeric takes any first apostrophe for its own mark.
	{"without its apostrophe", func(text string) string { return guardMark + text }},
	// A data frame holds a column of whole numbers as floats once a cell is empty.
	{"with zeros for decimals", func(text string) string {
		if found := wholeWithZeros.FindStringSubmatch(text); found != nil {
			return found[1]
		}
		return ""
	}},
}

// checkRewrites refuses a row of an export in which stored text has had one of the rewrites.
func (t *table) checkRewrites(cells []string) error {
	if t.stamp < 0 || t.stored == nil || len(cells) < t.width() {
		return nil
	}
	sensor := t.sensorBeforeRewrite(cells[t.idColumn()])
	if sensor < 0 {
		return nil
	}
	for i, c := range t.columns[:t.width()] {
		if c.field != nil && c.field.text == nil || cells[i] == "" || t.repeats(sensor, c, cells[i]) {
			continue
		}
		stored := t.storedText(sensor, c)
		for _, r := range rewrites {
			if stored != "" && stored == r.undo(textOf(cells[i])) {
				return fmt.Errorf("%s is the stored %.80q %s; change it back, or if the row is right, write %s in its %s column", c.name, stored, r.how, asIsMark, stampPrefix)
			}
		}
	}
	return nil
}

func (t *table) sensorBeforeRewrite(id string) int32 {
	sensor := t.storedSensor(unguard(id))
	if sensor < 0 {
		sensor = t.storedSensor(textOf(id))
	}
	for _, r := range rewrites {
		if sensor < 0 {
			sensor = t.storedSensor(r.undo(textOf(id)))
		}
	}
	return sensor
}

func (t *table) storedText(sensor int32, c heading) string {
	if c.field != nil {
		return *c.field.text(&t.stored.Sensors[sensor])
	}
	return t.stored.Label(sensor, c.name)
}
