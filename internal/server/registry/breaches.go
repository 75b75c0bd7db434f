package registry

import "halden.example/bracket/internal/model/breach"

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
	next.Breaches = s.Breaches.Amended(a.Under(s.Site))
	return next, err
}

// breachesAfter takes the state that a change has otherwise led to.
// A backup only adds to them, since it cannot show that an excursion has ended.
func (s *State) breachesAfter(c *Change) *breach.Ledger {
	ledger := s.Breaches.Under(s.Site, s.InventoryVersion)
	if c.Restore == nil {
		return ledger
	}
	return ledger.Amended(breach.Amendment{Breaches: c.Restore.Breaches}.Under(s.Site))
}

// OnInventory has expect given the breaches that come with each new inventory, before that is adopted. Call it before the registry is used.
func (r *Registry) OnInventory(expect func(*breach.Ledger)) { r.expect = expect }
