package modbus

import "time"

const (
	// leastStall is how much longer than its unit usually takes any gateway is assumed to wait.
	leastStall = 25 * time.Millisecond
	// habitualAfter is how many stalls that end in exception 4 show a unit that is just slow to refuse.
	habitualAfter = 16
)

// rhythm is how long a unit's replies usually take. A gateway's timeout may be of any length, but it breaks that rhythm.
type rhythm struct {
	mean, spread time.Duration
	// sure is the mean as it was when nothing was last owed.
	sure time.Duration
	// fours counts the stalls that have ended in exception 4 since the unit last answered a marker in another way.
	fours int
}

// stalled takes each reply, and reports whether its time stands out. alone says that no earlier request was owed.
func (h *rhythm) stalled(took time.Duration, reply frame, marker, alone bool) bool {
	code, _ := reply.exception()
	usual := leastStall + 3*h.spread
	stalled := h.mean > 0 && took > h.mean+usual
	switch {
	case code == deviceFailure && stalled:
		h.fours++
		return h.fours <= habitualAfter
	case code >= deviceFailure: // Its time may be the gateway's.
		return stalled
	case h.mean == 0:
		h.mean, h.sure = took, took
	case marker:
		h.fours = 0
	}
	if took < h.mean && !alone { // An earlier request's reply can come at once, so this one only undoes what stalls have added.
		h.mean -= (h.mean - max(took, h.sure)) / 8
		return false
	}
	off := min(max(took-h.mean, -usual/2), usual/2)
	h.mean, h.spread = h.mean+off/8, h.spread+(off.Abs()-h.spread)/8
	if alone {
		h.sure = h.mean
	}
	return stalled
}
