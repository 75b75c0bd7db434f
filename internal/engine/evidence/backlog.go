package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// Over mostBacklog probes can make a queue. They fade from each count by backlogHalfLife, since some are lost.
	mostBacklog, backlogHalfLife = 512, 5 * time.Second
	// A queue of up to longQueue is that of one large plan, and clears by itself.
	longQueue = 250 * time.Millisecond
	// One that has brought no frame for emptyAfter has cleared.
	emptyAfter = 500 * time.Millisecond
)

// probeCount is a number of probes that fades.
type probeCount struct {
	probes float64
	from   clock.Time
}

func (c *probeCount) at(now clock.Time) float64 {
	if now <= c.from {
		return c.probes
	}
	return clock.Faded(c.probes, now.Sub(c.from), backlogHalfLife)
}

func (c *probeCount) add(now clock.Time, probes float64) {
	c.probes, c.from = max(0, c.at(now)+probes), max(now, c.from)
}

// sharedQueue is what the frames of all processes wait in, such as a network or the servers' cores.
type sharedQueue struct {
	// The newest frame from any station left at newest, and the last was applied at appliedAt.
	// So one prompt station shows that there is no such queue.
	newest, appliedAt clock.Time
	asked, inFlight   probeCount
}

func (f *Field) noteWait(now, leftAt clock.Time, from *Process) {
	f.queue.newest, f.queue.appliedAt = max(f.queue.newest, leftAt), now
	from.waited = now.Sub(leftAt)
}

// QueueWait is how late the whole field's frames come, if there have been enough probes to cause that.
// It is zero for a process that is prompt itself, since it may just be quiet while a slow neighbour speaks.
func (f *Field) QueueWait(now clock.Time, p *Process) time.Duration {
	q := &f.queue
	if q.appliedAt <= q.newest.Add(Slack) || now > q.appliedAt.Add(emptyAfter) {
		return 0
	}
	wait := q.appliedAt.Sub(q.newest)
	if p == nil || p.waited < wait/2 && now < p.AnswerDue || q.asked.at(now) <= mostBacklog {
		return 0
	}
	return wait
}

// ProbesInFlight counts those of all servers. Lost ones fade.
func (f *Field) ProbesInFlight(now clock.Time) float64 { return f.queue.inFlight.at(now) }

// Congested reports whether a sensor's reports must pass a long queue.
// Lateness makes the planner want repeats, copies and new promises, which would all lengthen it.
func (s *Store) Congested(now clock.Time, sensor int32) bool {
	return s.QueueWait(now, s.stations[s.StationOf(sensor)].Process) > longQueue
}

// LinkTrip is the time to expect from an order until its answer.
// A process's own round trip is slow to learn of a long queue, since few of its messages get through.
func (f *Field) LinkTrip(now clock.Time, p *Process) time.Duration {
	if wait := f.QueueWait(now, p); wait > longQueue {
		return max(p.RoundTrip, wait)
	}
	return p.RoundTrip
}

// HoldsBackProbe reports whether a sensor gets no probe until its last has been answered.
// A process or a field that is behind has yet to come to that one. Another would only keep it from the other sensors.
func (s *Store) HoldsBackProbe(at clock.Time, sensor int32) bool {
	p, process := &s.probes[sensor], s.stations[s.StationOf(sensor)].Process
	if !p.InFlight || p.SentAt > at || process == nil {
		return false
	}
	// Once frames have come that left well after its reply should have, it was lost.
	mayBeQueued := s.queue.newest < p.SentAt.Add(2*s.sensors[sensor].Lag+time.Second)
	return process.backlog.at(at) > mostBacklog || mayBeQueued && s.Congested(at, sensor)
}
