package custody

import (
	"maps"
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// loans has the stations that processes may be reading with no record, as far as this server has heard.
// Only their leases make them let go, so other claims wait for those, even once the log takes entries again.
type loans map[loan]loanTimes

type loan struct {
	station string
	start   uint64
}

// The borrower's lease had begun by claimedAt. It has lapsed by endsBy, unless the loan is noted again.
type loanTimes struct{ claimedAt, endsBy clock.Time }

func (all *loans) note(now clock.Time, l *link, c *heard) {
	if *all == nil {
		*all = loans{}
	}
	(*all)[loan{c.Station, l.Start}] = loanTimes{c.at, now.Add(sharedWait)}
}

func (all loans) forgetLapsed(now clock.Time) {
	maps.DeleteFunc(all, func(_ loan, t loanTimes) bool { return now >= t.endsBy })
}

// holdUp reports whether another start may still read some of the devices. Those that are new to the station may come from any.
func (all loans) holdUp(now clock.Time, l *link, c *heard, held, next *Tenure) bool {
	isNew := !next.isWithin(held)
	for other, t := range all {
		if other.start != l.Start && (isNew && now.Sub(c.at) < sharedWait || other.station == c.Station && now.Sub(max(c.at, t.claimedAt)) < sharedWait) {
			return true
		}
	}
	return false
}

func (t *Tenure) isWithin(other *Tenure) bool {
	return !slices.ContainsFunc(t.Devices, func(d Device) bool { return !has(other.Devices, d) })
}

// lend answers a claim that the log has yet to take. The process must first keep to a lease. A restart is then granted at once
// what it had, and the rest is granted when a borrower that this server has not heard of would have let go.
func (k *Keeper) lend(now clock.Time, l *link, c *heard, held, next *Tenure, grant *Grant) *Grant {
	waited, covered := now.Sub(c.at), (held.Reading || l.follows(held.Holder)) && !held.isPaired() && next.isWithin(held)
	switch grant.Unrecorded = true; {
	case !c.Borrows && waited < RecordWait:
		return nil
	case !next.Reading:
	case !c.Borrows:
		grant.Withheld = c.Devices
	case !covered && waited < Lease:
		return nil
	default:
		if k.loans.note(now, l, c); !covered && waited < sharedWait { // Another server may have heard the claim sooner.
			return nil
		}
	}
	return grant
}
