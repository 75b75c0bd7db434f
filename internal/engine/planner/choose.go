package planner

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/cover"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/planner/ondemand"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/shape"
)

const (
	// A plan allows for at most lateShare of its risky probes being late. However quick, each fails with failureChance.
	lateShare, failureChance = 0.25, 0.01
	// Spares stand in for copies while they leave under shortChance that the plan falls short. More than mostSpares are not counted.
	shortChance, mostSpares = 0.001, 20
	// scoutShare of the time left may go on finding out how few probes a min needs.
	scoutShare = 0.33
	// maxPlan bounds the sensors that one pass works on, and so the time for which it keeps all other queries waiting.
	maxPlan = 1 << 16
)

// plan is the probes to send now. It is good until the next is made.
type plan struct {
	probes []cover.Candidate
	// partial says that more may follow, once the replies of the scouts are in. If there are none, all count.
	partial bool
	scouts  []int32
	// tolerated is the chance of being late up to which a probe needs no further copy.
	tolerated float64
	// A reply counts as in time until grace after its waiter should be answered.
	grace time.Duration
	// cut says that the field's links had no room for the rest. The probes then leave a gap apart.
	cut bool
	gap time.Duration
}

// chooser makes plans, and sends nothing. Its lists are room that each plan uses again.
type chooser struct {
	*shared
	reader *reader
	prober *Prober

	candidates   []cover.Candidate
	contenders   []cover.Contender
	slowBlockers []slowBlocker
	late         []lateBlocker
	offers       ondemand.Offers
	// If it is laddered, the ladder has the candidates.
	ladder   cover.Ladder
	laddered bool
}

// choose picks the cheapest probes that bring the group to the target.
func (ch *chooser) choose(now clock.Time, r *round, g *group, target float64) (chosen plan) {
	if ch.reset(); r.lane.Extreme {
		chosen = ch.chooseLowest(now, r, g, target)
	} else {
		chosen = ch.chooseCover(now, r, g, target)
	}
	r.noteSharer(now, g)
	chosen.probes = ch.keepInStep(now, r, g, chosen.probes)
	return chosen
}

// offersOf is what probes could take off a count or a sum, at the prices by which a plan would choose them.
func (ch *chooser) offersOf(now clock.Time, r *round, g *group) (offers deal.Offers) {
	if r.lane.Extreme {
		return nil
	}
	ch.reset()
	ch.offers.ForOthers = true
	ch.findCandidates(now, r, g, g.total.Expected.Width())
	for _, c := range ch.candidates {
		if c.Gain > 0 {
			offers = offers.With(c.Gain, c.Cost, ch.store.CostOf(c.Sensor))
		}
	}
	return offers
}

func (ch *chooser) reset() {
	ch.candidates, ch.contenders, ch.laddered = ch.candidates[:0], ch.contenders[:0], false
	ch.offers.Reset()
}

// findCandidates lists the probes that would narrow a count or a sum. It reports whether it stopped short of the need, for their number.
func (ch *chooser) findCandidates(now clock.Time, r *round, g *group, need float64) (partial bool) {
	left, a, gain, lapsedShare := r.replyBy.Sub(now), r.lane.Arithmetic, 0.0, r.lapsedShare(now, g)
	lacking := func(price float64) float64 { return cover.Lacking(ch.candidates, (1+2*lateShare)*need, price) }
	ch.reader.eachBargain(now, r, g, func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool {
		switch state, width := ch.store.Sensor(sensor), gainOfProbe(s, a, sensor, expectedTerm(a, sensor, term, o)); {
		case !s.CanProbe(sensor, o):
		case s.WidensOn():
			ch.offers.Consider(s, a, sensor, term)
		// Making up for a late probe with one that is later still would go on until every slow sensor had been probed.
		case width > 0 && (g.plans == 0 || s.RoundTrip(state) <= left):
			risk := prospect.LateFactor(s.RoundTrip(state), left)
			if s.View.First != s.View.Last {
				risk += prospect.LatePrice // Its reply will be two samples, and may be no narrower than its band.
			}
			if !state.Promise.Live() {
				risk -= 1 - lapsedShare
			}
			ch.candidates = append(ch.candidates, cover.Candidate{Sensor: sensor, Gain: width, Cost: state.Cost * risk})
			gain += width
			partial = len(ch.candidates) >= maxPlan && gain < need
		}
		return !partial && len(ch.candidates) < 2*maxPlan
	}, lacking)
	ch.candidates = ondemand.AppendBest(ch.candidates, ch.usableOffers(now, r, g, need-gain), left, need)
	return partial
}

