package station

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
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
	s.opening = s.incarnation == 0 && h.Generation == 0
	if list := o.SensorList; list != nil {
		doubted = doubted || len(s.members) > 0 && wire.RosterCount(list.Roster) > wire.RosterCount(s.roster)+1
		kept := s.enrol(list, sampling, true)
		s.stated = nil
		s.recallSilences()
		if s.idle = s.idle || !s.welcomed && s.readsDevices(); !s.idle {
			h.Driver.Enrol(index, list.Sensors, kept)
		}
	}
	if doubted {
		h.readAfresh(index, sampling)
	}
	s.incarnation, s.welcomed, s.displaced, s.snapshotDue = o.Incarnation, true, false, true
	s.redirections = 0
}

// readAfresh is for a station whose sensors another process may have spoken for. Each process takes its own samples of
// real devices, and nothing orders those of two, so it may offer only what it reads once it has the station.
// A sensor that takes its own samples has the same for every process.
func (h *Host) readAfresh(index int, sampling clock.Time) {
	s := &h.stations[index]
	s.opening = false
	// The driver numbers the reports of an idle station from the start, so its members must begin anew too.
	if !s.local && !s.idle && !s.readsDevices() && (!s.displaced || !s.pollsDevices()) {
		return
	}
	s.noteSilences(sampling)
	s.enrol(&wire.SensorList{Digest: s.digest, Roster: s.roster, Sensors: s.sensorList}, sampling, false)
	s.recallSilences()
	h.Driver.Enrol(index, nil, nil)
	s.idle = true
}

// bearableStop leaves a read the rest of the 5 s for which a sample may be overdue.
const bearableStop = 2 * time.Second

// dropOverdueSamples follows the proof of a stop. This clock would take up to a period to reach the next read of a polled device.
// A sample is taken only once in an incarnation, so the station begins another, as if it had restarted. That stays below any rival's.
func (h *Host) dropOverdueSamples(now clock.Time) {
	for index := range h.stations {
		s, sampling, since := &h.stations[index], h.Driver.Sampling(index, now), clock.Never
		for i := range s.members {
			if m := &s.members[i]; m.reads > 0 && m.heartbeat == 0 && !m.linked {
				since = min(since, m.lastAsked)
			}
		}
		if since == clock.Never || h.stoodSince(now, now.Add(since.Sub(sampling))) < bearableStop {
			continue
		}
		if h.readAfresh(index, sampling); s.welcomed {
			s.incarnation, h.due[index] = s.incarnation+1, now
		}
	}
}

func (s *station) readsDevices() bool {
	return slices.ContainsFunc(s.sensorList, func(spec wire.Spec) bool { return spec.Source != "" })
}

// pollsDevices counts a simulated sensor that is read when asked, since each process makes its own requests.
func (s *station) pollsDevices() bool {
	return slices.ContainsFunc(s.sensorList, func(spec wire.Spec) bool {
		return spec.Source != "" && source.FedOf(spec.Source) == nil || spec.WhenAsked()
	})
}

// beginReading is for a station that has had an order. So its snapshot has been applied, and no rival's frame will be.
func (h *Host) beginReading(now clock.Time, index int) {
	if s := &h.stations[index]; s.idle && s.welcomed && !s.lease.lapsed(now) {
		s.idle = false
		h.Driver.Enrol(index, s.sensorList, slices.Repeat([]int{-1}, len(s.sensorList)))
	}
}
