package custody

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// hasStandby reports whether a linked process in another place hosts the station too.
func (k *Keeper) hasStandby(l *link, station string) bool {
	for _, other := range k.links {
		if !other.follows(l.Claimant) && other.claims[station] != nil && other.speaksFor(station) {
			return true
		}
	}
	return false
}

// askTwinsOf asks the other starts in a place whether they still run, and reports whether there are any. One that answers is no earlier start.
func (k *Keeper) askTwinsOf(c Claimant) (asks bool) {
	for _, other := range k.links {
		if other.follows(c) && other.Start != c.Start && !other.outlives(c) {
			asks = true
		}
	}
	return asks
}

// isTwin reports whether a start in a link's place has shown that it runs beside it.
func (k *Keeper) isTwin(start Claimant, l *link) bool {
	other := k.links[k.linked[start]]
	return slices.Contains(l.twins, start.Start) || other != nil && other.outlives(l.Claimant)
}

// isClone reports whether a start in a link's place is known to be no earlier one of its machine.
func (k *Keeper) isClone(start Claimant, l *link) bool {
	return l.strangers[start.Start] || k.isTwin(start, l)
}

// awaitsTwin reports whether a start in a link's place may yet show that it runs.
func (k *Keeper) awaitsTwin(now clock.Time, start Claimant, l *link) bool {
	return (k.hasPeers || k.linked[start] > 0) && now.Sub(l.openedAt) < twinWait
}

// noteStandby tells a holder of its standby through the ledger, since they may have no server in common.
func (k *Keeper) noteStandby(l *link, c *heard, v *View, w *Work) {
	if !c.Shared || len(c.Devices) > 0 {
		return
	}
	held := v.Ledger.of(c.Station)
	if !held.Reading || held.Holder == l.Claimant || !l.isRightful(c.Station, v) {
		return
	}
	if cloned := held.Cloned || l.follows(held.Holder) && l.outlives(held.Holder) && (k.isTwin(held.Holder, l) || !k.hasStandby(l, c.Station)); !held.isPaired() || cloned != held.Cloned {
		held.Standby, held.Cloned = true, cloned
		w.put(held)
	}
}
