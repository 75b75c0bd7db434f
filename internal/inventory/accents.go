package inventory

import (
	"fmt"

	"golang.org/x/text/unicode/norm"
)

// checkAccents refuses a column with two values that look the same, since a selector would find only some of their sensors.
func checkAccents(v *Inventory) error {
	for _, c := range append([]*Column{v.stations, v.quantities}, v.labels...) {
		uncomposed := map[string]int32{}
		for code, value := range c.values {
			composed := norm.NFC.String(value)
			if composed == value {
				continue
			}
			other, clash := c.Lookup(composed)
			if !clash {
				other, clash = uncomposed[composed]
			}
			if clash {
				return fmt.Errorf("sensors %s and %s both have %s %q, with its accents stored in two ways: copy one cell over the other",
					v.Sensors[c.Sensors(other)[0]].ID, v.Sensors[c.Sensors(int32(code))[0]].ID, c.name, composed)
			}
			uncomposed[composed] = int32(code)
		}
	}
	return nil
}
