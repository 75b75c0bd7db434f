package replica

import (
	"math"
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// maxBarriers bounds those that wait while there is no majority. A later one serves for all before it.
const maxBarriers = 256

type barriers struct {
	open      []*barrier
	requested bool
	// The latest began at openedAt, and the latest that has passed at confirmed.
	openedAt, confirmed clock.Time
}

// barrier is what each server held at some time after at.
type barrier struct {
	at    clock.Time
	lists []List
	// answers is the first beat of each live server that echoes one sent since, and this server's own state.
	answers []*Beat
}

// Confirm asks for a barrier, after which Confirmed is later than now.
func (r *Replica) Confirm() { r.requested = true }

// ConfirmAfresh is Confirm, and lets no earlier barrier pass any more.
func (r *Replica) ConfirmAfresh() { r.open, r.requested = nil, true }

// Confirmed returns the latest time by which all that any server had applied is applied here.
// Unless this server is Alone, its clock has been checked by then too.
func (r *Replica) Confirmed() clock.Time {
	if !r.Live() {
		return -clock.Never
	}
	return r.confirmed
}

// LastBarrier is when the latest began.
func (r *Replica) LastBarrier() clock.Time { return r.openedAt }

// openBarrier reports whether the peers should answer at once.
func (r *Replica) openBarrier(now clock.Time) bool {
	wanted := !r.live || len(r.lists) > 1 && r.settling == nil
	if len(r.open) > 0 {
		// One that began before this server was live, or under a list whose servers have gone, may never pass.
		wanted = now.Sub(r.open[len(r.open)-1].at) > SuspectAfter
	}
	if !wanted && !r.requested {
		return false
	}
	b := &barrier{at: now, lists: r.lists}
	if r.live {
		b.answers = append(b.answers, &Beat{From: r.self, Positions: r.positions(), Wanted: r.wanted})
	}
	if len(r.open) == maxBarriers {
		// Every other one goes. The oldest are the nearest to passing, but may have had answers with which they never will.
		odd := true
		r.open = slices.DeleteFunc(r.open, func(*barrier) bool { odd = !odd; return odd })
	}
	r.open, r.requested, r.openedAt = append(r.open, b), false, now
	return true
}

func (r *Replica) noteAnswer(p *peer, beat *Beat) {
	for _, b := range r.open {
		if beat.Live && b.at <= beat.Echo && b.answerOf(p.Server) == nil {
			b.answers = append(b.answers, beat)
		}
	}
}

func (b *barrier) answerOf(server int) *Beat {
	if i := slices.IndexFunc(b.answers, func(a *Beat) bool { return a.From.Server == server }); i >= 0 {
		return b.answers[i]
	}
	return nil
}

// target is the highest number that a majority of some list might have reached, if those not heard have reached any.
// It falls as more are heard, so a position that only a lost server held holds nothing up.
func (b *barrier) target(lists []List, in func(*Beat) uint64) uint64 {
	return math.MaxUint64 - byMajority(lists, func(server int) uint64 {
		if answer := b.answerOf(server); answer != nil {
			return math.MaxUint64 - in(answer)
		}
		return 0
	})
}

func (r *Replica) passBarriers(now clock.Time) {
	for i, b := range slices.Backward(r.open) {
		if !r.passes(now, b) {
			continue
		}
		if !r.live && !r.finishJoining() {
			return
		}
		// A server may join with an inventory that the others have yet to take on, but must not answer from it.
		if r.using <= r.Agreed() {
			r.confirmed = b.at
		}
		if r.settling == nil && len(b.lists) > 1 {
			r.settling = b
		}
		r.open = slices.Delete(r.open, 0, i+1)
		return
	}
}

func (r *Replica) passes(now clock.Time, b *barrier) bool {
	// A list that was settled since the barrier began may have been answered for before it held what it should.
	lists := slices.Concat(b.lists, r.lists)
	if b.target(lists, wantedIn) > r.using || r.using > r.agreed(r.lists, r.wanted, wantedIn) && r.live {
		return false
	}
	if r.witnesses.Checked(now).At < b.at && !r.Alone() {
		return false
	}
	for _, answer := range b.answers {
		for _, p := range answer.Positions {
			if !r.isRetired(p.Stream) && p.Held > r.stream(p.Stream).applied && b.target(lists, heldIn(p.Stream)) > r.stream(p.Stream).applied {
				return false
			}
		}
	}
	return true
}
