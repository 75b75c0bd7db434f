package station

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// unlistedKnock is how often a station that the inventory does not name asks again, in case its welcome is lost.
const unlistedKnock = 10 * time.Second

// welcome takes the answer to a hello.
func (h *Host) welcome(index int, o *wire.Order, sampling clock.Time) {
	s := &h.stations[index]
	if o.Incarnation <= s.incarnation {
		// The servers never saw its last incarnation, since it was unlisted first. A hello tells them.
		if !s.welcomed {
			s.knockAt = -clock.Never
		}
		return
	}
	doubted := s.displaced
	if list := o.SensorList; list != nil {
		doubted = doubted || len(s.members) > 0 && list.Roster > s.roster+1
		h.Driver.Enrol(index, list.Sensors, s.enrol(list, sampling, true))
	}
	if doubted {
		h.readAfresh(index, sampling)
	}
	s.incarnation, s.welcomed, s.displaced, s.snapshotDue = o.Incarnation, true, false, true
}

// readAfresh is for a station whose sensors another process may have spoken for. Each process takes its own samples of
// real devices, and nothing orders those of two, so it may offer only what it reads from now on.
// A sensor that takes its own samples has the same for every process.
func (h *Host) readAfresh(index int, sampling clock.Time) {
	s := &h.stations[index]
	if !s.local {
		return
	}
	old := s.members
	h.Driver.Enrol(index, s.sensorList, s.enrol(&wire.SensorList{Digest: s.digest, Roster: s.roster, Sensors: s.sensorList}, sampling, false))
	for i := range old {
		if old[i].outOfRange != nil { // The limits stay in doubt until a reading is inside them.
			s.members[i].bad, s.members[i].outOfRange = true, old[i].outOfRange
		}
	}
}
