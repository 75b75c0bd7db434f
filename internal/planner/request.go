package planner

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

const (
	// probeBackoff is how long a probe that got no usable reply is left before another is tried.
	probeBackoff = 2 * time.Second
	// smallDoubt is as long as a probe may be made to wait at the sensor, for a sample that may have begun.
	smallDoubt = 10 * time.Millisecond
	// decisionShare of the distance to its limit is the width that a decision asks promises for.
	// An interval is decided while half its width is under that distance, but the truth moves within it.
	decisionShare = 1.2
)

// probe asks a sensor for its samples from the instant on.
func (p *Planner) probe(now, instant clock.Time, sensor int32) { p.probeAfter(now, instant, sensor, 0) }

func (p *Planner) probeAfter(now, instant clock.Time, sensor int32, wait time.Duration) {
	bank := p.store.Sensors[sensor].Bank
	current := p.store.View(bank, evidence.Instant{At: now, Hidden: p.confirmed.Hidden})
	request := evidence.ProbeRequest{Sensor: sensor, From: p.store.View(bank, evidence.Instant{At: instant}).First, Through: current.First}
	if p.store.Layout.RequestOf(sensor) == nil {
		request.Wait = wait
	}
	// Asking again for a sample that was already probed would tell nothing, however long the next one may be in coming.
	if last := &p.store.Probes[sensor]; current.Doubt < smallDoubt || last.Sent && last.Through >= request.Through {
		request.Through = current.Last
	}
	if current.Known && p.store.NoteProbe(now, request) {
		p.Requests.Probes = append(p.Requests.Probes, request)
	}
}

// Renew probes a periodic sensor for the sake of later queries, unless that was tried lately or cannot work.
func (p *Planner) Renew(now clock.Time, sensor int32) {
	state := &p.store.Sensors[sensor]
	bank := &p.store.Banks[state.Bank]
	// A silent sensor shows by its next signal when it is back, so it is tried only in the long gaps between those.
	knownSilent := state.SilentSince != clock.Never &&
		now.Sub(p.store.View(state.Bank, evidence.Instant{At: now}).Began) < probeBackoff
	if bank.Kind == wire.Periodic && !knownSilent && !state.Carried() && p.mayRenew(now, sensor) {
		p.probe(now, now, sensor)
	}
}

func (p *Planner) mayRenew(now clock.Time, sensor int32) bool {
	state, last, station := &p.store.Sensors[sensor], &p.store.Probes[sensor], p.store.StationOf(sensor)
	if silentAt, _ := p.store.SilentAt(station); state.OutOfService || now >= silentAt {
		return false
	}
	trip := 2*state.Lag + p.store.Stations[station].Process.RoundTrip
	return !last.Sent || now.Sub(last.SentAt) > probeBackoff+scaled(trip, overdueTrip)
}

// askVouch asks a station for a vouch in time for a round. Its reply also shows that it is there, and how its sensors are.
func (p *Planner) askVouch(now clock.Time, r *round, part *part) {
	view := p.store.View(part.bank, r.instant)
	bank := &p.store.Banks[part.bank]
	deadline := r.vouchDeadline(bank, view.Began, r.samplesToWait(bank, view.Began))
	request := evidence.VouchRequest{Bank: part.bank, Seq: p.store.Stations[part.station].Seq, Deadline: deadline}
	if p.store.NoteVouch(now, request) {
		p.Requests.Vouches = append(p.Requests.Vouches, request)
	}
}

// need tells the gateways that a question depends on a bank's vouches, unless that is no news.
func (p *Planner) need(r *round, bank, stride int32, sample int64, began clock.Time) {
	if r.needsNoted {
		return
	}
	later := r.samplesToWait(&p.store.Banks[bank], began)
	wanted := evidence.Need{Bank: bank, Stride: min(stride+later, evidence.MaxStride), Sample: sample, Deadline: r.vouchDeadline(&p.store.Banks[bank], began, later)}
	last := &p.needs[bank]
	if last.Stride != 0 && wanted.Sample == last.Sample {
		if wanted.Stride >= last.Stride && wanted.Deadline >= last.Deadline {
			return
		}
		wanted.Stride, wanted.Deadline = min(wanted.Stride, last.Stride), min(wanted.Deadline, last.Deadline)
	}
	*last, p.Requests.Needs = wanted, append(p.Requests.Needs, wanted)
}

func (p *Planner) note(w *waiter, g *group, asked evidence.Asked) {
	asked.Query, asked.SkipOutOfService, asked.Set, asked.Question = w.Request.Query, w.Request.SkipOutOfService, int32(g.index), w.question
	p.Requests.Asked = append(p.Requests.Asked, asked)
}

// noteDemand tells the policy the narrowest width, and the shortest deadline, that a round's new queries need.
func (p *Planner) noteDemand(r *round, g *group) {
	if p.noteRecurring(r, g); !g.periodic {
		return
	}
	asked := evidence.Asked{Width: math.Inf(1), Deadline: math.MaxInt64}
	var asker *waiter
	for _, w := range r.waiters {
		if width, counts := w.demand(r.lane.arithmetic, g); counts && w.rounds == 0 {
			asker, asked.Width, asked.Deadline = w, min(asked.Width, width), min(asked.Deadline, w.deadline())
		}
	}
	if asker != nil {
		p.note(asker, g, asked)
	}
}

// wanted is the width of joined terms that w is likely to need, and what they are expected to be.
func (w *waiter) wanted(a arithmetic, g *group) (width float64, joined interval.Interval) {
	joined = g.total.expected
	if !a.extreme || g.total.blockers == int32(len(g.members)) {
		joined = a.join(joined, g.total.blocked)
	}
	likely := joined.Mid()
	if a.extreme {
		likely = joined.Hi
	}
	likely = a.mirror(interval.Point(likely)).Lo / a.scale(g)
	width = w.Request.Accuracy.Allows(likely, likely)
	if d := w.question.Decision; d != nil {
		width = decisionShare * math.Abs(likely-d.Limit)
		if a.extreme {
			width /= 2
		}
	}
	return width * a.scale(g), joined
}

func (w *waiter) demand(a arithmetic, g *group) (width float64, counts bool) {
	width, joined := w.wanted(a, g)
	if g.total.doubtful == 0 && g.total.blockers < int32(len(g.members)) {
		width = g.total.room(a, width)
	}
	// Promises cost pushes that nobody is billed for, so a client with a budget shapes them only if it could pay for the
	// worst case. Even a demand for the width that a sum has now would ratchet, as each of the client's probes narrows that.
	if w.account != nil && w.account.budget < g.streamingCost {
		return max(width, joined.Width()), a.extreme || a.question.Aggregate == query.Count
	}
	return width, true
}

func scaled(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
