package hub

import (
	"fmt"
	"slices"
)

// findTwins marks the sensors that share a point, which a sum would count twice. The inventory cannot tell,
// since the stations of two processes may each have a device of one name.
func (h *Hub) findTwins(d *device) {
	for _, p := range d.points {
		i := slices.IndexFunc(d.points, func(other *point) bool { return other.source.Point == p.source.Point && other.spec.ID != p.spec.ID })
		if i >= 0 && !p.twin {
			h.Warn(fmt.Errorf("sensor %q is unknown, since sensor %q reads its point too; check both sources", p.spec.ID, d.points[i].spec.ID))
		}
		p.twin = i >= 0
	}
}
