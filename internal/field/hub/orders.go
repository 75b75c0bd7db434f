package hub

import (
	"cmp"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/model/wire"
)

const (
	// askAhead is how far beyond the servers' standing order a device is asked to signal, so that few asks are needed.
	askAhead = 5 * time.Second
	// leastRetry is added to twice the usual trip, before anything is sent again.
	leastRetry = 15 * ms
	// A keep-alive may be lost a few times before its device counts as silent.
	keepAliveGrace = 4 * time.Second
)

// attend sends a device what is due, tells the host when it should be heard, and returns when to do so again.
func (h *Hub) attend(now clock.Time, d *device) (wake clock.Time) {
	for _, p := range d.points {
		if p.promises() && !p.worthKeeping(&p.band.Promise, now.Sample(p.spec.Period)-1) {
			p.band.Empty = true
		}
		if p.promised && !p.promises() {
			p.promised = false
			h.Host.Withdraw(now, p.station, p.index)
		}
	}
	if !d.confirmed {
		h.expect(now, d, d.endedAt)
		return d.knock(now)
	}
	owed := h.owedSince(d)
	retries := now >= d.retryAt(min(owed, d.overdue()))
	if retries {
		d.overdueSince, d.retriedAt, retries = min(max(owed, d.heardAt), d.overdue()), now, h.mayRetry(now)
		d.askDue = d.askDue || retries && owed == clock.Never // Any word will do.
	}
	wake = h.sendOrders(now, d, retries)
	owed = min(h.owedSince(d), d.overdue())
	h.expect(now, d, min(max(owed, d.heardAt), max(d.heardAt, d.sentAt).Add(d.keepAlive+keepAliveGrace)))
	return min(wake, d.retryAt(owed))
}

// overdue is Never, or else since when it has been silent with an answer missing. That lasts until it is heard, even if the answer is no longer wanted.
func (d *device) overdue() clock.Time {
	if d.overdueSince < d.heardAt {
		return clock.Never
	}
	return d.overdueSince
}

// mayRetry spends the allowance that all devices share. When the station itself is behind, every answer is late, and retries would only add to its work.
func (h *Hub) mayRetry(now clock.Time) bool {
	const each, burst = time.Second / 2000, time.Second / 8
	return h.retries.Allow(now, each, burst)
}

func (h *Hub) expect(now clock.Time, d *device, at clock.Time) {
	for _, p := range d.points {
		dueAt := at
		if p.absent {
			dueAt = d.began
		} else if d.free && d.confirmed {
			dueAt = clock.StartOf(max(p.latest, clock.StartOf(d.newest, ms).Sample(p.spec.Period))+1, p.spec.Period)
		}
		if dueAt != p.dueAt {
			p.dueAt = dueAt
			h.Host.Expect(now, p.station, p.index, dueAt)
		}
	}
}

// knock repeats a setup. Without one it sends a datagram of no session, which has the device ask about its own.
func (d *device) knock(now clock.Time) (wake clock.Time) {
	if d.path == nil || len(d.points) == 0 {
		return clock.Never
	}
	if d.retriedAt == -clock.Never || now >= d.retryAt(d.endedAt) {
		if d.retriedAt = now; d.number == 0 {
			d.path.Send(reset(0))
		} else {
			d.sendSetup(now)
			d.send(now, &sensorwire.Message{Kind: sensorwire.Orders, Ask: new(sensorwire.Ask)}) // It may have had the setup, and its first news been lost.
		}
	}
	return d.retryAt(d.endedAt)
}

// retryAt is when to ask again for what has been owed since a time. The waits grow with the silence,
// and end once the network will have forgotten the path, since a device may be billed for what it never gets.
func (d *device) retryAt(owed clock.Time) clock.Time {
	last := max(owed, d.retriedAt)
	silence := max(0, last.Sub(max(owed, d.heardAt)))
	if owed == clock.Never || silence > d.keepAlive {
		return clock.Never
	}
	return last.Add(max(2*d.trip+leastRetry, silence/4))
}

