package evidence

import "halden.example/bracket/internal/model/interval"

// A Sensor takes several cache lines, so a question about many reads these columns instead. They give up to 32 sensors of
// one sample group at a time, and a mask has a bit for each.

// probeTag is what it takes to tell whether a sensor is worth a look for a plan.
type probeTag struct {
	// cost is rounded down.
	cost float32
	// through is the low bits of the last sample that a probe has spoken of.
	through uint32
}

// noteProbe must follow each change by which a sensor's probe covers more.
func (s *Store) noteProbe(sensor int32) {
	p := &s.probes[sensor]
	s.probeTags[sensor].through = uint32(p.Through)
	s.sampleGroups[s.sensors[sensor].SampleGroup].LastProbe.join(p)
}

// Gather is Held for each sensor. It reports false unless all are held.
func (s *Store) Gather(have []interval.Interval, row Row, sensors []int32) (vouched uint32, held bool) {
	cells := s.cells
	for i, sensor := range sensors {
		c := &cells[row.offset+sensor]
		if !c.holds(row.Sample) {
			return 0, false
		}
		have[i], vouched = c.Interval, vouched|c.mark&1<<(i&31)
	}
	return vouched, true
}

// Vouched has the sensors whose evidence about the row's sample is a vouch.
func (s *Store) Vouched(row Row, sensors []int32) (vouched uint32) {
	for i, sensor := range sensors {
		if k, c := &s.sketches[sensor], &s.cells[row.offset+sensor]; k.sample <= row.Sample {
			vouched |= bit(k.sample == row.Sample) & bit(k.vouched) << (i & 31)
		} else if c.holds(row.Sample) {
			vouched |= c.mark & 1 << (i & 31)
		}
	}
	return vouched
}

// MayBeProbed has at least the sensors whose latest probes reach the row's sample.
func (s *Store) MayBeProbed(row Row, sensors []int32) (probed uint32) {
	tags := s.probeTags
	for i, sensor := range sensors {
		probed |= ^(tags[sensor].through - uint32(row.Sample)) >> 31 << (i & 31)
	}
	return probed
}

// Promised reports whether a sensor holds a promise.
func (s *Store) Promised(sensor int32) bool { return s.sketches[sensor].promised }

// LeastCost is no more than the sensor's.
func (s *Store) LeastCost(sensor int32) float32 { return s.probeTags[sensor].cost }
