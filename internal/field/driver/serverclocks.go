package driver

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// serverClocks tell a machine with no battery clock how long it was off. A reading is saved by the earliest of them and recalled by the
// latest, so their differences can only excuse a jump. How wrong they all are, or the machine's own is, does not matter.
type serverClocks []clock.Told

func (all *serverClocks) note(server int, told clock.Told) {
	if !told.Wall.IsZero() {
		*all = append(*all, make(serverClocks, max(0, server+1-len(*all)))...)
		(*all)[server] = told
	}
}

// ahead is how far they are all ahead of this machine's wall clock.
func (all serverClocks) ahead(now clock.Time, wall time.Time) (least time.Duration, known bool) {
	for _, told := range all {
		if ahead := told.Ahead(now, wall); !told.Wall.IsZero() && (!known || ahead < least) {
			least, known = ahead, true
		}
	}
	return least, known
}

// when is the earliest that any of them can have read so. One that is still behind that time has been set back, and shows nothing.
func (all serverClocks) when(wall time.Time) (earliest clock.Time, known bool) {
	earliest = clock.Never
	for _, told := range all {
		if told.Wall.After(wall) {
			earliest = min(earliest, told.Asked.Add(wall.Sub(told.Wall)))
		}
	}
	return earliest, earliest != clock.Never
}