// owedSince is when the device could first have sent the oldest answer or signal that is missing, or Never.
func (h *Hub) owedSince(d *device) clock.Time {
	owed := clock.Never
	for _, p := range d.points {
		if p.probe.open && !p.absent {
			owed = min(owed, max(p.probe.askedAt, clock.StartOf(max(p.probe.soonest, p.firstOfSession()), p.spec.Period)))
		}
		if h.lacksSignal(p) {
			owed = min(owed, p.wantedAt)
		}
	}
	return owed
}

// firstOfSession is a sample that the device must take before it can say anything of the point.
func (p *point) firstOfSession() int64 {
	if p.sampled || p.shown == noSample {
		return p.probe.soonest
	}
	return p.shown + 1
}

func (h *Hub) lacksSignal(p *point) bool {
	return p.promises() && p.through < h.stations[p.station].vouches.Beat.Sample(p.spec.Period)
}

// sendOrders returns when a band that is being held back must leave.
func (h *Hub) sendOrders(now clock.Time, d *device, retries bool) (wake clock.Time) {
	m, wake := &sensorwire.Message{Kind: sensorwire.Orders}, clock.Never
	for i, p := range d.points {
		due := now >= p.bandAt || retries && p.promises() && !p.confirmed
		if due && !h.mayForgetJump(p) {
			p.bandAt = now.Add(offerWait)
		} else if due {
			p.band.Point, p.bandAt = uint8(i), clock.Never
			m.Bands = append(m.Bands, p.band)
			// The signal of a sample that is taken meanwhile cannot name this band.
			d.askDue = d.askDue || p.promises() && (d.free || now < d.until) && now.Add(d.trip).Sample(p.spec.Period) > p.through
		}
		if wake = min(wake, p.bandAt); p.probe.open && (p.probe.unsent || retries) {
			m.Probes = append(m.Probes, p.nextProbe(uint8(i)))
		}
	}
	if m.Ask = h.askFor(now, d, retries); m.Ask != nil || d.answerDue || len(m.Bands)+len(m.Probes) > 0 {
		d.answerDue = false
		d.send(now, m)
	}
	return wake
}

// nextProbe also asks for the samples that a profile needs, if a band will be chosen from it.
func (p *point) nextProbe(index uint8) sensorwire.Probe {
	o := &p.probe
	back := min(p.remote.Lacks(o.soonest), wire.RecentSamples-1)
	if o.unsent = false; p.device.free || p.remote.Leased() {
		back = p.remote.Lacks(o.soonest)
	}
	return sensorwire.Probe{Point: index, Through: o.soonest, Back: uint8(min(max(back, o.soonest-o.from), sensorwire.History-1))}
}

// askFor returns the ask that the vouches of the device's stations need, or nil if it has had it.
func (h *Hub) askFor(now clock.Time, d *device, retries bool) *sensorwire.Ask {
	asks, every, until := d.askDue, time.Duration(0), now
	for _, p := range d.points {
		v := &h.stations[p.station].vouches
		switch {
		case !h.lacksSignal(p):
			p.wantedAt = clock.Never
		case p.wantedAt == clock.Never:
			start := clock.StartOf(v.Beat.Sample(p.spec.Period), p.spec.Period)
			coming := d.free || d.every > 0 && v.Beat < d.until && clock.StartOf(v.Beat.Sample(d.every), d.every) >= max(start, d.askedAt)
			p.wantedAt, asks = now, asks || !coming
		default:
			asks = asks || retries
		}
		// The signals will show whether it is the device that does not answer, or only this point.
		asks = asks || retries && p.probe.open && !p.sampled && !p.absent
		if p.promises() && !d.free && v.Every > 0 && v.Until > now {
			// A sample needs one signal. A point that the quickest pace does not suit is asked for each.
			pace := max(v.Every, p.spec.Period).Truncate(ms)
			every, until = min(cmp.Or(every, pace), pace), max(until, v.Until)
		}
	}
	if !asks && (every == 0 || every == d.every && min(until, now.Add(2*every+d.trip)) <= d.until) {
		return nil
	}
	if d.askDue, d.askedAt, d.every, d.until = false, now, every, now; every > 0 {
		d.until = until.Add(max(askAhead, every))
	}
	return &sensorwire.Ask{Every: every.Milliseconds(), For: d.until.Sub(now).Milliseconds()}
}
