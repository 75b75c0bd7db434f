package custody

import (
	"maps"
	"slices"

	"halden.example/bracket/internal/model/clock"
)

func (c *heard) waitsWithNoLedger(now clock.Time, contested func() map[Device]bool) bool {
	waited := now.Sub(c.at)
	return c.Shared && len(c.Devices) > 0 && waited < sharedWait || waited < RivalWait && slices.ContainsFunc(c.Devices, func(d Device) bool { return contested()[d] })
}

// contested stands in for the ledger. It has the devices that linked processes have yet to let go of.
func (k *Keeper) contested(v *View) map[Device]bool {
	all := map[Device]bool{}
	for _, l := range slices.AppendSeq(slices.Clone(k.closed), maps.Values(k.links)) {
		for station, c := range l.claims {
			latest, given := k.latest[station], v.devicesOf(station)
			for _, d := range c.Devices {
				if latest != nil && latest.Start != l.Start || !has(given, d) {
					all[d] = true
				}
			}
		}
	}
	return all
}
