package clock

import "time"

// A nearby witness may add a loss only once in nearbyLossEvery.
const nearbyLossEvery = 5 * time.Second

// Nearby is a witness that is much nearer than the others. A check allows for its whole round trip as time that may have
// been lost, so this one gives narrower checks. It is never needed, and it is trusted less than the others:
// a clock that runs wild must not widen everything, so its word is dropped if it claims more than they leave open.
type Nearby struct {
	witness Witness
	last    Reading
	// It may next add a loss at lossAt, if hasCost says that it has added one before.
	lossAt  Time
	hasCost bool
}

// HearNearby takes the latest reading of a nearby witness, which may be the same as before. Settle must follow.
func (w *Witnesses) HearNearby(n *Nearby, r Reading, othersTrip time.Duration) {
	if r == n.last || r.Process == 0 || w.vacant {
		return
	}
	if r.Process != n.last.Process {
		n.witness = Witness{}
	}
	n.last = r
	trial := *w
	trial.Hear(&n.witness, r.Trip, true)
	if trial.due != w.due {
		if trial.due.Most > othersTrip+2*leastLoss || n.hasCost && r.Back < n.lossAt {
			n.witness = Witness{}
			return
		}
		n.lossAt, n.hasCost = r.Back.Add(nearbyLossEvery), true
	}
	*w = trial
}
