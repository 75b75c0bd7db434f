package evidence

// Other packages see one sensor, sample group or station at a time, and never how the store lays them out.
// What they are given is for reading. All of these are inlined.

// NumSensors is the size of the inventory.
func (s *Store) NumSensors() int { return len(s.sensors) }

// NumSampleGroups counts those of all stations.
func (s *Store) NumSampleGroups() int { return len(s.sampleGroups) }

// NumStations is the number in the inventory.
func (s *Store) NumStations() int { return len(s.stations) }

// Sensor takes an index of the inventory.
func (s *Store) Sensor(sensor int32) *Sensor { return &s.sensors[sensor] }

// SampleGroup takes a sensor's, or one of a station's range.
func (s *Store) SampleGroup(sampleGroup int32) *SampleGroup { return &s.sampleGroups[sampleGroup] }

// Station takes an index of the inventory's stations.
func (s *Store) Station(station int32) *Station { return &s.stations[station] }

// Brief never changes.
func (s *Store) Brief(sensor int32) *Brief { return &s.briefs[sensor] }

// Probe is the sensor's latest.
func (s *Store) Probe(sensor int32) *Probe { return &s.probes[sensor] }

// Revision rises with every change to what is known or expected of a station.
func (s *Store) Revision(station int32) uint32 { return s.revisions[station] }
