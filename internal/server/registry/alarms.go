package registry

import "halden.example/bracket/internal/server/standing/alarms"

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
	next.Alarms = s.Alarms.Amended(&a)
	next.Acknowledgements = next.acknowledgementsInForce()
	return next, err
}
