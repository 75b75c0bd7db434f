package planner

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// renewEvery is how often a lane looks for blockers that a probe could help in later rounds.
const renewEvery = time.Second

// blockedFor reports whether the blockers will keep a waiter that has no budget from being met.
// For the others it tells the lane, whose next survey charges them for the reads.
func (r *round) blockedFor(g *group) bool {
	if r.dealt != nil {
		r.lane.blocked = r.lane.blocked || r.dealt.target(g).Blockers
		return r.dealt.target(g).Blocked
	}
	return slices.ContainsFunc(r.waiters, func(w *waiter) bool {
		blocked := !w.goal().In(g.index).Expects(r.lane.Arithmetic, &g.total)
		r.lane.blocked = r.lane.blocked || blocked
		return blocked && w.account == nil
	})
}

// renewBlockers probes, for the sake of later rounds, the blockers that may have recovered, and those too slow
// to probe in time but quick enough to keep a promise, if this question recurs and theirs is too wide for it.
func (tg *tightener) renewBlockers(now clock.Time, r *round, g *group) {
	a, visits, inTheWay := r.lane.Arithmetic, 0, r.inTheWay(g)
	tg.reader.eachHeldUp(now, r, g, func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool {
		state := tg.store.Sensor(sensor)
		// A tie counts, since a sensor that is yet to be probed may stand at the same limit.
		matters := !a.Extreme || !a.Ranked && term.Lo <= g.total.Expected.Lo || inTheWay.Catches(term)
		standing := o.Why == api.WhyTooSlow && r.lane.rounds > 1 && state.Lag < s.Deadline && o.Prospect == prospect.Hopeless &&
			(!state.Promise.Live() || s.View.Last-state.Promise.Start > 8 && r.tooWide(g, s, sensor))
		switch last := tg.store.Probe(sensor); {
		case !matters:
		case s.SampleGroup.Kind != wire.Periodic:
			tg.prober.recheckBlocker(s, sensor, o)
		case o.Why == api.WhyTooSlow && s.HasSlowed(sensor) && !state.Carried() && (!last.Sent || now.Sub(last.SentAt) > renewEvery):
			tg.prober.probe(now, r.instant.At, sensor) // Nothing else would show before its next sample that it is quick again.
		case standing || o.Why == api.WhySilent && state.SilentSince != clock.Never || o.Why == api.WhyBadReading:
			tg.prober.Renew(now, sensor)
		}
		visits++
		return visits < maxPlan
	})
}

// tooWide reports whether a slow sensor's promise would be in the way even if its signals were in time, or may lapse unheard.
func (r *round) tooWide(g *group, s *prospect.Setting, sensor int32) bool {
	a, state := r.lane.Arithmetic, s.Store.Sensor(sensor)
	if a.Ranked || r.dealt != nil || s.View.Last > state.Promise.PushUntil {
		return true
	}
	wanted, term := math.Inf(1), a.Term(sensor, s.WithinPromise(state, state.Limits))
	for _, w := range r.waiters {
		wanted = min(wanted, w.wanted(a, g))
	}
	if a.Extreme {
		return term.Lo < min(g.total.Expected.Hi, g.total.Blocked.Hi)-wanted || term.Lo <= g.total.Expected.Lo && term.Width() > wanted
	}
	return term.Width() > wanted/float64(len(g.members))
}

// Renew probes a periodic sensor for the sake of later queries, unless that was tried lately or cannot work.
func (pr *Prober) Renew(now clock.Time, sensor int32) {
	state := pr.store.Sensor(sensor)
	sampleGroup := pr.store.SampleGroup(state.SampleGroup)
	// A silent sensor shows by its next signal when it is back, so it is tried only in the long gaps between those.
	knownSilent := state.SilentSince != clock.Never &&
		now.Sub(pr.store.View(state.SampleGroup, evidence.Instant{At: now}).Began) < prospect.ProbeBackoff
	if sampleGroup.Kind == wire.Periodic && !knownSilent && !state.Carried() && pr.mayRenew(now, sensor) {
		instant := now
		if pr.atStill = pr.store.Station(sampleGroup.Station).Phase != 0 && now < pr.still.Add(stills.Age); pr.atStill {
			instant = pr.still
		}
		pr.probe(now, instant, sensor)
		pr.atStill = false
	}
}

func (pr *Prober) mayRenew(now clock.Time, sensor int32) bool {
	state, last, station := pr.store.Sensor(sensor), pr.store.Probe(sensor), pr.store.StationOf(sensor)
	if silentAt, _ := pr.store.SilentAt(station); state.OutOfService || now >= silentAt {
		return false
	}
	wait := prospect.ProbeBackoff
	// A slow device that was asked again as soon as it had replied would keep its line from all others.
	if !last.InFlight && pr.store.WhenAsked(sensor) {
		wait += pr.roundTrip(sensor) // Its slow reply stands for no time, so only another read can give an answer.
	} else if last.InFlight || pr.store.Layout.RequestOf(sensor) != nil {
		wait += prospect.Overdue(pr.roundTrip(sensor))
	}
	return !last.Sent || now.Sub(last.SentAt) > wait
}