// gainOfProbe is how much narrower a probe would make the term that is expected of a sensor.
func gainOfProbe(s *prospect.Setting, a tally.Arithmetic, sensor int32, term interval.Interval) float64 {
	state := s.Store.Sensor(sensor)
	left := 2 * state.Deadband(s.SampleGroup)
	if left == 0 {
		return term.Width()
	}
	if have, _, _ := s.At(sensor); have.Width() <= left && (have.Lo == state.Limits.Lo || have.Hi == state.Limits.Hi) {
		left /= 2 // A limit may cut off one side.
	}
	const rounding = 1e-9
	if gain := term.Width() - a.Read(sensor, term, left).Width(); gain > rounding*term.Width() {
		return gain
	}
	return 0
}

func (ch *chooser) chooseCover(now clock.Time, r *round, g *group, target float64) (chosen plan) {
	left, need := r.replyBy.Sub(now), g.total.Expected.Width()-target
	// No other probe gains anything beside a sensor whose limits await their check. So those go first, and the next plan sees to the rest.
	if chosen.partial = ch.findCandidates(now, r, g, need); need > tally.Unbounded && g.onDemand {
		return plan{probes: slices.DeleteFunc(ch.candidates, func(c cover.Candidate) bool { return c.Gain < tally.Unbounded })}
	}
	if chosen.probes = ch.candidates; target > 0 && !chosen.partial {
		chosen.probes = ch.thriftyCover(r, g, target, left)
		// Beside blockers, the spares are also for sensors that have just failed.
		if g.total.Blockers == 0 && r.sendsCopies(chosen.probes) {
			chosen.tolerated = ch.tolerance(chosen.probes, need, left)
		}
	}
	return chosen
}

// usableOffers is the reads on demand that could be made in time. need is the gain that is wanted of them.
func (ch *chooser) usableOffers(now clock.Time, r *round, g *group, need float64) []ondemand.Offer {
	return ch.offers.Usable(&ch.prober.Underway, now, ondemand.Plan{
		Deadline: r.lane.deadline, Need: need, Extreme: r.lane.Extreme, Decides: r.decides, CanWait: g.total.Coming > 0 || r.instant.At > now,
	})
}

// tolerance is the greatest chance of a late probe at which a plan's spares still make up for nearly any lateness.
func (ch *chooser) tolerance(probes []cover.Candidate, need float64, left time.Duration) float64 {
	spare, largest := -need*(1-sameWidth), 0.0
	for _, c := range probes {
		if spare += c.Gain; ch.prober.copiesFor(c.Sensor, left, 0) > 0 {
			largest = max(largest, c.Gain)
		}
	}
	if largest == 0 || spare < largest {
		return 0
	}
	tooMany := min(math.Floor(spare/largest), mostSpares) + 1
	for _, tolerated := range [...]float64{0.3, 0.1, 0.03, 0.01} {
		late := 0.0
		for _, c := range probes {
			late += prospect.ChanceAllLate(ch.prober.roundTrip(c.Sensor), left, 1+int(ch.prober.copiesFor(c.Sensor, left, tolerated)))
		}
		// This bounds the chance that so many are late, from the number that is expected to be.
		if math.Pow(late, tooMany)/math.Gamma(tooMany+1) <= shortChance {
			return tolerated
		}
	}
	return 0
}

// sendsCopies reports whether a plan's probes may have copies, whichever waiter pays for it.
func (r *round) sendsCopies(probes []cover.Candidate) bool {
	return len(probes) <= urgentProbes && !slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.account != nil })
}

// tries counts a probe and its copies.
func (ch *chooser) tries(sensor int32, left time.Duration, copied bool) int {
	if !copied {
		return 1
	}
	return 1 + int(ch.prober.copiesFor(sensor, left, 0))
}

