package station

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// An on-demand sensor gives no signal, so only its reads show how slow it is and whether it is there.
// Nor does it need vouches, so its station speaks at least once in wire.Heartbeat, to show that the link is.

// demand is what a station knows of an on-demand member.
type demand struct {
	kind wire.Kind
	// askedAt is when the oldest unanswered read was wanted, or Never.
	askedAt clock.Time
	// request is the members that one read gives, this one included.
	request []int
}

// Read takes the reply of an on-demand sensor, whose device took that long over it.
func (h *Host) Read(now clock.Time, station int, r *wire.Report, took time.Duration) {
	if s, m, sampling := h.member(now, station, r.Sensor); m != nil {
		m.noteLag(max(took/2, time.Millisecond))
		if m.askedAt = clock.Never; m.kind == wire.Live {
			m.heard = sampling.Sample(m.period)
			m.measured, m.measuredChanged = wire.Measured{Sample: r.Sample, At: wire.WholeMillisecond(sampling.Add(time.Millisecond - took))}, m.heartbeat > 0
			s.checkRate(m, r.Values[len(r.Values)-1], read{sample: r.Sample, asked: sampling.Add(-took)}, m.heard+1, sampling)
			h.excuseJump(now, s, &m.rate, sampling)
		}
	}
	h.Report(now, station, r)
}

// groupRequests must follow each change of sensor list.
func (s *station) groupRequests() {
	s.onDemand = slices.ContainsFunc(s.sensorList, func(spec wire.Spec) bool { return spec.Kind != wire.Periodic })
	if !s.onDemand {
		return
	}
	for _, request := range source.Group(s.sensorList) {
		for _, i := range request.Sensors {
			s.members[i].request = request.Sensors
		}
	}
}

// wantsRead reports whether a probe asks for more than a read that has just been reported, and if so awaits a reply.
func (s *station) wantsRead(m *member, c *wire.Command, sampling clock.Time) bool {
	if m.kind == wire.Live && m.seq > 0 && c.Through <= m.heard {
		return false
	}
	if c.Through = max(c.Through, sampling.Sample(m.period)); m.kind == wire.Stepped && m.repeats(c, sampling) {
		return false
	}
	for _, i := range m.request {
		s.members[i].askedAt = min(s.members[i].askedAt, sampling)
	}
	return true
}
