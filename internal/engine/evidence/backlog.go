package evidence

import (
	"time"

	"halden.example/bracket/internal/engine/flow"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A process that owes over mostBacklog replies is behind. Probes fade from each count by backlogHalfLife, since some are lost.
const mostBacklog, backlogHalfLife = 512, 5 * time.Second

// probeCount is a number of probes that fades.
type probeCount struct{ clock.Count }

func (c *probeCount) at(now clock.Time) float64 { return c.At(now, backlogHalfLife) }

func (c *probeCount) add(now clock.Time, probes float64) { c.Add(now, probes, backlogHalfLife) }

// backlogged is how long the frame that was applied at a time had waited in the servers.
type backlogged struct {
	at clock.Time
	by time.Duration
}

// QueueWait is how long a process's frames wait in a queue, or zero if none stands.
func (f *Field) QueueWait(now clock.Time, p *Process) time.Duration {
	if p == nil {
		return 0
	}
	return f.Flow.Wait(now, &p.Gauge, now >= p.AnswerDue)
}

// Lateness is how much longer to allow for a process's answers. Unlike QueueWait, it may rest on one frame, or on a queue that may return.
func (f *Field) Lateness(now clock.Time, p *Process) time.Duration {
	late := max(f.QueueWait(now, p), p.Gauge.LongDelay(now))
	if b := f.backlogged; b.by > Slack && now < b.at.Add(2*flow.LongQueue) {
		late += min(b.by, flow.LongQueue) // The rest counts as a queue.
	}
	if f.Flow.IsFull(now, &p.Gauge) || f.Flow.AnyNarrow(now) && f.Flow.TakesTurns(now, &p.Gauge) {
		return max(late, flow.LongQueue)
	}
	return late
}

// LinkQueue is the Queue and Full of a wire.Down for the process with this key.
func (f *Field) LinkQueue(now clock.Time, key uint64) (queue time.Duration, full bool) {
	if !f.Flow.AnyNarrow(now) {
		return 0, false
	}
	p := f.byKey[key]
	if p == nil || !f.Flow.TakesTurns(now, &p.Gauge) {
		return 0, false
	}
	return max(time.Millisecond, p.Gauge.LastWait().Round(time.Millisecond)), f.Flow.Rations(now, &p.Gauge)
}

// ProbesInFlight counts those of all servers. Lost ones fade.
func (f *Field) ProbesInFlight(now clock.Time) float64 { return f.inFlight.at(now) }

// Congested reports whether a sensor's link is full, or has lately been.
// Lateness makes the planner want repeats and copies, which would only fill it again.
func (s *Store) Congested(now clock.Time, sensor int32) bool {
	p := s.stations[s.StationOf(sensor)].Process
	return p != nil && s.Flow.IsFull(now, &p.Gauge)
}

// PushShare is the most of its samples in which sums should have a sensor push. It is 1 unless the sensor's link may be narrow.
func (s *Store) PushShare(now clock.Time, sensor int32) float64 {
	if s.Field == nil || !s.Flow.LimitsPushes(now) || s.stations[s.StationOf(sensor)].Process == nil {
		return 1
	}
	return s.Flow.PushShare(now, &s.stations[s.StationOf(sensor)].Process.Gauge)
}

// LinkTrip is the time to expect from an order until its answer.
// A process's own round trip is slow to learn of a long queue, since few of its messages get through.
func (f *Field) LinkTrip(now clock.Time, p *Process) time.Duration {
	if wait := f.QueueWait(now, p); wait > flow.LongQueue {
		return max(p.RoundTrip, wait)
	}
	return p.RoundTrip
}

// HoldsBackVouchRequest reports whether a station's answer to the last request may still be in a queue.
// The frames that are ahead of it there end the station's debt, and each would otherwise allow another request.
func (s *Store) HoldsBackVouchRequest(at clock.Time, station int32) bool {
	state := &s.stations[station]
	if state.OwedSince != clock.Never && state.Process.Gauge.IsRationed(at) {
		return at.Sub(state.AskedAt) < wire.IdlePing // The station remembers the request until its turn comes.
	}
	wait := s.Lateness(at, state.Process)
	behind := state.SpokeAt > state.AskedAt && state.AskedAt.Sub(state.leftAt) > 4*Slack
	return (behind || wait > flow.LongQueue) && at.Sub(state.AskedAt) < max(wait, 2*flow.LongQueue)
}

// HoldsBackProbe reports whether a sensor gets no probe until its last has been answered.
// A process or a link that is behind has yet to come to that one. Another would only keep it from the other sensors.
func (s *Store) HoldsBackProbe(at clock.Time, sensor int32) bool {
	p, process := &s.probes[sensor], s.stations[s.StationOf(sensor)].Process
	if !p.InFlight || p.replied || p.SentAt > at || process == nil {
		return false
	}
	// Once the queue has passed the time when its reply should have left, it was lost.
	return process.backlog.at(at) > mostBacklog ||
		s.Flow.IsFull(at, &process.Gauge) && at.Sub(p.SentAt) < s.QueueWait(at, process)+2*s.sensors[sensor].Lag+time.Second
}