func (ch *chooser) chooseLowest(now clock.Time, r *round, g *group, target float64) (chosen plan) {
	left, a := r.replyBy.Sub(now), r.lane.Arithmetic
	ceiling, scouting := g.total.Expected.Hi, prospect.Scaled(left, scoutShare)
	// A blocker that is narrow enough, has just been read on demand or has a deadband, may hold the ceiling.
	// A decision's target is the way from the others' ceiling to its limit, so a lower one would leave out some that may be beyond that.
	decides := slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.question.Decision != nil })
	if !decides && (g.onDemand || g.fed || g.total.Blocked.Width() <= target) {
		ceiling = min(ceiling, g.total.Blocked.Hi)
	}
	// A refusal's reachable part is the min of the others, so it needs those above that ceiling that can become narrow enough.
	ceilingOfAll := ceiling
	if t := &g.total; !g.onDemand && t.Spent > 0 && t.Hoped == 0 && t.Blocked.Lo < t.Straddled.Lo && t.Straddled.Width() > target {
		ceiling = t.Expected.Hi
	} else if g.onDemand && (t.Unreachable > 0 || r.rereads) && t.Hoped == 0 && min(t.Expected.Lo, t.Blocked.Hi)-t.Blocked.Lo > target {
		ceiling = t.Expected.Hi // No read can give an answer.
	}
	if r.instant.At > now || r.hurried() {
		scouting = 0 // Reading ahead has only one batch, and so has a query that will not wait.
	} else if g.plans >= tally.MaxBatches && left < r.lane.deadline/2 {
		scouting = 0 // Among equals some scout always looks worth sending, until no time is left for a late reply.
	}
	offer := func(sensor int32, term interval.Interval, cost float64, trip time.Duration) {
		c := cover.Contender{
			Sensor: sensor, Lo: term.Lo, Hi: term.Hi, Cost: cost,
			Quick: prospect.Tail(trip) < scouting, CanWait: prospect.BatchTime(trip) <= left-scouting,
		}
		c.Guess, c.Doubt = ch.guess(r, sensor, term)
		ch.contenders = append(ch.contenders, c)
	}
	ch.reader.eachBelow(now, r, g, ceiling, func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool {
		switch state := ch.store.Sensor(sensor); {
		case o.Prospect == prospect.Probing && term.Lo < ceiling:
			// Its reply is a scout's that has been paid for.
			offer(sensor, term, 0, ch.store.Probe(sensor).SentAt.Add(s.RoundTrip(state)).Sub(now))
		case !s.CanProbe(sensor, o):
		case s.WidensOn():
			ch.offers.Consider(s, a, sensor, term)
		default:
			below, deadband := ceiling, state.Deadband(s.SampleGroup)
			if 2*deadband > target && !r.tolerates(g, a.Read(sensor, term, 2*deadband)) {
				below = ceilingOfAll
			}
			if term = expectedTerm(a, sensor, term, o); term.Lo < min(term.Hi, below) && !outdone(g, term, below, deadband) {
				offer(sensor, term, state.Cost, s.RoundTrip(state))
			}
		}
		return len(ch.contenders) < maxPlan
	})
	for _, o := range ch.usableOffers(now, r, g, 0) {
		if ch.store.WhenAsked(o.Sensor) {
			o.Trip = max(o.Trip, left) // It neither scouts nor waits for scouts, whose reads would lapse first.
		}
		offer(o.Sensor, o.Lowest, o.Cost, o.Trip)
	}
	batch, putOff := cover.Lowest(ch.contenders, ceiling, target)
	for _, c := range batch {
		if c.Cost > 0 {
			ch.candidates = append(ch.candidates, cover.Candidate{Sensor: c.Sensor, Cost: c.Cost})
		}
		if putOff && c.Quick {
			chosen.scouts = append(chosen.scouts, c.Sensor)
		}
	}
	chosen.probes, chosen.partial = ch.candidates, putOff || len(ch.contenders) >= maxPlan
	return chosen
}

// outdone reports whether a sensor's deadband keeps a probe from moving either end of a min. One that has told all it can holds the floor.
func outdone(g *group, term interval.Interval, ceiling, deadband float64) bool {
	return term.Lo >= g.total.Straddled.Lo && term.Lo+2*deadband >= ceiling
}

// guess is where in its term a sensor most likely is, give or take the doubt.
func (s *shared) guess(r *round, sensor int32, term interval.Interval) (guess, doubt float64) {
	state, anywhere := s.store.Sensor(sensor), term.Width()/math.Sqrt(12)
	reading, known := state.Guess()
	if !known {
		return term.Mid(), anywhere
	}
	age := max(1, state.LatestSample+1-state.ReadAt)
	volatility := shape.Volatility(&state.Profile) * math.Abs(r.lane.Question.Weights.Of(sensor))
	return r.lane.Term(sensor, interval.Point(reading)).Lo, min(anywhere, volatility*math.Sqrt(float64(age)/shape.VolatilitySamples))
}
