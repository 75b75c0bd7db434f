package hub

import (
	"math"
	"time"

	"halden.example/bracket/internal/breach"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/sensorwire"
)

// Any two good samples bound a rate, and each end compares all that it knows of. The device has those that were never reported,
// and the station those from before the device's restart.

// memory belongs to the device, so that it outlasts the point, which an edit, a move or a new generation replaces.
type memory struct {
	of       breach.Key
	declared breach.Rate
	// reach is as of sample good, the latest of any session that is known to have been inside the limits.
	reach sensorwire.Reach
	good  int64
}

// recall starts afresh only after the edits that also end a broken rate.
func (d *device) recall(p *point) *memory {
	of, declared := breach.Key{ID: p.spec.ID, Source: p.spec.Source}, breach.Rate{MaxRate: p.spec.MaxRate, Period: p.spec.Period}
	if m := d.memories[of.ID]; m == nil || m.of != of || m.declared != declared {
		d.memories[of.ID] = &memory{of: of, declared: declared, reach: sensorwire.Anywhere(), good: noSample}
	}
	return d.memories[of.ID]
}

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

// checkReport must come before the host is given the report. Its latest sample is k, and it took up to behind to come.
func (h *Hub) checkReport(now clock.Time, p *point, k int64, behind time.Duration, r *sensorwire.Report) {
	if p.trustsRate() && r.Jump > p.leeway(time.Duration(r.JumpLate)*ms+behind) {
		p.rateBroken = true
		h.Host.BreakRate(now, p.station, p.index)
	}
	takenBy := clock.StartOf(k, p.spec.Period).Add(time.Duration(r.Late)*ms + behind)
	for i, v := range r.Values {
		if p.spec.Min <= v && v <= p.spec.Max {
			h.checkSample(now, p, k-int64(len(r.Values)-1-i), takenBy, interval.Point(v))
		}
	}
}

// checkSample takes the news that sample k lay within an interval.
func (h *Hub) checkSample(now clock.Time, p *point, k int64, takenBy clock.Time, within interval.Interval) {
	// A new point may take a sample again, and get another value.
	if !p.trustsRate() || k < p.good || k == p.good && p.compared {
		return
	}
	most := p.step()*float64(max(1, k-p.good)) + p.leeway(takenBy.Sub(clock.StartOf(k, p.spec.Period)))
	truth := within.Widen(p.source.Deadband)
	if over := p.reach.MoveTo(truth.Lo, truth.Hi, most); over > 0 {
		h.Host.Jumped(now, p.station, p.index, over, clock.StartOf(p.good, p.spec.Period).Add(-p.source.Heartbeat))
	}
	p.good, p.compared = k, true
}
