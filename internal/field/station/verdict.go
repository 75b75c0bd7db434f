package station

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// witnessWait is how long a verdict waits for a server that knew this clock before the jump, if the one in use did not.
// A server on this machine gets as long to hear from its own witness.
const witnessWait = 2 * time.Second

// compareClocks takes the time that a server's message tells, and then judges the jumps that it acknowledges.
func (r *route) compareClocks(now clock.Time, stops *clock.Stops, down *wire.Down) {
	h, proven := r.host, stops.Proven()
	h.comparisons++
	if down.SharesClock {
		stops.Share(down.Lost)
	}
	for i := 0; i < len(down.Orders) && down.Generation == r.generation; i++ {
		o := &down.Orders[i]
		index, ok := r.find(o.Station)
		if !ok || o.Ack == 0 || o.Ack > h.stations[index].sent {
			continue
		}
		s, sampling := &h.stations[index], h.Driver.Sampling(index, now)
		if f := slices.IndexFunc(s.unacked, func(f wire.Frame) bool { return f.Seq == o.Ack }); f >= 0 {
			// The link rounds the server's clock down.
			stops.Answered(now, now.Add(s.unacked[f].Sampling.Sub(sampling)-wire.Tick))
		}
		if s.verdictDue {
			stops.Hear(now, down.Sent)
			s.judgeRates(o.Ack, sampling, func(since clock.Time) (time.Duration, bool) {
				since = now.Add(since.Sub(sampling))
				return h.stoodSince(now, since), down.SharesClock || !stops.Spans(since) && h.askWitnesses(now, since)
			})
		}
	}
	stops.Hear(now, down.Sent)
	if h.stops += stops.Proven() - proven; stops.Proven() > proven {
		h.excuseJumps(now)
		h.showStop(now)
		h.dropOverdueSamples(now)
	}
}

// stoodSince is the most that any server has proved this clock to have lost since a time.
func (h *Host) stoodSince(now, since clock.Time) (lost time.Duration) {
	for _, r := range h.routes {
		for i := range r.links {
			lost = max(lost, r.links[i].stops.Since(now, since))
		}
	}
	return lost
}

// askWitnesses pings the servers that knew this clock at a time, and reports whether there are any.
func (h *Host) askWitnesses(now, at clock.Time) (found bool) {
	for _, r := range h.routes {
		for i := range r.links {
			if l := &r.links[i]; l.stops.Spans(at) {
				if found = true; l.last.Server != 0 && l.pingedAt == clock.Never {
					r.send(now, i, nil)
				}
			}
		}
	}
	return found
}

func (h *Host) excuseJumps(now clock.Time) {
	for index := range h.stations {
		s := &h.stations[index]
		for i := 0; i < len(s.members) && s.verdictDue; i++ {
			h.excuseJump(now, s, &s.members[i].rate, h.Driver.Sampling(index, now))
		}
	}
}

// excuseJump does not wait for an acknowledgement if a stop is already proven, since a restart meanwhile would make the jump real.
func (h *Host) excuseJump(now clock.Time, s *station, r *rate, sampling clock.Time) {
	if r.excess > 0 && r.excess <= h.stoodSince(now, now.Add(r.since.Sub(sampling))) {
		s.giveVerdict(r, false, sampling)
	}
}

func (s *station) giveVerdict(r *rate, broken bool, sampling clock.Time) {
	r.broken, r.excess, r.clearAt = broken, 0, sampling.Add(latenessMemory)
	// Servers age a live read by both clocks. A periodic sample's step must not reach back across the stop.
	s.doubt(r, !broken && !r.live, sampling)
}

func (s *station) judgeRates(acked uint64, sampling clock.Time, stood func(since clock.Time) (lost time.Duration, mayBeMore bool)) {
	s.verdictDue = false
	for i := range s.members {
		switch r := &s.members[i].rate; {
		case r.excess == 0:
		case r.frame > acked:
			s.verdictDue = true
		default:
			lost, mayBeMore := stood(r.since)
			if r.judgeBy = min(r.judgeBy, sampling.Add(witnessWait)); r.excess > lost && mayBeMore && sampling < r.judgeBy {
				s.verdictDue, s.speakBy = true, min(s.speakBy, sampling.Add(witnessWait/4))
				continue
			}
			s.giveVerdict(r, r.excess > lost, sampling)
		}
	}
}

// showStop has each station speak whose samples a stop can void. The servers know only that it came before the next frame,
// so an idle station would lose the samples that it is first asked for, however much later.
func (h *Host) showStop(now clock.Time) {
	for index := range h.stations {
		if s := &h.stations[index]; s.any(func(m *member) bool { return m.linked || m.heartbeat > 0 }) {
			s.speakBy, h.due[index] = min(s.speakBy, h.Driver.Sampling(index, now)), now
		}
	}
}
