package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/wire"
)

const (
	// strides is how many spacings of vouches are told apart: every sample, every second sample, and so on.
	strides = 5
	// needMemory is how many samples the use of vouches is averaged over.
	needMemory = 8
	// A vouch that is asked for costs twice one that comes unasked, so a standing order pays if about half are used.
	breakEven = 0.4
	// solicitGap is how often a station that does not reply is asked again.
	solicitGap = 500 * time.Millisecond
	// slack is the allowance for scheduling delays, before anything is called overdue.
	slack = 25 * time.Millisecond
)

// vouchNeed is how often questions have lately depended on a bank's vouches.
type vouchNeed struct {
	// use[i] is the share of recent samples in which a vouch at least every i+1 samples was wanted.
	use [strides]float32
	// tightest is the least stride that was wanted in sample, or zero if none has ever been.
	sample   int64
	tightest int8
	at       clock.Time

	deadlines deadlines
}

// note records that in a sample a question with this deadline wanted a vouch at least once in stride samples.
func (n *vouchNeed) note(now clock.Time, sample int64, stride int, deadline time.Duration) {
	n.deadlines.note(now, deadline)
	if n.tightest == 0 || sample != n.sample && now > n.at {
		if sample < n.sample && sample > n.sample-needMemory && n.tightest != 0 {
			return // a round about an earlier instant
		}
		fade := fading(sample - n.sample)
		for i := range n.use {
			n.use[i] *= fade
		}
		n.sample, n.tightest, n.at = sample, strides+1, now
	}
	for ; int(n.tightest) > stride; n.tightest-- {
		n.use[n.tightest-2] += 1.0 / needMemory
	}
}

func fading(samples int64) float32 {
	if samples < 0 || samples > 8*needMemory {
		return 0
	}
	fade := float32(1)
	for range samples {
		fade *= 1 - 1.0/needMemory
	}
	return fade
}

// stride is how many samples apart unasked vouches should be, or zero if they would not pay.
func (n *vouchNeed) stride(now clock.Time, period time.Duration) int {
	if n.tightest == 0 {
		return 0
	}
	fade := fading(int64(now.Sub(n.at) / period))
	for i, use := range n.use {
		if use*fade >= breakEven {
			return i + 1
		}
	}
	return 0
}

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
		if needed := n.deadlines.shortest(now); needed > 0 && (deadline == 0 || needed < deadline) {
			deadline = needed
		}
	}
	if every > 0 {
		order.VouchEvery, order.VouchFor = every, 2*every+time.Second
	}
	// A vouch that waits for a missing signal must still leave time for the reply.
	order.Patience = min(max(deadline*3/4-10*time.Millisecond, deadline/4), time.Second)
	if deadline == 0 {
		order.Patience = 100 * time.Millisecond
	}
	l.leaseUntil, l.leaseEvery, l.patience = now.Add(order.VouchFor), every, order.Patience
}

// vouchDue is when the station's vouch for the view's sample is overdue, or false if it must be asked for.
func (e *Engine) vouchDue(now clock.Time, bank *evidence.Bank, view *evidence.View) (clock.Time, bool) {
	l := &e.links[bank.Station]
	if l.replyDue != clock.Never {
		return l.replyDue, true
	}
	due := view.Began.Add(l.patience + l.roundTrip + slack)
	coming := l.leaseEvery <= bank.Period && view.Began < l.leaseUntil || l.solicitedAt >= view.Began.Add(-view.Doubt)
	if l.solicitedAt >= view.Began.Add(-view.Doubt) {
		due = max(due, l.solicitedAt.Add(l.roundTrip+slack))
	}
	return due, coming && now < due
}

// solicit asks a station for a vouch. Its reply also shows that it is there, and how its sensors are.
func (e *Engine) solicit(now clock.Time, station int32, began clock.Time) {
	l := &e.links[station]
	if l.session == 0 || l.owedSince != clock.Never && now.Sub(l.solicitedAt) < solicitGap {
		return
	}
	e.orderFor(station).VouchNow = true
	e.totals.StationCost++
	e.revisions[station]++
	if l.solicitedAt = now; l.owedSince == clock.Never {
		l.owedSince, l.replyDue = now, max(now, began.Add(l.patience)).Add(2*l.roundTrip+slack)
	}
}
