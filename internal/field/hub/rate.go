package hub

import (
	"math"
	"time"

	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/sensorwire"
)

// Any two good samples bound a rate, and each end compares all that it knows of. The device has those that were never reported,
// and the station those from before the device's restart.
//
// A band makes a device forget its jump. So none is sent until the jump has been excused for good, or the servers have it.

// trustsRate reports whether the point declares a rate, and its device has not disproved that.
func (p *point) trustsRate() bool { return !p.rateBroken && !math.IsInf(p.spec.MaxRate, 1) }

// step is the most that the truth may move from one sample to the next.
func (p *point) step() float64 {
	if !p.trustsRate() {
		return math.Inf(1)
	}
	return p.source.MaxStep(p.spec)
}

// leeway is how much further the truth may have moved by a sample that was so late. A step allows for one period.
func (p *point) leeway(late time.Duration) float64 {
	return p.spec.MaxRate * max(0, late-p.spec.Period).Seconds()
}

// judgeJump takes a report that left at an estimate. It returns false if only a quicker one can settle its jump:
// this one was either held up, or comes from a device whose clock has stood still.
func (h *Hub) judgeJump(now clock.Time, p *point, sent clock.Time, r *sensorwire.Report) (settled bool) {
	late, behind := time.Duration(r.JumpLate)*ms, now.Sub(sent)
	switch {
	case !p.trustsRate() || r.Jump <= p.leeway(late):
	case r.Jump > p.leeway(late+behind):
		p.rateBroken = true
		h.Host.BreakRate(now, p.station, p.index)
	case sent.Add(2*rounding) < p.unsettledAt || behind > p.device.trip*3/2+oddTrip:
		p.unsettledAt = min(p.unsettledAt, now)
		return false
	}
	p.unsettledAt = clock.Never
	return true
}

func (h *Hub) mayForgetJump(p *point) bool {
	return p.unsettledAt == clock.Never && (!p.rateBroken || h.Host.BreakIsKept(p.station, p.index))
}

// checkReport must come before the host is given the report. Its latest sample is k, and it took up to behind to come.
func (h *Hub) checkReport(now clock.Time, p *point, k int64, behind time.Duration, r *sensorwire.Report) {
	takenBy := clock.StartOf(k, p.spec.Period).Add(time.Duration(r.Late)*ms + behind)
	for i, v := range r.Values {
		if p.inLimits(v) {
			h.checkSample(now, p, k-int64(len(r.Values)-1-i), takenBy, interval.Point(v))
		}
	}
}

func (h *Hub) checkSample(now clock.Time, p *point, k int64, takenBy clock.Time, within interval.Interval) {
	if p.trustsRate() {
		from := clock.StartOf(k, p.spec.Period).Add(-p.source.Heartbeat)
		h.Host.Within(now, p.station, p.index, station.Within{Interval: within, Sample: k, From: from, TakenBy: takenBy})
	}
}
