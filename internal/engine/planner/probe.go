package planner

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/cover"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// smallDoubt is as long as a probe may be made to wait at the sensor, for a sample that may have begun.
const smallDoubt = 10 * time.Millisecond

// Prober turns the wish for a sensor's value into a request, unless one is under way or none can work.
type Prober struct {
	*shared
	// Underway must also be told of the other servers' requests.
	Underway prospect.Pending
	// sent counts the probes. A step that has paused finds those of other rounds added.
	sent  int
	views probeViews
	// atStill says that the plan being sent is for one, so that its probes may ask about that alone.
	atStill bool
}

// probeViews is the last probe's. They serve the next of its sample group, until the next tick.
type probeViews struct {
	known         bool
	sampleGroup   int32
	now           clock.Time
	instant       evidence.Instant
	current, then evidence.View
}

func (pr *Prober) viewsOf(now clock.Time, instant evidence.Instant, sampleGroup int32) (current, then *evidence.View) {
	v := &pr.views
	if !v.known || v.sampleGroup != sampleGroup || v.now != now || v.instant != instant {
		v.known, v.sampleGroup, v.now, v.instant = true, sampleGroup, now, instant
		v.current, v.then = pr.store.View(sampleGroup, evidence.Instant{At: now, Hidden: pr.confirmed.Hidden}), pr.store.View(sampleGroup, instant)
	}
	return &v.current, &v.then
}

// probe asks a sensor for its samples from the instant on, outside any plan.
func (pr *Prober) probe(now, instant clock.Time, sensor int32) {
	if !pr.hasRoom(now, sensor, false) {
		return
	}
	pr.views.known = false // It may be called between ticks.
	pr.probeAfter(now, evidence.Instant{At: instant}, sensor, 0, 0)
}

func (pr *Prober) probeAfter(now clock.Time, instant evidence.Instant, sensor int32, wait time.Duration, copies uint8) {
	pr.spend(probeWork)
	if late := pr.tickedAt.Sub(now); late > 0 { // Its step has paused.
		now, wait = pr.tickedAt, max(0, wait-late)
	}
	current, then := pr.viewsOf(now, instant, pr.store.Sensor(sensor).SampleGroup)
	request := evidence.ProbeRequest{Sensor: sensor, From: then.Of(sensor).First, Through: current.Begun(), Copies: copies}
	if pr.store.Layout.RequestOf(sensor) == nil {
		request.Wait = wait
		if notBefore := pr.store.Probe(sensor).NotBefore; notBefore != 0 {
			request.Wait = max(wait, notBefore.Sub(now))
		}
	}
	// Asking again for a sample that was already probed would tell nothing, however long the next one may be in coming.
	// A lone server's round allows for more lost time than a barrier does, so its instant may be in a later sample still.
	if pr.atStill && then.Last <= request.Through && then.MayAskPast(sensor) {
		request.Through, request.Past = then.Last, true
	} else if last := pr.store.Probe(sensor); last.Sent && last.Through >= request.Through {
		request.Through = max(current.Last, then.Last)
	} else if current.Doubt < smallDoubt {
		request.Through = current.Last
	}
	if current.Known && pr.Underway.NoteProbe(now, request) {
		pr.requests.Probes, pr.sent = append(pr.requests.Probes, request), pr.sent+1
	}
}

// roundTrip is the typical time that a probe takes. The sensor's station must be in step.
func (pr *Prober) roundTrip(sensor int32) time.Duration {
	return 2*pr.store.Sensor(sensor).Lag + pr.store.Station(pr.store.StationOf(sensor)).Process.RoundTrip
}

// copiesFor is how many copies should go with a probe that may well be late.
// A real device's station answers probes itself, and reads on demand take turns.
func (pr *Prober) copiesFor(sensor int32, left time.Duration, tolerated float64) uint8 {
	if sampleGroup := pr.store.SampleGroup(pr.store.Sensor(sensor).SampleGroup); sampleGroup.Kind != wire.Periodic || sampleGroup.Timed() {
		return 0
	}
	if pr.store.Congested(pr.tickedAt, sensor) {
		return 0 // They would all wait in the same queue.
	}
	return prospect.Copies(pr.roundTrip(sensor), left, tolerated)
}

// askVouch asks a station for a vouch in time for a round. Its reply also shows that it is there, and how its sensors are.
func (pr *Prober) askVouch(now clock.Time, r *round, part *part) {
	pr.spend(probeWork)
	var s prospect.Setting
	s.Set(pr.store, now, r.outlook(), part.sampleGroup)
	request := evidence.VouchRequest{SampleGroup: part.sampleGroup, Seq: s.Station.Seq, Deadline: s.VouchDeadline(s.View.Began), LastCall: s.LastCallIsDue()}
	if pr.Underway.NoteVouch(max(now, pr.tickedAt), request) {
		pr.requests.Vouches = append(pr.requests.Vouches, request)
	}
}

func (pr *Prober) costOf(chosen []cover.Candidate) (cost float64) {
	for _, c := range chosen {
		pr.spend(1)
		cost += pr.store.CostOf(c.Sensor)
	}
	return cost
}

// maySoonSend reports whether a small plan has a probe that is held back behind an earlier one, whose reply is about due.
// No other plan is tried again, since that would add to an overload.
func (pr *Prober) maySoonSend(now clock.Time, probes []cover.Candidate) bool {
	return len(probes) <= urgentProbes && slices.ContainsFunc(probes, func(c cover.Candidate) bool {
		waited := now.Sub(pr.store.Probe(c.Sensor).SentAt)
		return waited > 0 && pr.store.HoldsBackProbe(now, c.Sensor) && waited < prospect.BatchTime(pr.roundTrip(c.Sensor))
	})
}

// untimed reports whether a sensor's probe must wait until its station's clock is known.
func (pr *Prober) untimed(c cover.Candidate) bool {
	_, _, known := pr.store.SamplingClock(pr.store.StationOf(c.Sensor), pr.confirmed)
	return !known
}
