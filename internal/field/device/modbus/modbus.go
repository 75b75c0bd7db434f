// Package modbus reads registers over Modbus TCP, and over serial servers that pass RTU frames.
//
// A serial reply names no address and has no number. A serial server passes it on as it is, and a gateway passes it on
// under the number of whichever request it then awaits. So in both framings a late reply can pass for a later request's,
// and a station cannot even see whether there is a gateway. Every request therefore goes into its unit's ledger.
//
// A unit may answer late by any time, lose or ignore any request, refuse it, or say that it is busy. A gateway may drop
// any reply, give it another function code, and tell of its own timeout by silence, by closing, or by an exception.
// After a timeout it may also send the request again, unseen, so that the unit replies to it several times.
// A process may end at any moment, and another may take turns with it. These are assumed:
//
//   - A unit gets requests in the order of sending, and gives at most one reply to each copy, in that order.
//     Only "busy" and "acknowledge" may overtake, and a refusal after an "acknowledge" that was heard.
//   - Data has the length that its request asked for.
//   - A gateway repeats a request only after a timeout, at most source.Path.Retries times, and not once it has replied.
//     Its timeout is no shorter than timeoutsWithin takes it to be, or else a reply that follows one stands out as slow.
//   - Exceptions 1 to 3 under the unit's number are the unit's, and so is a 4 that comes before any timeout.
//     That is not assumed of the first six for a request that has brought data.
//   - Exception 6 is the last word on some request, if it comes through a serial server or the unit ignores markers.
//
// Replies of another master, or under another unit's number, are outvoted. That is only a guess against another master,
// which is why a source must state sole_master. However many replies a read takes, its sample is one of them, whole.
//
// The decisions are in account, unit and read, which the tests search exhaustively against that model.
//
// # Extra requests
//
// Under sole_master a block is read once, unless another unit on its Modbus TCP line owes replies.
// Just after that unit has missed one, a changed block is read two or three times. Later, only jumps are read again, as with masters=one.
// A jump is over three times the second largest of a value's last 32 changes.
//
// Otherwise a changed value is read twice, since the first reply may have been another master's. A block that differs in three replies in a row
// moves faster than its line, so the third is taken unless it stands out. Its next 30 are read once, unless they jump.
// For an hour after a jump has proved false, a line that is under 30% full reads every moving block three times.
// A jump takes up to five equal replies, or the middle of nine, while another unit owes some.
// No period allows for that, or for checking a jump under one master, so both need spare time unless a reply has just been missed.
// So does outvoting two strays when most of a block jumps, which only a quick line does.
// With none, a jump of most of a block waits for the votes of later periods.
//
// While the reader's line.Permit is wary, no statement of one master counts, and on a serial line a change is followed by a marker.
// While it has neighbours, even a block that always moves is read up to three times.
//
// A unit that the process takes up, or takes up again, gets one marker. After a lost or slow reply, it gets one if it answers markers,
// or one for each copy that may be owed if it refuses them. A reply is slow if it takes 200 ms, and 40 ms longer than the unit's quickest.
// So is one that takes 25 ms longer than the link's usual spread explains.
// That margin is small because a slow unit looks like a distant gateway with a short timeout.
// A unit that returns after a day thus takes 20 to 30 requests, or up to four times that if it refuses markers and the gateway retries three times.
//
// A marker that is ignored costs one wait, and then another of the four kinds is tried. If a unit ignores them all,
// each read takes one more request for each copy that may be owed, and the unit is unknown from about 30.
package modbus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

// modbus is one gateway and its units.
type modbus struct {
	connection
	// lock is the line's, or nil.
	lock   *line.Lock
	record *line.Record
	units  map[uint8]*served
	tenure tenure
	rests  *line.Parts[uint8]
	spare  spare
	// strayAt is when a reply that looked like a stray was last outvoted.
	strayAt time.Time
	// heldUp is how long the latest read spent on pauses and markers before it first asked for its block.
	heldUp time.Duration
}

