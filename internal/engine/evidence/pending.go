package evidence

import (
	"math"
	"time"

	"halden.example/bracket/internal/engine/flow"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// The store records what has been asked of the field, since the frame that brings evidence also ends those debts, and a
// station that stays in debt is unreachable. When a reply should come is for package prospect to guess.

const (
	// Slack is the allowance for scheduling delays, before anything is called overdue.
	Slack = 25 * time.Millisecond
	// ProbeRetry is how long a second probe for the same samples counts as a duplicate.
	ProbeRetry = 400 * time.Millisecond
	// MaxStride is the most samples from one unasked vouch to the next.
	MaxStride = 5
	// A frame counts as held up for the time that it took beyond a round trip and usualDelay.
	usualDelay = 500 * time.Millisecond
)

// Probe is the latest probe of one sensor, by any server. It is free to every query whose instant it covers.
type Probe struct {
	SentAt         clock.Time
	From, Through  int64
	Sent, InFlight bool
	// past says that it asked for nothing after Through.
	// replied says that a reply has come, although that may have begun too late to end its flight.
	past, replied bool
	// The probe before it left at EarlierAt, and asked from earlierFrom through earlierThrough, which count from From.
	// It overtakes one that was still in flight.
	overtakes                   bool
	earlierFrom, earlierThrough int16
	EarlierAt                   clock.Time
	// answeredAt is when a live sensor's reply was applied.
	answeredAt clock.Time
	// NotBefore is set if a probe was forgotten. Until then, the station would drop another as its duplicate.
	NotBefore clock.Time
}

// forget is for a probe whose reply has been forgotten, and so must not stand in for another.
func (p *Probe) forget() {
	notBefore := p.NotBefore
	if p.Sent {
		notBefore = p.SentAt.Add(ProbeRetry + 4*Slack)
	}
	*p = Probe{NotBefore: notBefore}
}

// LeftAt is when the first probe left that is in flight and speaks about an instant. The latest must be one.
func (p *Probe) LeftAt(view *View, instant clock.Time) clock.Time {
	if p.overtakes && (p.From+int64(p.earlierThrough) >= view.Last || p.EarlierAt >= instant) {
		return p.EarlierAt
	}
	return p.SentAt
}

// Skips reports whether the probes in flight ask only about later samples, for the sake of a later instant.
func (p *Probe) Skips(view *View) bool {
	tooLate := view.Last + wire.RecentSamples
	return p.From >= tooLate && (!p.overtakes || p.From+int64(p.earlierFrom) >= tooLate)
}

// Covers reports whether the probe's reply speaks about an instant.
func (p *Probe) Covers(view *View, instant clock.Time) bool {
	return p.Sent && (p.Through >= view.Last || p.SentAt >= instant && !p.past)
}

// join makes p cover whatever q does.
func (p *Probe) join(q *Probe) {
	if !p.Sent {
		*p = *q
	}
	p.SentAt, p.Through, p.past = max(p.SentAt, q.SentAt), max(p.Through, q.Through), false
}

// Link is what a station has been asked for.
type Link struct {
	// OwedSince is when it was first asked for a reply that has not come, and ReplyDue is when that is overdue.
	// Both are Never if it owes none.
	OwedSince, ReplyDue, AskedAt clock.Time
	// AskedPatience is that of the last request.
	AskedPatience time.Duration
	// SpokeAt is when its last frame was applied, or would have been if it had not been held up.
	// That frame left the station at leftAt.
	SpokeAt, leftAt clock.Time
	// It may have been held up for heldLonger more. The first frame after a stop of its clock looks the same, so SpokeAt leaves
	// the station time to show that it is there.
	heldLonger time.Duration
	// VouchedAt is as SpokeAt for its last vouch, and so for its list of the sensors that are behind.
	VouchedAt clock.Time
	// HopedUntil is how long to wait for a silent station that has been asked again after a pause.
	HopedUntil clock.Time
	// It vouches unasked once in Every, until LeaseUntil, and waits for missing signals with this Patience.
	LeaseUntil             clock.Time
	Every, Phase, Patience time.Duration
}

// Lasts is how long the lease holds unless another order renews it.
func (l Lease) Lasts() time.Duration {
	if l.Every == 0 {
		return 0
	}
	return 2*l.Every + time.Second
}

// NoteLease notes a standing order that was sent at the given time.
func (s *Store) NoteLease(at clock.Time, lease Lease) {
	l := &s.stations[lease.Station].Link
	l.LeaseUntil, l.Every, l.Phase, l.Patience = at.Add(lease.Lasts()), lease.Every, lease.Phase, lease.Patience
}

// RecordProbe records a request for a probe, and reports whether it asks for more than a recent one did.
func (s *Store) RecordProbe(at clock.Time, r ProbeRequest) (isNew bool) {
	if request := s.Layout.RequestOf(r.Sensor); request != nil {
		return s.recordRequest(at, r, request)
	}
	p, sensor := &s.probes[r.Sensor], &s.sensors[r.Sensor]
	process, asked := s.stations[s.StationOf(r.Sensor)].Process, at
	if s.HoldsBackProbe(at, r.Sensor) || r.Past && p.Sent && p.Through > r.Through {
		return false
	}
	if at = at.Add(r.Wait); p.Sent && p.From <= r.From && r.Through <= p.Through && at.Sub(p.SentAt) < ProbeRetry && p.SentAt <= at.Add(Slack) {
		return false
	}
	if !p.InFlight || p.replied {
		s.inFlight.add(asked, 1)
	}
	*p = Probe{
		SentAt: at, From: r.From, Through: r.Through, Sent: true, InFlight: true, past: r.Past,
		overtakes: p.InFlight && p.SentAt < at && p.Through < r.Through, EarlierAt: p.SentAt, earlierFrom: nearby(p.From - r.From), earlierThrough: nearby(p.Through - r.From),
	}
	if s.noteProbe(r.Sensor); process != nil {
		process.backlog.add(asked, 1)
		s.Flow.Sent(asked, &process.Gauge, 1+int(r.Copies), r.Wait > 0)
	}
	s.reviseOne(s.StationOf(r.Sensor), r.Sensor)
	s.Totals.Probes += 1 + uint64(r.Copies)
	s.Totals.SensorCost += sensor.Cost * float64(1+r.Copies)
	return true
}

func nearby(samples int64) int16 { return int16(min(max(samples, math.MinInt16), math.MaxInt16)) }

// RecordVouchRequest records that a station has been asked to speak, and when its reply will be overdue.
func (s *Store) RecordVouchRequest(at clock.Time, station int32, due clock.Time) {
	s.revise(station)
	s.spendAtStation(station, 1)
	state := &s.stations[station]
	if state.OwedSince == clock.Never {
		state.OwedSince = at
	}
	state.AskedAt, state.ReplyDue = at, min(state.ReplyDue, due)
}

// heldUp is how much later than usual a frame has come. It is no sign that its station was there in that time.
func (s *Station) heldUp(now clock.Time, left Moment, f *wire.Frame) time.Duration {
	took := s.timeOnTheWay(f.Sampling, left)
	if s.firstAt == now && !f.Snapshot { // A server that copied the station has no earlier frame to date this one by.
		took = left.Latest.Sub(left.Earliest)
	}
	took += max(0, now.Sub(left.Latest)) // It may also have waited for this server.
	return max(0, took-s.Process.RoundTrip-usualDelay)
}

// answers is what a frame means for the field as a whole.
type answers struct {
	// It left its station at leftAt, and reached a server at cameAt.
	leftAt, cameAt clock.Time
	probes         float64
	// replies and pushes count its reports. A snapshot's promises count as pushes.
	replies, pushes int
	vouched         bool
}

func (s *Store) noteAnswers(now clock.Time, from *Process, a answers) {
	if a.vouched {
		s.Flow.Vouched(&from.Gauge)
	}
	if a.leftAt > s.absent { // Otherwise it has waited for this server, and not for its link.
		s.backlogged = backlogged{now, now.Sub(a.cameAt)}
		// A crowd of queries holds frames up for a moment, which fewer probes would not mend.
		s.Flow.Came(now, &from.Gauge, a.cameAt.Sub(a.leftAt)+max(0, s.backlogged.by-flow.LongQueue), a.replies, a.pushes)
	}
	if a.probes > 0 {
		from.backlog.add(now, -a.probes)
		s.inFlight.add(now, -a.probes)
	}
}

// answered notes that a station has spoken. It runs on several cores, so whatever is not the station's own goes through noteAnswers.
func (s *Store) answered(now clock.Time, left Moment, station int32, f *wire.Frame) (a answers) {
	state, own := &s.stations[station], &s.Inventory.Stations[station]
	if len(f.Rows) > 0 || state.OnDemand {
		s.revise(station)
	} else if f.Vouch != nil || len(f.Reports) == 0 || state.OwedSince != clock.Never {
		s.reviseAwaited(station)
	}
	for i := range f.Promises {
		s.reviseOne(station, own.First+int32(f.Promises[i].Sensor))
	}
	for i := range f.Health {
		s.reviseOne(station, own.First+int32(f.Health[i].Sensor))
	}
	if now.Sub(state.OwedSince) >= Overdue || state.OnDemand && now.Sub(state.SpokeAt)+state.heldLonger >= Overdue {
		s.changed(station)
	}
	held := state.heldUp(now, left, f)
	state.OwedSince, state.ReplyDue = clock.Never, clock.Never
	state.SpokeAt, state.heldLonger = now.Add(-min(held, wire.Heartbeat)), max(0, held-wire.Heartbeat)
	if f.Vouch != nil {
		state.VouchedAt, a.vouched = state.SpokeAt, true
	}
	a.leftAt, a.cameAt = left.Latest.Add(-state.timeOnTheWay(f.Sampling, left)), left.Latest
	if state.leftAt = a.leftAt; f.Snapshot {
		s.forgetProbes(station)
		a.pushes = len(f.Promises)
	}
	for i := range f.Reports {
		r := &f.Reports[i]
		sensor := own.First + int32(r.Sensor)
		if s.reviseOne(station, sensor); r.Pushed {
			a.pushes++
		} else {
			a.replies++
		}
		if p := &s.probes[sensor]; s.Layout.RequestOf(sensor) != nil {
			p.readAnswered(now, f.Sampling)
		} else if p.InFlight && r.Sample >= p.Through-s.samplesShort(sensor, r, p.Through) {
			// A push, or the reply to another probe, may begin too late to stand in for this one's. So does that of a sensor which had no value.
			ends := r.Sample-int64(len(r.Values)) < p.From
			if !p.replied && (ends || !r.Pushed) {
				p.replied = true
				a.probes++
			}
			if ends {
				p.InFlight, p.Through, p.SentAt = false, r.Sample, min(p.SentAt, now)
				s.noteProbe(sensor)
			}
		}
	}
	for _, row := range f.Rows {
		for _, r := range row.Readings {
			if p := &s.probes[own.First+int32(r.Sensor)]; p.answeredByRow(now, row.Sample) {
				p.InFlight, p.Through = false, p.Through-s.unreadSamples(own.First+int32(r.Sensor), p.Through)
			}
		}
	}
	return a
}

// answeredByRow reports whether a row's reading of a sample is all that the probe will get.
// A row reaches one sample back, so a probe for older ones gets a report. Only a slow link never brings that.
func (p *Probe) answeredByRow(now clock.Time, sample int64) bool {
	awaitsReport := p.InFlight && p.From < min(p.Through-1, sample) && now.Sub(p.SentAt) < ProbeRetry
	// A reading that has not changed since the sample before is listed under that one.
	return p.Through <= sample+1 && !awaitsReport
}

func (s *Store) forgetProbes(station int32) {
	own := &s.Inventory.Stations[station]
	clear(s.probes[own.First:own.End])
	for b := s.stations[station].FirstSampleGroup; b < s.stations[station].EndSampleGroup; b++ {
		s.sampleGroups[b].LastProbe = Probe{}
	}
}

// SilentAt returns when a station counts as silent unless it is heard, and since when it will then have been.
func (s *Store) SilentAt(station int32) (at, since clock.Time) {
	state := &s.stations[station]
	p := state.Process
	if p == nil {
		return -clock.Never, state.OwedSince
	}
	unheardSince := min(state.OwedSince, p.HeardAt.Add(wire.IdlePing))
	if !state.Synced {
		return -clock.Never, unheardSince
	}
	at = max(state.ReplyDue, s.Resumed(p).Add(2*p.RoundTrip+Slack))
	if overdue := state.heartbeatDue(); state.OnDemand && overdue < at {
		return overdue, min(state.OwedSince, state.lostSince())
	}
	if overdue := p.OverdueAt(); overdue < at {
		return overdue, unheardSince
	}
	return at, state.OwedSince
}
