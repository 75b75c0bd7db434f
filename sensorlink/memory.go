package sensorlink

import (
	"math"
	"slices"

	"halden.example/bracket/internal/model/sensorwire"
)

// memory is what a point needs in order to find a breach and tell of it. It outlasts gaps in the samples, and sessions.
type memory struct {
	of sensorwire.Point
	// least and most are of the latest sample that was not bad, and of any values outside the limits since that were too old to be samples.
	least, most float64
	// unsampled says that there were some.
	unsampled bool
	// reach is as of the latest sample inside the limits, which was taken at the estimate goodAt.
	reach  sensorwire.Reach
	goodAt int64
	// jump is owed until a band answers it. jumpLate is kept without the offset, like a point's lateness.
	jump     float64
	jumpLate int64
}

// recall gives each point of a new session its memory. The offset has risen by shift since the last session.
// A point that is not listed keeps its memory while there is room, since a station that is starting may list only some.
func (d *Device) recall(shift int64) {
	for _, m := range d.memories {
		m.goodAt, m.jumpLate = m.goodAt+shift, m.jumpLate-shift
	}
	spare := slices.Clone(d.memories)
	for i := range d.points {
		p := &d.points[i]
		if j := slices.IndexFunc(spare, func(m *memory) bool { return m.of.Name == p.Name }); j >= 0 {
			p.memory = spare[j]
			spare = slices.Delete(spare, j, j+1)
		}
	}
	for i := range d.points {
		p := &d.points[i]
		if p.memory == nil && len(d.memories) < sensorwire.MaxPoints {
			p.memory = new(memory)
			d.memories = append(d.memories, p.memory)
		} else if p.memory == nil {
			p.memory, spare = spare[0], spare[1:]
		}
		p.describe(p.Point)
	}
}

// describe drops what was known of another point, or of another rate.
func (m *memory) describe(as sensorwire.Point) {
	if m.of.Name != as.Name {
		*m = memory{least: math.Inf(1), most: math.Inf(-1)}
	}
	if m.of.Period != as.Period || m.of.Step != as.Step || m.of.Deadband != as.Deadband {
		m.reach, m.jump = sensorwire.Anywhere(), 0
	}
	m.of = as
}

// jumps takes a sample inside the limits, and reports whether the rate cannot explain it.
func (m *memory) jumps(v float64, estimate, late int64) bool {
	samples := max(1, sensorwire.SampleAt(estimate, m.of.Period)-sensorwire.SampleAt(m.goodAt, m.of.Period))
	// A step allows for two periods and for a value's age, which counts only once. The conversion forbids a fused multiply-add.
	gap, age := 2*m.of.Period, m.of.Heartbeat
	deadband, most := float64(m.of.Deadband), float64(m.of.Step*(float64(samples*gap)/float64(gap+age)))
	slack := float64(m.of.Step * (float64(age) / float64(gap+age)))
	over := m.reach.MoveTo(v-deadband, v+deadband, most, slack)
	if m.goodAt = estimate; over <= 0 {
		return false
	}
	// Lateness can excuse a jump, so one that was late must not hide another that was not.
	if m.jump == 0 || late < m.jumpLate {
		m.jumpLate = late
	}
	m.jump = max(m.jump, over)
	return true
}
