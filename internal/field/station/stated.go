package station

import "halden.example/bracket/internal/model/inventory/source"

// Stated is the facts that a sensor's row has, but that a site of level 1 leaves out of its Spec.
func (h *Host) Stated(station int, sensor uint16) source.Facts {
	s := &h.stations[station]
	if !h.KnowsFacts(station) {
		return 0
	}
	facts, _ := source.ParseFacts(s.stated.Sensors[sensor].Assume, s.sensorList[sensor].Source)
	return facts
}

// KnowsFacts reports whether a server has told those for the station's present list.
func (h *Host) KnowsFacts(station int) bool {
	s := &h.stations[station]
	return s.stated != nil && s.stated.Digest == s.digest && len(s.stated.Sensors) == len(s.sensorList)
}
