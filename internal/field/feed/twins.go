package feed

import (
	"fmt"

	"halden.example/bracket/internal/inventory/source"
)

// twinCause is empty unless another sensor reads the same value at a broker, which a sum would count twice.
// Stations may share a key, since a program can mean it for each of them.
func (c *channel) twinCause() string {
	if _, published := c.source.(source.Published); published {
		for _, other := range c.point.channels {
			if other.id != c.id && !other.resting {
				return fmt.Sprintf("sensor %q reads it too; check both sources", other.id)
			}
		}
	}
	return ""
}
