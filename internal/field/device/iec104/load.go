package iec104

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// mostLoad is how much of a line checks may fill.
const mostLoad = 0.9

// use is what the requests for one subject take of their line.
type use struct {
	// usual is the quicker of the last two, so that a stall does not turn off the check which it calls for.
	usual, latest, period time.Duration
	at                    time.Time
}

// markerTime is how long an RTU's markers of a group take.
type markerTime struct {
	quickest time.Duration
	// latest are of those that waited for no other reply, and led to a value. The newest was at that time.
	latest [4]time.Duration
	at     time.Time
}

func (m *markerTime) add(took time.Duration) {
	copy(m.latest[1:], m.latest[:])
	m.latest[0], m.at = took, time.Now()
}

// expected soon forgets a slow spell, since only another marker can show that it is over.
func (m *markerTime) expected() time.Duration {
	if time.Since(m.at) > line.LongestRest {
		return m.quickest
	}
	return max(m.quickest, slices.Min(m.latest[:]))
}

// periodOf is 0 for a request that is made on demand, which has no steady share of the line.
func periodOf(request *source.Request) time.Duration {
	if request.Kind == wire.Live {
		return 0
	}
	return request.Period
}

func (r *rtu) used(s subject, took, period time.Duration) {
	if period > 0 {
		r.uses[s] = use{min(took, cmp.Or(r.uses[s].latest, took)), took, period, time.Now()}
	}
}

// withCheck is how long a reading takes if it has no fault, and is checked for another master's reply where that is needed.
func (r *rtu) withCheck(s subject) time.Duration {
	switch took := r.uses[s].usual; {
	case s.byRead || !r.mayHideAReply() || !r.mayMeetAnother() && !r.declared.Proves:
		return took
	case r.Markers[groupMarker].Answered:
		return took + r.markerTime.expected() + r.busy.usual
	default:
		return 2 * (took + r.busy.usual + r.pace.Pause)
	}
}

// withFlush is how long a reading takes with the checks that it has now, and with a flush where that is needed.
func (r *rtu) withFlush(s subject) time.Duration {
	took := r.uses[s].usual
	if r.checksEach {
		took = r.withCheck(s)
	}
	if r.needsFlush(s) {
		took += r.flush.usual + restAfterFlush
	}
	return took
}

func (s *rtus) loadWithChecks() float64  { return s.load((*rtu).withCheck) }
func (s *rtus) loadWithFlushes() float64 { return s.load((*rtu).withFlush) }

// load is the share of the line's time that all its readings would take.
func (s *rtus) load(takes func(*rtu, subject) time.Duration) (load float64) {
	now := time.Now()
	for _, r := range s.byCommon {
		for of, u := range r.uses {
			if now.Sub(u.at) < u.period+line.LongestRest {
				load += takes(r, of).Seconds() / u.period.Seconds()
			}
		}
	}
	return load
}

// roomForChecks is how high that load may be. Second interrogations are dear, so they get less until another master is seen.
func (r *rtu) roomForChecks() float64 {
	if r.Masters || r.Markers[groupMarker].Answered {
		return mostLoad
	}
	return 0.5
}
