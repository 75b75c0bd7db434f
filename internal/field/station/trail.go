package station

import (
	"math"
	"time"

	"halden.example/bracket/internal/breach"
	"halden.example/bracket/internal/clock"
)

// trail is what a process has seen of one sensor's rate. Members start afresh at an edit, a move or a new generation.
// This outlasts them, since replies may show the values on both sides of a jump.
type trail struct {
	declared breach.Rate
	// last is the latest good read, and readBy the station that took it, or empty if its member has been replaced since.
	last   read
	readBy string
	// jumpedAt names a station that has seen a jump which nothing has excused.
	jumpedAt string
	// excess and since are as in that station's rate. So excess is zero once the rate is broken.
	excess time.Duration
	since  clock.Time
}

// trails is shared by the stations of a host.
type trails map[breach.Key]*trail

// of returns the trail for a new member, or nil if it has no real device or no rate.
func (all trails) of(r *rate) *trail {
	if r.of.Source == "" || math.IsInf(r.declared.MaxRate, 1) {
		delete(all, r.of)
		return nil
	}
	if t := all[r.of]; t == nil || t.declared != r.declared {
		all[r.of] = newTrail(r.declared)
	}
	all[r.of].readBy = ""
	return all[r.of]
}

func newTrail(declared breach.Rate) *trail {
	return &trail{declared: declared, last: read{value: math.NaN()}}
}
