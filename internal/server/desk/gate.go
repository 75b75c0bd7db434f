package desk

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// A query holds a place at the gate from before its sensors are looked for until the engine has begun on it.

const (
	// That should take at most backlogTarget, however long its deadline, since another caller's short one may have to wait behind it.
	backlogTarget = 50 * time.Millisecond
	// But a known one may then wait for its round, which delays nobody, for roundShare of its deadline and at most longestForRound.
	roundShare, longestForRound = 0.4, 800 * time.Millisecond
	// On its way a query waits for a core up to about turnsToBegin times, which a loop that rests between short turns does not show.
	turnsToBegin = 16
	// A server is pressed once some loop of it has had no rest for pressedAfter.
	pressedAfter = 20 * time.Millisecond
)

// patience is how long it may wait outside the gate.
func (q *Query) patience(now clock.Time) time.Duration {
	return max(0, q.Due().Sub(now)-api.WayBack(milliseconds(q.Request.DeadlineMs))) / 2
}

func (d *Desk) gateAccepts(now clock.Time, q *Query) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if q.place.Until = now.Add(q.patience(now)); !q.New {
		q.place.ForRound = min(time.Duration(roundShare*float64(milliseconds(q.Request.DeadlineMs))), longestForRound)
	}
	return d.gate.Accepts(now, &q.place, d.restedAt < now.Add(-pressedAfter))
}

// Enter is for a query that has been admitted, and reports whether it may go on to Begin at once. Otherwise proceed is called when it may,
// and must neither wait nor call the desk. The query is no longer Admitted then, if it was turned away.
func (d *Desk) Enter(now clock.Time, q *Query, proceed func()) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.gate.Enter(now, &q.place); q.place.Inside() {
		return true
	}
	d.lastTicket++
	ticket := d.lastTicket
	d.unsettled[ticket], q.stage, q.waited = q, awaitsPlace, true
	q.place.Called = func() {
		d.looks.remove(q)
		if delete(d.unsettled, ticket); !q.place.Inside() {
			d.limiter.Release(&q.work)
			d.shed.Add(1)
			q.work.Memory = 0
		}
		proceed()
	}
	d.lookAt(q.place.Until, q)
	return false
}

// Turned is to follow each turn of the engine. A query that the engine has had for long enough before each loop last rested
// is waiting for something other than a core, such as the field or another server, and so gives up its place.
func (d *Desk) Turned(now clock.Time, strain Strain) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.restedAt = now.Add(-strain.Unrested)
	d.gate.Turned(now, strain.Turn)
	scheduled := turnsToBegin * d.host.Lag()
	before := d.restedAt.Add(-BarrierWait - 2*d.host.Status().Trip - scheduled)
	for ; len(d.placed) > 0 && d.placed[0].At < before; d.placed = d.placed[1:] {
		if q := d.unsettled[d.placed[0].Value]; q != nil {
			d.gate.Done(now, &q.place, d.placed[0].At.Add(scheduled), backlogTarget)
		}
	}
}
