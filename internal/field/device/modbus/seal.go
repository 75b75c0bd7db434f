package modbus

import (
	"context"
	"errors"

	"halden.example/bracket/internal/model/inventory/source"
)

var errUnsealed = errors.New("its value changed while a field process that was paused may be asking too, and the reply could not be shown to be the station's")

// A block's seal that fails with no sign of a stray counts two, and one that succeeds takes one off. Above mostUnsealed the failures
// are the unit's habit, since a process that wakes sends too few requests to explain them.
const mostUnsealed = 10

// seal follows a change on a serial line where another process may ask. If a serial server queues its requests with the station's,
// each reply comes several places late, and so repeats can agree on another block's. Only a marker shows that none was still to come.
func (m *modbus) seal(ctx context.Context, u *served, want block, path source.Path) error {
	marker := u.nextSeal(want)
	if !u.rtu || u.ignored >= markerKinds || u.shapeOf(marker) == u.shapeOf(want) {
		return nil
	}
	r := u.begin(want, path, nil)
	r.seal = marker
	if err := m.clearLine(ctx, u); err != nil {
		return err
	}
	for r.requests == 0 || r.retries > 0 { // One that fails every try counts as ignored, like any marker.
		if u.suspect { // The next step would forget that.
			return errUnsealed
		}
		if err := m.step(ctx, u, r); err != nil {
			return err
		}
	}
	u.plainSeals = u.plainSeals || u.unheard > 0 && !u.suspect
	switch {
	case u.suspect:
		return errUnsealed
	case u.unheard == 0 && u.Owed.Len() == 0:
		u.unsealed[want] = max(0, u.unsealed[want]-1)
	default:
		if u.unsealed[want] = min(u.unsealed[want]+2, 2*mostUnsealed); u.unsealed[want] <= mostUnsealed {
			return errUnsealed
		}
	}
	return nil
}

// nextSeal differs in length from the last few, and from the marker that the other process would send.
func (u *served) nextSeal(near block) block {
	const lengths = 3
	if u.seals++; u.plainSeals {
		return u.marker(near)
	}
	passed := map[shape]bool{}
	return markerNear(near, u.markerKind(), func(b block) bool {
		if s := u.shapeOf(b); !u.shapes[s] && len(passed) <= u.seals%lengths {
			passed[s] = true
		}
		return u.shapes[u.shapeOf(b)] || passed[u.shapeOf(b)]
	})
}
