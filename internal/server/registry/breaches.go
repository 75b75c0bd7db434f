package registry

import (
	"bytes"
	"cmp"
	"slices"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// amendmentFormat is the first byte of an entry that amends the breaches.
// That is no new revision: it must not void an administrator's change that is under way.
const amendmentFormat = 0x80 | format

// EncodeAmendment gives the log entry for Registry.Apply.
func EncodeAmendment(a *breach.Amendment) []byte {
	entry, _ := a.MarshalMsg([]byte{amendmentFormat}) // Appending to a slice cannot fail.
	return entry
}

func (s *State) amended(data []byte) (State, error) {
	next := *s
	var a breach.Amendment
	_, err := a.UnmarshalMsg(data)
	a.Breaches = append(a.Breaches, s.carried(a.Breaches)...)
	next.Breaches = s.Breaches.AmendedInLog(a.Under(s.Site), s.LevelInForce())
	next.strand(a.Breaches)
	return next, err
}

// strand keeps those of these breaches that the ledger lacks under their sources' present spellings. Older servers drop them,
// so the ledger must too. The nodes log them again, but a restart could come first.
func (s *State) strand(earlier []breach.Breach) {
	all := breach.Amendment{Breaches: slices.Concat(s.stranded, breach.Carried(s.stranded, s.Site), breach.Carried(earlier, s.Site))}
	known := &breach.Ledger{Inventory: s.InventoryVersion, Breaches: new(breach.Ledger).Amended(all.Under(s.Site)).Breaches}
	s.stranded = s.Breaches.Lacking(known).Breaches
}

// KnownBreaches is the ledger, and what it has dropped by mistake. It is no revision of the log.
func (s *State) KnownBreaches() *breach.Ledger {
	return s.Breaches.Amended(&breach.Amendment{Breaches: s.stranded})
}

// WithBreaches returns a copy for a backup, which also has those of another ledger that still apply. Full disks keep some out of the log.
func (s *State) WithBreaches(other *breach.Ledger) *State {
	if other == nil {
		return s
	}
	with := *s
	with.Breaches = s.Breaches.Amended(s.Breaches.Lacking(other).Under(s.Site))
	return &with
}

// Restate is for cluster.Config. At level 1 it keeps an amendment from weakening a stretch that its proposer had not yet seen in the log.
func (r *Registry) Restate(asides [][]byte) (restated [][]byte) {
	s := r.State()
	if s.LevelInForce() >= wire.Level2 {
		return asides
	}
	ledger := s.Breaches
	for _, data := range asides {
		if body, amends := bytes.CutPrefix(data, []byte{amendmentFormat}); amends {
			a := new(breach.Amendment)
			_, err := a.UnmarshalMsg(body)
			a = ledger.Restated(a)
			if data = EncodeAmendment(a); err != nil || len(data) > cluster.MaxAside {
				continue // It is proposed again.
			}
			ledger = ledger.AmendedInLog(a.Under(s.Site), s.LevelInForce())
		}
		restated = append(restated, data)
	}
	return restated
}

// carried follows the edits of sources, as an entry is applied. Every server must have the same ledger, so that waits for level 2.
func (s *State) carried(some []breach.Breach) []breach.Breach {
	if s.LevelInForce() < wire.Level2 {
		return nil
	}
	return breach.Carried(some, s.Site)
}

// breachesAfter takes the state that a change has otherwise led to.
// A backup only adds to them, since it cannot show that an excursion has ended.
func (s *State) breachesAfter(c *Change) *breach.Ledger {
	added := s.carried(s.Breaches.Breaches)
	if c.Restore != nil {
		added = append(added, c.Restore.Breaches...)
	}
	return s.Breaches.Under(s.Site, s.InventoryVersion).AmendedInLog(breach.Amendment{Breaches: added}.Under(s.Site), s.LevelInForce())
}

// KeepFormerLimits adds the limits that a change narrows on its way to the next site, and at level 1 the breaches of the sources that it respells.
// They travel as a backup's breaches do, so that programs of level 1 apply them too.
func (s *State) KeepFormerLimits(c *Change, next *inventory.Site) {
	ledger := s.breachesAfter(c)
	kept := ledger.Narrowed(s.Site, next, s.InventoryVersion+1)
	if s.LevelInForce() < wire.Level2 {
		kept = append(breach.Carried(ledger.Breaches, next), kept...)
		c.kept = &keeping{s.Breaches, next, len(kept)}
	}
	if len(kept) > 0 {
		c.Restore = cmp.Or(c.Restore, &Restore{})
		c.Restore.Breaches = slices.Concat(c.Restore.Breaches, kept)
	}
}

// keeping is what KeepFormerLimits was given at level 1, and how many breaches it added.
type keeping struct {
	ledger *breach.Ledger
	next   *inventory.Site
	added  int
}

// DependsOnLedger reports whether the change could lose a breach that is logged between the call of KeepAgain and its own entry.
func (c *Change) DependsOnLedger() bool { return c.kept != nil }

// KeepAgain repeats KeepFormerLimits for such a change if the ledger has moved on, and reports whether it has.
func (s *State) KeepAgain(c *Change) bool {
	if s.Breaches == c.kept.ledger || s.Revision != c.Base {
		return false
	}
	if c.kept.added > 0 {
		c.Restore.Breaches = c.Restore.Breaches[:len(c.Restore.Breaches)-c.kept.added]
	}
	s.KeepFormerLimits(c, c.kept.next)
	return true
}

// OnInventory has expect given the breaches that come with each new inventory, before that is adopted. Call it before the registry is used.
func (r *Registry) OnInventory(expect func(*breach.Ledger)) { r.expect = expect }
