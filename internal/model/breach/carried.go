package breach

import "halden.example/bracket/internal/model/inventory/source"

// Becomes reports whether an edit that leads from k to next leaves the sensor reading the same number, under another key.
func (k Key) Becomes(next Key) bool {
	return k != next && k.ID == next.ID && source.SameValue(k.Source, next.Source)
}

// Carried has the breaches whose keys the next rows change, as by adding an option, under their new keys.
func Carried(some []Breach, next Rows) (all []Breach) {
	for _, b := range some {
		if row := next.Sensor(b.ID); row != nil && b.Becomes(KeyOf(row)) {
			b.Key = KeyOf(row)
			all = append(all, b)
		}
	}
	return all
}
