package modbus

import (
	"context"

	"halden.example/bracket/internal/model/inventory/source"
)

// isUntidy reports whether the unit's next read would begin with a marker, which it is likely to refuse.
// One that brings data reads the meter, so it must wait until a sample is under way.
func (u *unit) isUntidy() bool {
	next := read{unit: u, want: u.given, first: u.Owed.Next}
	return u.MarkerAnswered && u.markerRefused && u.unheard == 0 && next.needsMarker()
}

// Tidy sends one such marker.
func (m *modbus) Tidy(ctx context.Context, request *source.Request) (more bool, err error) {
	register := request.Sources[0].(source.Register)
	u := m.units[register.Unit]
	m.resume(u)
	defer func() { _ = m.save(u.unit) }() // The line sees for itself whether its turn was lost.
	if err := m.clearLine(ctx, u); err != nil || !u.isUntidy() {
		return false, err
	}
	r := u.begin(u.given, register.Path, func([][]uint16, bool) int { return 1 })
	err = m.step(ctx, u, r)
	return !r.done && r.retries == 0 && u.isUntidy(), err
}
