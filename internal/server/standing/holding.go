package standing

import (
	"maps"
	"slices"
)

// take is the one way in for a result, whichever server made it. This server holds it only if it is certainly later than
// the last that it held, and then cuts it to fit that one. So it never lends its vote to a run across a no that has had its vote.
func (b *Scheduler) take(e *entry, told *result, from int) {
	latest, shown := e.latest, e.shown
	for _, held := range []*result{latest, shown} {
		if told.sameRound(held) {
			e.noteRivals(told.Raised, held.Raised)
		}
	}
	switch {
	case told.sameRound(latest):
		b.hold(e, latest.with(told))
	case told.isAfter(latest):
		b.hold(e, told.cutTo(latest, b.unseenStop(), e.deadline()))
	case !b.briefed && e.isDecision():
		b.hold(e, b.recall(e, told))
	}
	if !told.sameRound(e.latest) {
		if b.show(e, told); told.isAfter(e.shown) {
			e.passedOver = appendRecent(e.passedOver, told)
		}
	}
	b.show(e, e.latest)
	if differs(latest, e.latest) || differs(shown, e.shown) {
		b.passOn(e, from, !e.latest.sameRound(latest))
	}
}

func differs(before, after *result) bool {
	return before != after && (!after.sameRound(before) || before.Recorded != after.Recorded || !maps.Equal(before.Runs, after.Runs) ||
		!slices.Equal(before.Raised, after.Raised))
}

func (b *Scheduler) hold(e *entry, r *result) {
	if b.briefed && !r.isBlank() {
		if r.Holders = union(r.Holders, []int{b.self}); e.needsPrior() {
			r.Off = r.offAfter(e.prior.off)
		}
		b.putNumbersBack(e, r)
	}
	r.Agreed = r.Agreed || b.isMajority(r.Holders)
	r.Recorded = r.Recorded || r.Server == b.self && e.mayShow(r)
	if !r.sameRound(e.latest) {
		e.takenAt, e.askedAt = b.tickedAt, r.asked
		e.noteRaising(r)
	}
	b.groups += r.groups() - e.latest.groups()
	e.latest, e.beforeEdit, e.askedAt = r, nil, max(e.askedAt, r.asked)
}

func (b *Scheduler) show(e *entry, r *result) {
	switch {
	case r.sameRound(e.shown):
		r = e.shown.with(r)
	case !e.mayShow(r) || !r.isAfter(e.shown):
		return
	case r.Server == b.self:
		b.record(e, r.Asked)
	case r.saysNo():
		e.noesShown[r.Server] = appendRecent(e.noesShown[r.Server], r.Asked)
	}
	e.countHolds(r)
	b.countTransitions(e, r)
	e.passedOver = slices.DeleteFunc(e.passedOver, func(other *result) bool { return !other.isAfter(r) })
	e.shown, e.newestAt = r, max(e.newestAt, r.asked)
}

// mayShow asks for no majority where there are no runs, since nothing then rests on an earlier result.
func (e *entry) mayShow(r *result) bool {
	return !e.isDecision() || r.Agreed
}

func (b *Scheduler) isMajority(servers []int) bool {
	return 2*count(servers, b.servers) > len(b.servers)
}

// isHalf reports whether every majority of the members has one of these servers.
func isHalf(servers, members []int) bool { return 2*count(servers, members) >= len(members) }

func count(servers, members []int) (n int) {
	for _, server := range members {
		if slices.Contains(servers, server) {
			n++
		}
	}
	return n
}
