package prospect

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// Real devices share lines, each of which carries one request at a time. This file guesses how long those are busy.

// maxBacklog keeps a request's wait for its line well short of the time after which its sensors are unreachable.
const maxBacklog = 3 * time.Second

// untriedTrip is allowed for a device that has never replied, since its latency_ms may be only the default.
const untriedTrip = 250 * time.Millisecond

// LineTime is how long a request usually keeps its line busy.
func (p *Pending) LineTime(request *evidence.DeviceRequest) time.Duration {
	return 2 * p.store.Sensor(request.Sensors[0]).Lag
}

// LongestLineTime is LineTime, unless that is only a guess.
func (p *Pending) LongestLineTime(request *evidence.DeviceRequest) time.Duration {
	if !p.store.Sensor(request.Sensors[0]).Heard {
		return max(untriedTrip, p.LineTime(request))
	}
	return p.LineTime(request)
}

// Backlog is how long a line is expected to be busy with the requests of all servers, and how long it well may be.
func (p *Pending) Backlog(now clock.Time, line *evidence.Line) (expected, atMost time.Duration) {
	for _, request := range line.Requests {
		if last, takes := p.store.Probe(request.Sensors[0]), p.LineTime(request); last.InFlight && now < p.onLineUntil[request] {
			expected, atMost = expected+min(takes, max(0, last.SentAt.Add(takes).Sub(now))), atMost+p.LongestLineTime(request)
		}
	}
	return expected, atMost
}

// HasRoom reports whether a request may join a line that may well have that backlog.
func (p *Pending) HasRoom(request *evidence.DeviceRequest, backlog time.Duration) bool {
	return backlog == 0 || backlog+p.LongestLineTime(request) <= maxBacklog
}

// noteRead is NoteProbe for a live sensor. The probe counts as sent when its turn on the line should come.
func (p *Pending) noteRead(at clock.Time, r evidence.ProbeRequest, request *evidence.DeviceRequest) (isNew bool) {
	backlog, atMost := p.Backlog(at, request.Line)
	if r.Wait = backlog; !p.store.RecordProbe(at, r) {
		return false
	}
	p.onLineUntil[request] = at.Add(atMost + 2*p.LongestLineTime(request))
	return true
}
