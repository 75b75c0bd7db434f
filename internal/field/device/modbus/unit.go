package modbus

import "errors"

const (
	// After this many requests with no reply, each is another kind of marker, in case the unit was replaced.
	varyMarkersAfter = 16
	// A unit that ignores every marker is sent one in at most 2 to the power of this many reads.
	longestMarkerRest = 10
	// mostSlowRefusals is how many in a row may be chance. It is twice as many once the unit has answered a marker.
	mostSlowRefusals = 16
)

// unit is what a process knows of one unit. Only its account decides whose a reply is. The rest chooses what to ask,
// so that the debts end soon. It does no I/O and has no clock.
type unit struct {
	account
	id  uint8
	rtu bool
	// blocks and shapes are of all that was ever wanted, and given is the latest block that gave a value.
	blocks map[block]history
	shapes map[shape]bool
	given  block
	// surprises has, for each request that has brought data, how many more of its refusals may be made up.
	surprises map[block]int

	// unheard counts the requests since the unit's last reply. Meanwhile it is sent markers, whose debts cost nothing.
	// It may be alive and ignore them, so a block is asked for when unheard reaches due, which doubles each time.
	unheard, due int
	// missed is the block that was last asked for in vain, and markerMissed says that a marker was since.
	missed       block
	markerMissed bool
	// markerRefused says that the last reply to a marker was an exception.
	markerRefused bool
	// ignored counts the kinds of marker in a row that the live unit ignored. markerRest is the reads until it is sent another.
	ignored, markerRest int
	slowRefusals        int
}

func newUnit(id uint8, rtu bool) *unit {
	return &unit{id: id, rtu: rtu, blocks: map[block]history{}, shapes: map[shape]bool{}, surprises: map[block]int{}}
}

func (u *unit) shapeOf(b block) shape { return shapeOf(b, u.rtu) }

func (u *unit) markerKind() int {
	return (u.Marker + max(0, u.unheard-varyMarkersAfter)) % markerKinds
}

func (u *unit) marker(near block) block {
	if u.given != (block{}) && u.given != u.missed {
		near = u.given
	}
	return markerNear(near, u.markerKind(), func(b block) bool { return u.shapes[u.shapeOf(b)] })
}

// heard follows a request that brought a reply of the unit's, to whichever request.
func (u *unit) heard(marker bool) {
	switch {
	case marker:
		u.Marker, u.MarkerAnswered, u.ignored, u.markerRest, u.slowRefusals = u.markerKind(), true, 0, 0, 0
	case !u.markerMissed:
	case u.MarkerAnswered: // It may only have been lost.
		u.MarkerAnswered = false
	default:
		u.Marker = (u.Marker + 1) % markerKinds
		if u.ignored++; u.ignored >= markerKinds {
			u.markerRest = 1 << min(u.ignored, longestMarkerRest)
		}
	}
	u.unheard, u.due, u.markerMissed = 0, 0, false
}

// mayHaveRefused takes a marker's exception 4 that came late enough to be a gateway's timeout.
// It ends no debt, but if it was the unit's, then the next may be quicker.
func (u *unit) mayHaveRefused() bool {
	u.slowRefusals++
	return u.unheard == 0 && (u.slowRefusals <= mostSlowRefusals || u.MarkerAnswered && u.slowRefusals <= 2*mostSlowRefusals)
}

// mayBeDead reports whether a read ended in an exception 4 that may be a gateway's timeout, and the request before it had no reply either.
func (u *unit) mayBeDead(cause error) bool { return u.unheard > 1 && errors.Is(cause, deviceFailure) }

// notHeard follows any other request, unless it is simply to be repeated.
func (u *unit) notHeard(asked block, marker bool) {
	if u.unheard, u.markerMissed = u.unheard+1, marker; !marker {
		u.due, u.missed = 2*u.unheard, asked
	}
}