// Speak is the line.Speaker of this protocol.
func Speak(n *line.Network, to source.Line) (line.Protocol, *line.Lock) {
	gateway := to.(source.Gateway)
	lock := line.NewLock(n, gateway.Address)
	return &modbus{
		connection: newConnection(n, gateway), lock: lock, record: line.NewRecord(n, lock, gateway.Address),
		units: map[uint8]*served{}, rests: line.NewParts[uint8](n.Options.Wait),
	}, lock
}

func (m *modbus) Follow(bool) bool {
	m.followed = true
	m.rests.Shared()
	return false
}

// tripTo is how long the latest request held the line, with the pause that the next one needs.
func (m *modbus) tripTo(id uint8) time.Duration {
	trip := time.Since(m.sentAt) + m.units[id].pace.gap.duration()
	if m.listensFirst() {
		trip += lookFor
	}
	return trip
}

// read returns one reply, or several to choose from. Each has one word for each address of the block.
func (m *modbus) read(ctx context.Context, id uint8, want block, path source.Path, d doubt) ([][]uint16, error) {
	if m.tenure.beginsAnew(id) || m.units[id] == nil {
		m.units[id] = &served{unit: newUnit(id, m.gateway.RTU), rests: line.NewParts[block](m.network.Options.Wait), unsealed: map[block]int{}}
		if !m.followed { // Otherwise it is to count as changed.
			m.units[id].account = m.load(id)
		}
	}
	u := m.units[id]
	ofUnit, ofBlock, began := m.rests.Get(id), u.rests.Get(want), time.Now()
	if err := cmp.Or(ofUnit.Resting(), ofBlock.Resting()); err != nil {
		return nil, err
	}
	replies, err := m.readNow(ctx, u, want, path, d)
	silentBesideAnother := errors.Is(err, line.ErrLate) && m.rests.IsShared()
	switch {
	case err == nil || concernsSpan(err) && !u.mayBeDead(err):
		u.answeredAt = time.Now()
		m.rests.Answered(ofUnit, m.sentAt)
		u.rests.Answered(ofBlock, m.sentAt)
	case errors.Is(err, errNoMarker):
		err = fmt.Errorf("%w; restart the unit and its gateway, and then delete %s", err, cmp.Or(m.record.Path(recordName(id)), "its debts by restarting the station"))
	case errors.Is(err, errBehind), errors.Is(err, errSecondMaster), errors.Is(err, errUnsealed), errors.Is(err, line.ErrLineInUse), isBroken(err) && !silentBesideAnother:
		// The unit has not failed, and needs no rest.
	case errors.Is(err, line.ErrLate) && m.mayBeHeldUp(u):
		u.excusedAt = time.Now()
	case !u.rests.Failed(ofBlock, err, began):
		m.rests.Failed(ofUnit, err, began)
	}
	return replies, err
}

// stallsLast is how long a live unit's silence may be put down to its line.
const stallsLast = 15 * time.Second

// mayBeHeldUp reports whether another unit's late reply can explain a unit's silence. Each explains only one.
func (m *modbus) mayBeHeldUp(u *served) bool {
	for _, other := range m.units {
		if other != u && other.repliedLateAt.After(u.excusedAt) && time.Since(other.repliedLateAt) < line.LongestRest {
			return time.Since(u.answeredAt) < stallsLast
		}
	}
	return false
}

func isBroken(err error) bool {
	_, broken := errors.AsType[line.Broken](err)
	return broken
}

func (m *modbus) readNow(ctx context.Context, u *served, want block, path source.Path, d doubt) ([][]uint16, error) {
	defer m.spare.during()()
	m.resume(u)
	defer func() { _ = m.save(u.unit) }() // The line sees for itself whether its turn was lost.
	if err := m.clearLine(ctx, u); err != nil {
		return nil, err
	}
	r, began, before := u.begin(want, path, d), time.Now(), u.blocks[want]
	u.mustSeal = false
	for asked := false; !r.done; {
		if err := m.step(ctx, u, r); err != nil {
			return nil, err
		}
		if !asked {
			m.heldUp, asked = m.sentAt.Sub(began), !r.marking()
		}
	}
	if u.mustSeal && r.err == nil && !u.suspect {
		if err := m.seal(ctx, u, want, path); err != nil {
			u.blocks[want] = before
			return nil, err
		}
	}
	if u.suspect {
		u.blocks[want] = before // Or the same stray would need no votes next time.
		return nil, errSecondMaster
	}
	return r.replies, r.err
}

