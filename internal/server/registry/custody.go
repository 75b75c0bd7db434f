package registry

import (
	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/server/trail"
)

// custodyFormat is the first byte of an entry that amends who reads which devices, from level 3. That is no new revision.
const custodyFormat = 0xb0 | format

// EncodeCustody gives the log entry for Registry.Apply.
func EncodeCustody(a *custody.Amendment) []byte {
	entry, _ := a.MarshalMsg([]byte{custodyFormat}) // Appending to a slice cannot fail.
	return entry
}

func (s *State) handedOver(data []byte) (State, error) {
	next := *s
	var a custody.Amendment
	_, err := a.UnmarshalMsg(data)
	next.Custody = s.Custody.Recorded(&a, s.Revision, s.Site)
	return next, err
}

// isRebuiltBy reports whether a change restores a site whose later readers this cluster cannot know.
func (s *State) isRebuiltBy(c *Change) bool {
	return c.Restore != nil && (s.InventoryVersion == 0 || len(c.Restore.Custody)+len(c.Restore.Edits) > 0)
}

func (s *State) custodyAfter(c *Change) custody.Ledger {
	if s.isRebuiltBy(c) {
		return s.Custody.Restored(c.Restore.Custody)
	}
	return s.Custody.Stopped(c.Stopped)
}

// CustodyIn works out who waits for whom. Assignments count only on a site with credentials.
func (r *Registry) CustodyIn(s *State, secured bool) *custody.View {
	processes := s.Processes
	if !secured {
		processes = nil
	}
	return r.devices.View(custody.Registry{Revision: s.Revision, Site: s.Site, Owner: processes.Owner, Ledger: s.Custody, Trial: !secured})
}

func (s *State) describeStopped(d *trail.Draft, process string) {
	for _, station := range s.Custody.ReadBy(process) {
		d.Set(trail.Station, station, "read_by", process, "")
	}
}
