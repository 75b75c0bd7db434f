package modbus

import (
	"errors"
	"slices"

	"halden.example/bracket/internal/model/inventory/source"
)

const (
	// mostRequests bounds a read's turn on the line. The debts that it has ended stay so for the next.
	mostRequests = 32
	// mostRetries is how often a request is repeated for a fault that may pass.
	mostRetries = 3
	// mostRefusals is how many refusals are believed even if each may be of an earlier request. They give no value.
	mostRefusals = 3
	// A block that differs in this many replies in a row moves faster than its line, so no repeat can confirm it.
	restlessAfter = 3
	// restlessReads is how many reads it then counts as restless, unless it comes to rest.
	restlessReads = 30
	// mostSurprises is how many refusals in a row may be a gateway's. Any more would add up while a unit refuses everything.
	mostSurprises = 6
	// fewTimeouts is as many as a link's varying delay can seem to hold.
	fewTimeouts = 3
)

var (
	errBehind   = errors.New("the unit left requests unanswered, and their replies could pass for this one's")
	errNoMarker = errors.New("the unit left many requests unanswered, and ignores every read that could show those replies to be lost")
)

// history is what a block gave last.
type history struct {
	words []uint16
	// restless is the number of reads for which a change needs no confirmation.
	restless int
}

// read decides the requests that lead to one value of a block. It does no I/O and has no clock.
// Until it is done, its caller sends what next returns, and then calls replied or failed.
//
// It takes a value only if the ledger puts the reply down to one of its own requests for that block.
// The ledger knows nothing of strays, so a changed value must also outvote as many as its doubt says.
type read struct {
	*unit
	want  block
	path  source.Path
	doubt doubt
	// first is the serial number of its first request.
	first uint64
	// seal, unless it is zero, is its only request.
	seal block

	// asked is the latest request. retries is how often it has failed in a way that may pass.
	asked                       block
	requests, retries, refusals int
	// seen has the values that came when the block was asked for, and own counts those that are proven to be this read's.
	seen [][]uint16
	own  int
	// strays is the most that any of them had to outvote.
	strays int

	done bool
	// replies has the value, or several to choose from.
	replies [][]uint16
	err     error
}

func (u *unit) begin(want block, path source.Path, d doubt) *read {
	if _, known := u.blocks[want]; !known {
		u.blocks[want], u.shapes[u.shapeOf(want)] = history{}, true
	}
	r := &read{unit: u, want: want, path: path, doubt: d, first: u.Owed.Next}
	if u.markerRest = max(0, u.markerRest-1); u.markerRest > 0 && u.Owed.Count(u.shapeOf(want).isLike) >= mostRequests {
		r.end(nil, errNoMarker)
	}
	return r
}

// next returns the request to send, which is owed from now on, as often as a gateway may send it.
func (r *read) next() block {
	if r.seal != (block{}) {
		r.asked = r.seal
	} else if r.retries == 0 {
		if r.asked = r.want; r.needsMarker() {
			if marker := r.marker(r.want); r.shapeOf(marker) != r.shapeOf(r.want) {
				r.asked = marker
			}
		}
	}
	r.requests++
	r.Owed.OweMany(r.shapeOf(r.asked), uint64(1+r.path.Retries))
	return r.asked
}

// neverSent takes back copies of the latest request that the gateway, which is done with it, had no time to send.
func (r *read) neverSent(copies int) {
	for range copies {
		r.Owed.Withdraw()
	}
}

// needsMarker reports whether a marker is the better next request on the way to the value.
func (r *read) needsMarker() bool {
	s := r.shapeOf(r.want)
	switch earliest, owed := r.Owed.Find(s.isLike); {
	case !owed || earliest >= r.first:
		return false
	case r.unheard == 0:
		// If other debts come first, a refused marker would end only one of them, while the block's reply skips them all.
		return r.Owed.Begins(s) && r.markerRest == 0 && !r.isWorking()
	case r.want == r.missed: // The other blocks get their chance first.
		return r.unheard < r.due+len(r.blocks)-1
	}
	return r.unheard < r.due
}

func (r *read) marking() bool { return r.asked != r.want }

