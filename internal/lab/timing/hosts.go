package timing

import (
	"slices"
	"time"

	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
)

// never is the end of what did not end.
const never = time.Duration(1<<63 - 1)

// host is one that was not lost. The rest is only for a field host.
type host struct {
	launch.Host
	readings []sim.Reading
	sensors  int
	// slowest is the longest round trip that the inventory gives for one of its sensors.
	slowest time.Duration
	// heard is when the last of its sensors had a first report acknowledged. One with none in the warm-up was not wanted.
	heard time.Duration
}

func (s *study) meetHosts(readings [][]sim.Reading) {
	v := s.run.Inventory
	first := slices.Repeat([]time.Duration{never}, v.Len())
	for _, ack := range s.run.Acks {
		first[ack.Sensor] = min(first[ack.Sensor], ack.At)
	}
	for _, listed := range s.Present() {
		h := &host{Host: listed, heard: never}
		if s.hosts = append(s.hosts, h); h.Role != launch.Field {
			continue
		}
		h.readings, s.fields = readings[len(s.fields)], append(s.fields, h)
		for _, name := range s.Hosts.Stations(listed, v) {
			station, _ := v.Station(name)
			for sensor := v.Stations[station].First; sensor < v.Stations[station].End; sensor++ {
				h.sensors, h.slowest = h.sensors+1, max(h.slowest, v.Numbers(sensor).Latency)
				if at := first[sensor]; at < s.run.WarmUp && (h.heard == never || at > h.heard) {
					h.heard = at
				}
			}
		}
	}
}

// times are those of a host's events of one kind, in order. Earlier runs may have left some.
func (s *study) times(h *host, kind hostlog.Kind) (times []time.Duration) {
	for _, e := range s.Events[h.Name] {
		if e.Kind == kind {
			times = append(times, e.At.Sub(s.Zero))
		}
	}
	return times
}

// last is the time of the last such event by then.
func (s *study) last(h *host, kind hostlog.Kind, by time.Duration) (at time.Duration, found bool) {
	for _, t := range s.times(h, kind) {
		if t <= by {
			at, found = t, true
		}
	}
	return at, found
}

// first is the time of the first such event from then on.
func (s *study) first(h *host, kind hostlog.Kind, from time.Duration) time.Duration {
	for _, t := range s.times(h, kind) {
		if t >= from {
			return t
		}
	}
	return never
}

// passed lists the times within a span at which a field host passed a milestone, as far as a reading each second shows them.
func (h *host) passed(within span, milestone func(sim.Milestones) time.Duration) (times []time.Duration) {
	for _, r := range h.readings {
		if at := milestone(r.Milestones); at != 0 && within.holds(at) {
			times = append(times, at)
		}
	}
	return times
}

// linked is when it first had a link to every server, within a span.
func (h *host) linked(within span) time.Duration {
	return slices.Min(append(h.passed(within, func(m sim.Milestones) time.Duration { return m.Linked }), never))
}

// left is when it first took stations away from a server, within a span.
func (h *host) left(server int, within span) time.Duration {
	return slices.Min(append(h.passed(within, func(m sim.Milestones) time.Duration { return m.Left[server] }), never))
}

// resumed is when the last of its stations did, within a span.
func (h *host) resumed(within span) time.Duration {
	if times := h.passed(within, func(m sim.Milestones) time.Duration { return m.Resumed }); len(times) > 0 {
		return slices.Max(times)
	}
	return never
}

// isStruck reports whether a fault is of the host itself, or of any of its stations or sensors.
func (s *study) isStruck(h *host, f workload.Fault) bool {
	if h.Role != launch.Field {
		return h.Role == launch.Server && f.Server == h.Number
	}
	v, own := s.run.Inventory, s.Hosts.Stations(h.Host, s.run.Inventory)
	return slices.ContainsFunc(f.Stations, func(name string) bool { return slices.Contains(own, name) }) ||
		slices.ContainsFunc(f.Sensors, func(id string) bool {
			sensor := v.Sensor(id)
			return sensor != nil && slices.Contains(own, sensor.Station)
		})
}

// faultOf names one that struck a host within a span, if any did.
func (s *study) faultOf(h *host, within span) string {
	for _, f := range s.run.Faults {
		if spanOf(f).overlaps(within) && s.isStruck(h, f) {
			return string(f.Kind)
		}
	}
	if s.first(h, hostlog.Parted, within.from) < within.until {
		return "reached no server"
	}
	return ""
}
