package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/wire"
)

const (
	// solicitGap is how often a station that does not reply is asked again.
	solicitGap = 500 * time.Millisecond
	// slack is the allowance for scheduling delays, before anything is called overdue.
	slack = 25 * time.Millisecond
)

// inheritLease keeps up the standing order that a station got from an earlier leader.
func (e *Engine) inheritLease(now clock.Time, station int32, every time.Duration) {
	state := &e.store.Stations[station]
	for b := state.FirstBank; b < state.EndBank && every > 0; b++ {
		if n := &e.needs[b]; n.tightest == 0 {
			n.sample, n.tightest, n.at = e.store.View(b, now).First, strides+1, now
			for i := max(1, int(every/e.store.Banks[b].Period)) - 1; i < strides; i++ {
				n.use[i] = 0.6
			}
		}
	}
}

// renewLease puts the standing order for vouches on an order that is going out anyway.
func (e *Engine) renewLease(now clock.Time, station int32, order *wire.Order) {
	state, l := &e.store.Stations[station], &e.links[station]
	var every, deadline time.Duration
	for b := state.FirstBank; b < state.EndBank; b++ {
		n, period := &e.needs[b], e.store.Banks[b].Period
		if bankEvery := time.Duration(n.stride(now, period)) * period; bankEvery > 0 && (every == 0 || bankEvery < every) {
			every = bankEvery
		}
		if needed := e.deadlines[b].shortest(now); needed > 0 && (deadline == 0 || needed < deadline) {
			deadline = needed
		}
	}
	if every > 0 {
		order.VouchEvery, order.VouchFor = every, 2*every+time.Second
	}
	order.Patience = patienceFor(deadline)
	if deadline == 0 {
		order.Patience = 100 * time.Millisecond
	}
	l.leaseUntil, l.leaseEvery, l.patience = now.Add(order.VouchFor), every, order.Patience
}

// patienceFor is how long a vouch may wait for a missing signal, and still leave time for the reply.
func patienceFor(deadline time.Duration) time.Duration {
	return min(max(deadline*3/4-10*time.Millisecond, deadline/4), time.Second)
}

// vouchDue is when the station's vouch for the view's sample is overdue, or false if it must be asked for.
func (e *Engine) vouchDue(now clock.Time, bank *evidence.Bank, view *evidence.View, deadline time.Duration) (due clock.Time, coming bool) {
	l := &e.links[bank.Station]
	asked := l.solicitedAt >= view.Began.Add(-view.Doubt)
	due = view.Began.Add(l.patience + l.roundTrip + e.grace())
	if l.replyDue != clock.Never {
		due, asked = l.replyDue, true
	} else if asked {
		due = max(due, l.solicitedAt.Add(l.roundTrip+e.grace()))
	}
	// The station was told to suit longer deadlines, so one missing signal could hold its vouch past this one.
	if patience := patienceFor(deadline); patience < l.patience {
		due = min(due, view.Began.Add(patience-l.roundTrip))
	}
	leased := l.leaseEvery > 0 && l.leaseEvery <= bank.Period && view.Began < l.leaseUntil
	return due, now < due && (asked || leased)
}

// solicit asks a station for a vouch in time for a round. Its reply also shows that it is there, and how its sensors are.
func (e *Engine) solicit(now clock.Time, r *round, p *part) {
	l, patience := &e.links[p.station], patienceFor(r.lane.deadline)
	if l.session == 0 || l.owedSince != clock.Never && now.Sub(l.solicitedAt) < solicitGap && l.patience <= patience {
		return
	}
	e.orderFor(p.station).VouchNow = true
	e.deadlines[p.bank].note(now, r.lane.deadline)
	e.totals.StationCost++
	e.revisions[p.station]++
	l.patience = min(l.patience, patience)
	due := max(now, e.store.View(p.bank, r.instant).Began.Add(l.patience)).Add(2*l.roundTrip + e.grace())
	if l.owedSince == clock.Never {
		l.owedSince = now
	} else if now.Sub(l.solicitedAt) > 2*solicitGap {
		l.hopedUntil = due // A station with nothing to say may have been back for long.
	}
	l.solicitedAt, l.replyDue = now, min(l.replyDue, due)
}