// replied takes the frame that came for the latest request, after at most that many timeouts of a gateway.
func (r *read) replied(timeouts int, reply frame) {
	r.neverSent(r.path.Retries - timeouts)
	if reply.prompt = timeouts == 0; reply.damaged {
		r.failed(errDamaged)
		return
	}
	code, refused := reply.exception()
	if reply.unit == r.id && r.mayBeMadeUp(reply) {
		r.refusals = mostRefusals - 1 // Another try would add another debt.
		r.settled(reply, false)
		return
	}
	if reply.unit == r.id {
		if serial, ok := r.settle(reply); ok {
			r.settled(reply, serial >= r.first)
			return
		}
	}
	// A gateway may say "busy" and pass the request on. But a unit that ignores markers could never end such debts.
	if code == deviceBusy && (r.rtu || r.ignored > 0) {
		r.turnedAway(r.shapeOf(r.asked))
	}
	switch {
	case !refused:
		r.failed(errWrongLength)
	case reply.isUnitsRefusal() && r.isWorking() && r.marking(): // It ends no debt, but the unit is there.
		r.settled(reply, false)
	case code == deviceFailure && r.marking() && timeouts <= max(r.path.Retries, fewTimeouts) && r.mayHaveRefused():
		r.retries = 0
		r.endIfLong()
	default:
		r.failed(code)
	}
}

// mayBeMadeUp takes each frame under the unit's number. A gateway may refuse a request and pass it on all the same,
// so the refusal of one that has lately brought data ends no debt.
func (r *read) mayBeMadeUp(reply frame) bool {
	if _, refused := reply.exception(); !refused && !r.rtu && reply.hasBytes(r.asked.bytes()) {
		r.surprises[r.asked] = mostSurprises
	}
	if !reply.isUnitsRefusal() || r.surprises[r.asked] == 0 || !r.endsDebts(1) || r.isWorking() {
		return false
	}
	r.surprises[r.asked]--
	return true
}

// isLagging reports whether a frame that was taken looks like an earlier request's, with more to come.
func (r *read) isLagging(reply frame) bool {
	if _, refused := reply.exception(); refused {
		return reply.isUnitsRefusal() && !r.marking() && !r.done
	}
	return !reply.damaged && !reply.hasBytes(r.asked.bytes())
}

func (r *read) settled(reply frame, own bool) {
	r.heard(r.marking())
	r.retries = 0
	switch code, refused := reply.exception(); {
	case r.marking():
		r.markerRefused = refused
	case reply.function() != uint8(r.want.table):
	case refused:
		// While a marker is owed, the refusal is more likely the marker's.
		if r.refusals++; r.Owed.Len() == 0 || r.refusals == mostRefusals {
			r.end(nil, code)
		}
	case reply.hasBytes(r.want.bytes()):
		r.weigh(wordsOf(reply, r.want), own)
	}
	r.endIfLong()
}

func (r *read) weigh(words []uint16, own bool) {
	last, votes := r.blocks[r.want], 0
	if r.seen = append(r.seen, words); !own {
		return
	}
	for _, other := range r.seen {
		if slices.Equal(words, other) {
			votes++
		}
	}
	now, changed := history{words: words}, !slices.Equal(words, last.words)
	if r.own++; changed {
		strays := r.doubt(r.seen, last.restless > 0)
		if r.strays = max(r.strays, strays); strays == bounded {
			votes = max(votes, 2)
		} else if strays == agreed {
			r.strays = 1
		}
	}
	switch {
	case r.strays == 0 && changed:
		now.restless = max(0, last.restless-1)
		r.end([][]uint16{words}, nil)
	case !changed || votes > r.strays:
		r.end([][]uint16{words}, nil)
	case r.own > 2*r.strays:
		now.restless = restlessReads
		r.end(r.seen[len(r.seen)-r.own:], nil)
	default:
		return
	}
	if r.blocks[r.want], r.given = now, r.want; r.missed == r.want {
		r.missed = block{}
	}
}

// failed takes any other end of the latest request, which stays owed.
func (r *read) failed(cause error) {
	if mayPass(cause) && r.retries < mostRetries {
		r.retries++
		r.endIfLong()
		return
	}
	// A unit that has just given the block may have been asked again too soon.
	hurried := len(r.seen) > 0 && r.unheard == 0 && !mayPass(cause)
	r.notHeard(r.asked, r.marking())
	if r.retries = 0; !hurried && (!r.marking() || r.needsMarker()) {
		r.end(nil, cause)
	}
	r.endIfLong()
}

func (r *read) endIfLong() {
	if !r.done && r.requests == mostRequests {
		r.end(nil, errBehind)
	}
}

func (r *read) end(replies [][]uint16, err error) { r.done, r.replies, r.err = true, replies, err }
