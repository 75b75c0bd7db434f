package registry

import (
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/server/standing/alarms"
)

// alarmsFormat is the first byte of an entry that counts alarms' transitions, from level 2. Like an amendment of the breaches, that is no new revision.
const alarmsFormat = 0x90 | format

// EncodeAlarms gives the log entry for Registry.Apply.
func EncodeAlarms(a *alarms.Amendment) []byte {
	entry, _ := a.MarshalMsg([]byte{alarmsFormat}) // Appending to a slice cannot fail.
	return entry
}

func (s *State) counted(data []byte) (State, error) {
	next := *s
	var a alarms.Amendment
	_, err := a.UnmarshalMsg(data)
	next.count(&a)
	return next, err
}

// count changes a state that nobody has seen yet.
func (s *State) count(a *alarms.Amendment) {
	if a.ChangesLog() {
		s.Alarms = s.Alarms.Amended(a)
		s.Acknowledgements = s.acknowledgementsInForce()
	}
}

// Listing is for standing.Scheduler.Use.
func (r *Registry) Listing() (clock.Time, standing.Listing) {
	s := r.State()
	return clock.Now(), standing.Listing{Revision: s.Revision, Questions: s.Questions, GroupsVersion: s.GroupsVersion, Alarms: s.Alarms, RestoredAt: s.restoredAt}
}

// OnQuestionRemoved has unlist called once State shows a removal, and before the next change. Call it before the registry is used.
func (r *Registry) OnQuestionRemoved(unlist func()) { r.unlist = unlist }
