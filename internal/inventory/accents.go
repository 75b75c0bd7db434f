package inventory

import (
	"fmt"

	"golang.org/x/text/unicode/norm"
)

// checkAccents refuses a label with two values that look the same, since a selector would find only some of their sensors.
func checkAccents(v *Inventory) error {
	for _, c := range v.labels {
		for code, value := range c.values {
			composed := norm.NFC.String(value)
			if other, ok := c.Lookup(composed); ok && composed != value {
				return fmt.Errorf("sensors %s and %s both have %s %q, with its accents stored in two ways: copy one cell over the other",
					v.Sensors[c.Sensors(other)[0]].ID, v.Sensors[c.Sensors(int32(code))[0]].ID, c.name, composed)
			}
		}
	}
	return nil
}
