package custody

import (
	"maps"

	"halden.example/bracket/internal/model/clock"
)

// loans has the stations that this server has let processes read with no record.
// Only their leases make them let go, so other claims wait for those, even once the log takes entries again.
type loans struct {
	all map[loan]loanTimes
	// last is the latest of their ends.
	last clock.Time
}

type loan struct {
	station string
	start   uint64
}

// The borrower's lease had begun by claimedAt. It has lapsed by endsBy, unless the loan is noted again.
type loanTimes struct{ claimedAt, endsBy clock.Time }

// noteLoan is repeated for as long as the borrower is heard, whatever this server would now say to it.
func (k *Keeper) noteLoan(now clock.Time, l *link, c *heard) {
	s := &k.loans
	if s.all == nil {
		s.all = map[loan]loanTimes{}
	}
	if now >= s.last {
		k.grapevine.tellAt = now
	}
	s.last = now.Add(sharedWait)
	s.all[loan{c.Station, l.Start}] = loanTimes{c.at, s.last}
}

func (s *loans) forgetLapsed(now clock.Time) {
	maps.DeleteFunc(s.all, func(_ loan, t loanTimes) bool { return now >= t.endsBy })
}

// isRestart reports whether a claim is for no more than its place has had, and no other place can have borrowed that.
func (l *link) isRestart(held, next *Tenure) bool {
	return l.follows(held.Holder) && !held.isPaired() && isSubset(next.Devices, held.Devices)
}

// mayBorrow keeps a restart from having to wait for a loan that its server may not have heard of.
func (l *link) mayBorrow(held *Tenure) bool {
	return l.follows(held.Holder) || held.isPaired() || held.Holder.Start == 0
}

// awaitsLoans reports whether another start may still read some of the devices. Those that are new to the station may come from any.
func (k *Keeper) awaitsLoans(now clock.Time, l *link, c *heard, held, next *Tenure) bool {
	if !l.isRestart(held, next) && now.Sub(c.wantedAt) < sharedWait && k.mayBeLent(now) {
		return true
	}
	for other, t := range k.loans.all {
		if other.start != l.Start && other.station == c.Station && now.Sub(max(c.at, t.claimedAt)) < sharedWait {
			return true
		}
	}
	return false
}

// lend answers a claim that the log has yet to take. The process must first keep to a lease. A restart is then granted at once
// what it had, and the rest is granted when a borrower that this server has not heard of would have let go.
func (k *Keeper) lend(now clock.Time, l *link, c *heard, held, next *Tenure, grant *Grant) *Grant {
	c.offeredAt = min(c.offeredAt, now)
	waited, isRestart := now.Sub(c.wantedAt), l.isRestart(held, next)
	switch grant.Unrecorded = true; {
	case !c.Borrows && now.Sub(c.offeredAt) < RecordWait:
		return nil
	case !next.Reading:
	case !l.mayBorrow(held):
		return nil
	case !c.Borrows:
		grant.Withheld = c.Devices
	case !isRestart && waited < Lease:
		return nil
	default:
		c.Lent = true
		if k.noteLoan(now, l, c); !isRestart && waited < sharedWait { // Another server may have heard the claim sooner.
			return nil
		}
	}
	return grant
}
