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
	// A process has a queue of its own once all its frames for standFor have waited over longQueue.
	standFor = 500 * time.Millisecond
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
	waited := now.Sub(leftAt)
	if waited <= longQueue || from.waited <= longQueue {
		from.lateSince = now
	}
	from.waited, from.waitedAt = waited, now
}

// ownQueue is how late a process's frames come, if they all have for a while. Connections take turns on a full link,
// so a quiet process may be prompt while a busy one is seconds behind.
func (p *Process) ownQueue(now clock.Time) time.Duration {
	if p == nil || p.waitedAt.Sub(p.lateSince) < standFor || now > p.waitedAt.Add(emptyAfter) {
		return 0
	}
	return p.waited
}

// QueueWait is how late a process's frames come, or the whole field's, if there have been enough requests to cause that.
// It is zero for a process that is prompt itself, since it may just be quiet while a slow neighbour speaks.
func (f *Field) QueueWait(now clock.Time, p *Process) time.Duration {
	q := &f.queue
	if wait := p.ownQueue(now); wait > 0 && q.asked.at(now) > mostBacklog {
		return wait
	}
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

// HoldsBackVouchRequest reports whether a station's answer to the last request may still be in a long queue.
// The frames that are ahead of it there end the station's debt, and each would otherwise allow another request.
func (s *Store) HoldsBackVouchRequest(at clock.Time, station int32) bool {
	state := &s.stations[station]
	wait := s.QueueWait(at, state.Process)
	return wait > longQueue && at.Sub(state.AskedAt) < max(wait, 2*longQueue)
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
