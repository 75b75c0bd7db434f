package custody

// hasStandby reports whether a linked process in another place hosts the station too.
func (k *Keeper) hasStandby(l *link, station string) bool {
	for _, other := range k.links {
		if !other.follows(l.Claimant) && other.claims[station] != nil && other.speaksFor(station) {
			return true
		}
	}
	return false
}

// isTwin reports whether a linked start in a link's place has shown that it runs beside it.
func (k *Keeper) isTwin(start Claimant, l *link) bool {
	other := k.links[k.linked[start]]
	return other != nil && other.outlives(l.Claimant)
}

// noteStandby tells a holder of its standby through the ledger, since they may have no server in common.
func (l *link) noteStandby(c *heard, v *View, w *Work) {
	if !c.Shared || len(c.Devices) > 0 {
		return
	}
	held := v.Ledger.of(c.Station)
	if !held.Reading || held.Holder == l.Claimant || !l.isRightful(c.Station, v) {
		return
	}
	if cloned := held.Cloned || l.follows(held.Holder) && l.outlives(held.Holder); !held.isPaired() || cloned != held.Cloned {
		held.Standby, held.Cloned = true, cloned
		w.put(held)
	}
}
