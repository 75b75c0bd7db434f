package inventory

import "fmt"

// checkApostrophes refuses a row of an export in which stored text has lost its first apostrophe, which some
// spreadsheets take for their own mark.
func (t *table) checkApostrophes(cells []string) error {
	if t.stamp < 0 || t.stored == nil || len(cells) < t.width() {
		return nil
	}
	id := cells[t.idColumn()]
	sensor := int32(-1)
	for _, spelling := range []string{unguard(id), textOf(id), guardMark + textOf(id)} {
		if sensor < 0 {
			sensor = t.storedSensor(spelling)
		}
	}
	if sensor < 0 {
		return nil
	}
	for i, c := range t.columns[:t.width()] {
		var stored string
		switch {
		case c.field == nil:
			stored = t.stored.Label(sensor, c.name)
		case c.field.text != nil:
			stored = *c.field.text(&t.stored.Sensors[sensor])
		}
		if len(stored) > len(guardMark) && stored[0] == guardMark[0] && stored[1:] == textOf(cells[i]) && !t.repeats(sensor, c, cells[i]) {
			return fmt.Errorf("%s is the stored %.80q without its apostrophe; put that back, or if the row is right, write %s in its %s column", c.name, stored, asIsMark, stampPrefix)
		}
	}
	return nil
}