// step makes a read's next request. It fails if the read cannot go on.
func (m *modbus) step(ctx context.Context, u *served, r *read) error {
	answerable := u.blocks[r.want].words != nil && u.rests.Get(r.want).Failure == nil
	if r.needsMarker() {
		answerable = u.MarkerAnswered && u.unheard == 0 && u.pace.noisy > 0
	}
	gap := u.pace.next(answerable)
	if rest := max(gap.duration()-time.Since(u.heardAt), retryPauses[r.retries], time.Until(u.caughtUpAt)); rest > 0 && !clock.Sleep(ctx, rest) || ctx.Err() != nil {
		return line.Broken{Cause: ctx.Err()}
	}
	paced := u.unheard == 0 && time.Since(u.heardAt) < gap.duration()+gapSlack
	// A trial that leaves late can fail, though it cannot succeed.
	early := paced || u.unheard == 0 && time.Since(u.heardAt) < u.pace.gap.duration()
	if r.requests > 0 || gap > 0 {
		if err := m.clearLine(ctx, u); err != nil {
			return err
		}
	}
	asked := r.next()
	if err := m.save(u.unit); err != nil {
		return err
	}
	began := clock.Now()
	reply, err := m.exchange(ctx, u, asked, m.waitFor(u, early && u.pace.doubts(gap)))
	if err == nil {
		u.repliedAfter(clock.Now().Sub(began), r, reply)
	} else {
		r.failed(err)
	}
	if m.record.Secure(recordName(u.id), u.unheard); u.unheard > 0 && !r.marking() {
		if u.missedAt = time.Now(); m.sentAt.Sub(u.pressedAt) < time.Second {
			u.overrunAt = u.missedAt
		}
	}
	if isBroken(err) {
		return err
	}
	// Further trials would add debts for good to a unit that ignores markers.
	answeredBefore := r.marking() && u.MarkerAnswered || !r.marking() && u.blocks[r.want].words != nil
	switch byChance := answeredBefore && u.ignored == 0; {
	case u.unheard == 0:
		if u.heardAt = time.Now(); paced {
			u.pace.heardAfter(gap, len(u.blocks)-1)
		}
	case early:
		u.pace.ignoredAfter(gap, byChance)
	case byChance:
		u.pace.lost()
	}
	u.Gap = u.pace.gap
	return nil
}

// waitFor is short for a request that may well be too soon, and for a unit that holds replies back until the next request.
func (m *modbus) waitFor(u *served, hurried bool) time.Duration {
	switch wait := m.network.Options.Wait; {
	case !m.heard && (m.rests.Get(u.id).Failure == nil || !m.rests.IsShared()):
		return wait
	case hurried, u.unheard == 0 && time.Since(u.outwaitedAt) < line.LongestRest:
		return min(max(line.LeastWait, 4*u.lastTook), wait)
	}
	return m.rests.WaitFor(m.rests.Get(u.id))
}

// exchange sends a request, and returns the frame that is offered as its reply.
func (m *modbus) exchange(ctx context.Context, u *served, asked block, wait time.Duration) (frame, error) {
	conn := m.conn
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	request := frame{unit: u.id, pdu: readPDU(asked)}
	err := m.send(&request, wait)
	for err == nil {
		var reply frame
		if reply, err = m.receive(u.id); err != nil {
			break
		}
		code, refused := reply.exception()
		earlier := m.gateway.RTU && !refused && !reply.hasBytes(asked.bytes()) && u.explains(reply)
		if !reply.damaged && (!reply.answers(request) || earlier) { // The damage may be in its unit or function.
			m.overhear(u, reply)
			continue
		}
		if m.answeredAt = time.Now(); code != acknowledge || !m.gateway.RTU {
			return reply, nil
		}
		u.settle(reply)
		err = conn.SetDeadline(m.sentAt.Add(m.network.Options.Wait)) // The reply itself may follow.
	}
	if err = m.explain(err); errors.Is(err, line.ErrLate) {
		u.givenUp, u.givenUpSentAt = &request, m.sentAt
	}
	return frame{}, err
}
