package shaped

import (
	"container/heap"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

const (
	// The demands may hold mostHeld members for each sensor of the site, and leastHeld more. Each counts as demandSize itself.
	mostHeld, leastHeld, demandSize = 128, 1 << 22, 64
	// A demand is kept for remembered after its last question, so that a slow one is known when it returns.
	remembered = time.Minute
	// A demand that is at least likely to go on gives its members a lease of leaseGrowth times its age, up to maxLease.
	likely, leaseGrowth, maxLease = 0.3, 8, time.Hour
	// The rule for a valid run looks back familiarFor, to tell whether a question recurs.
	familiarFor = 30 * time.Second
	// Unless its price or its rate has moved by rebookRatio, a demand is charged once in chargeEvery of its gaps.
	chargeEvery, rebookRatio = 16, 1.5
	// While passes are behind, a demand is taken to have ended once its odds are under dropOdds.
	dropOdds = 0.15
	// Starting a pass, or one of its stages, takes as long as passVisits.
	passVisits = 8
	// A demand of at least regrowRate renews a promise that was only a guess, once the sensor has had grownUp
	// and a few samples to go by. A slower sensor keeps its guess until that lapses.
	regrowRate, grownUp, fewSamples = 0.15, 12 * time.Second, 4
)

// dueQueue is a heap of the demands, by when each is due for a pass.
type dueQueue []*demand

func (a dueQueue) Len() int           { return len(a) }
func (a dueQueue) Less(i, j int) bool { return a[i].due < a[j].due }

func (a dueQueue) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].place, a[j].place = i, j
}

func (a *dueQueue) Push(item any) {
	d, _ := item.(*demand)
	d.place, *a = len(*a), append(*a, d)
}

func (a *dueQueue) Pop() any {
	last := len(*a) - 1
	d := (*a)[last]
	(*a)[last], *a, d.place = nil, (*a)[:last], -1
	return d
}

// pass is one demand's turn: a survey of its members, and then the charging of what it asks of each.
// It may span many calls of Work.
type pass struct {
	*demand
	next     int
	charging bool
	// expected is the demand's rate when the pass began, and hazard the same for a sample. Both are zero if it has ended.
	expected float64
	hazard   total
	// rough says that the price need only be about right.
	rough bool
	// stride is 1, unless a survey looks at only one member in so many.
	stride int
	sum    sumSurvey
	low    cut
}

// behind reports whether there is more to do than the budget allows.
func (p *Policy) behind() bool { return p.late > 200*time.Millisecond }

// admit returns the demand with a key, or nil if that would take more memory than the policy may hold.
func (p *Policy) admit(k key, members []int32) *demand {
	d := p.demands[k]
	if d != nil && d.members != nil {
		if k.pool {
			return d
		}
		if &d.members[0] == &members[0] || slices.Equal(d.members, members) {
			d.members = members
			return d
		}
		p.setAside(d)
		d = nil
	}
	if p.held+len(members)+demandSize > p.room() {
		return nil
	}
	if d == nil {
		first := p.store.Sensor(members[0])
		d = &demand{key: k, period: p.store.SampleGroup(first.SampleGroup).Period, due: clock.Never, passed: -clock.Never, cut: noCut()}
		if k.atStills {
			d.period = max(d.period, stills.Every)
		}
		p.demands[k], p.held = d, p.held+demandSize
		heap.Push(&p.dueQueue, d)
	}
	d.members, p.held = members, p.held+len(members)
	return d
}

// setAside leaves a demand to fade, under a key that no question has. An edit of labels has given its set other members.
func (p *Policy) setAside(d *demand) {
	delete(p.demands, d.key)
	for d.set += " before"; p.demands[d.key] != nil; {
		d.set += "'"
	}
	p.demands[d.key] = d
}

func (p *Policy) room() int { return mostHeld*len(p.accounts) + leastHeld }

// hasten brings a demand's pass forward for a new episode. One that is not charged goes before all but
// the long overdue, so that its first probes carry its terms.
func (p *Policy) hasten(now clock.Time, d *demand) {
	// When passes fall behind, large demands give way to small ones.
	due := max(now, d.surveyed.Add(d.period/4+time.Duration(float64(p.late)*float64(len(d.members))/panel)))
	if d.charged == 0 {
		due = now.Add(-time.Second)
	} else if d.atStills {
		due = max(due, d.began.Add(stills.Lead)) // What its members hold is known only once the still has been gathered.
	}
	if due < d.due && d.place >= 0 {
		d.due = due
		heap.Fix(&p.dueQueue, d.place)
	}
}

// Work passes over the members of the demands that are due, for about budget visits, and returns how many it made.
func (p *Policy) Work(now clock.Time, budget int) (spent int) {
	p.born = min(p.born, now)
	for s := &p.pass; spent < budget; {
		if s.demand == nil {
			if len(p.dueQueue) == 0 || p.dueQueue[0].due > now {
				p.late = 0
				break
			}
			if p.putOff && p.dueQueue[0].charged != 0 {
				break
			}
			p.begin(now)
		}
		stride := s.stride
		if s.charging {
			stride = 1
		}
		from, to := s.next, min(len(s.members), s.next+stride*stageStep)
		p.preload(s.members[from:to], stride)
		switch {
		case s.charging:
			spent += p.charge(now, from, to)
		case s.kind == query.Sum:
			spent += p.surveySum(from, to)
		default:
			spent += p.surveyCut(from, to)
		}
		if s.next = to; to == len(s.members) {
			s.next, spent = 0, spent+passVisits
			p.endStage(now)
		}
	}
	return spent
}

// PutOff says whether Work is to leave all but the demands that are new.
func (p *Policy) PutOff(putOff bool) { p.putOff = putOff }

// stageStep bounds the members of one step, since a visit may turn out to cost many.
const stageStep = 64

// preload reads what a step will need of each member. A set's members are scattered, and loads that depend on nothing
// overlap, where a visit would wait for each in turn.
func (p *Policy) preload(members []int32, stride int) {
	var sum int64
	s := &p.pass
	for i := 0; i < len(members); i += stride {
		state, a := p.store.Sensor(members[i]), &p.accounts[members[i]]
		sum += int64(state.SampleGroup) + int64(state.Promise.Number) + int64(state.Lag) + state.ReadAt
		if s.charging || s.kind == query.Sum {
			sum += int64(a.price) + int64(a.asked)
		}
		if !s.charging && s.kind == query.Sum && a.drawn {
			width, _ := p.tables.At(members[i]).At(0)
			sum += int64(p.store.Expected(state).Ramp) + int64(width)
		}
	}
	p.preloaded = sum
}

func (p *Policy) begin(now clock.Time) {
	d, _ := heap.Pop(&p.dueQueue).(*demand)
	if d.charged != 0 {
		p.late = now.Sub(d.due)
	}
	s := &p.pass
	*s = pass{demand: d, expected: d.rate(now), rough: p.behind() || d.charged == 0, stride: 1, low: noCut(), sum: sumSurvey{sampleGroup: -1}}
	// A count's thresholds are worth knowing long after it was asked, while there is room.
	if d.kind == query.Count && now.Sub(d.last) < thresholdMemory && 2*p.held < p.room() {
		s.expected = max(s.expected, d.leastRate())
	}
	if s.expected < d.leastRate() || p.behind() && d.kind != query.Count && s.expected*d.gap < dropOdds {
		s.expected, d.chargedAt = 0, now
	} else {
		s.hazard = max(1, hazardOf(s.expected*d.period.Seconds()))
	}
	// Between episodes only the rate changes. Nor need a sum be surveyed while others keep it narrow.
	slack := d.kind == query.Sum && d.price.spare && d.price.worth == 0
	if s.expected == 0 || d.kind == query.Count || d.ranks || slack || d.charged != 0 && now.Sub(d.last) > d.period && d.surveyed >= d.last {
		p.startCharging(now, false)
	} else if d.kind == query.Sum {
		p.beginSum()
	}
}

func (p *Policy) endStage(now clock.Time) {
	switch s := &p.pass; {
	case s.charging:
		p.finish(now)
	case s.kind != query.Sum:
		s.surveyed = now
		p.startCharging(now, p.settleCut(now))
	case p.solve():
		s.surveyed = now
		p.startCharging(now, s.repriced())
	}
}

// startCharging skips the charging if the accounts would hardly change.
func (p *Policy) startCharging(now clock.Time, changed bool) {
	s := &p.pass
	moved := float64(max(s.hazard, s.charged)) > rebookRatio*float64(min(s.hazard, s.charged))
	cameAgain := s.episodes == 2 && s.chargedAt < s.began // Its slow members must now push.
	if s.charging = true; changed || moved || cameAgain || s.hazard > 0 && now.Sub(s.chargedAt).Seconds() > chargeEvery*s.gap {
		s.chargedAt, s.price.charged = now, s.price.worth
	} else {
		s.next, s.hazard = len(s.members), s.charged
	}
}

// charge enters the demand in the accounts of some of its members, and returns how many visits that took.
func (p *Policy) charge(now clock.Time, from, to int) (visits int) {
	s := &p.pass
	// A lease that outlasts its demand costs one push at most. One that ends too soon has short deadlines probe the sensor, in case it has lapsed.
	wanted := now.Add(leaseGrowth * min(s.last.Sub(s.since), maxLease/leaseGrowth))
	hurried := now.Add(max(time.Duration((chargeEvery+2)*s.gap*float64(time.Second)), familiarFor))
	for i, sensor := range s.members[from:to] {
		state, a := p.store.Sensor(sensor), &p.accounts[sensor]
		if a.asked += s.hazard - s.charged; s.atStills {
			a.askedAtStills += s.hazard - s.charged
		}
		period := p.store.SampleGroup(state.SampleGroup).Period
		if !s.atStills {
			s.period = min(s.period, period)
		}
		// A question that has come again is soon owed an answer, however rare it is.
		if recurs := s.episodes > 1 && s.expected > 0; (recurs || s.expected*s.gap > likely) && s.hurries(state, p.store.SampleGroup(state.SampleGroup)) {
			a.hurriedUntil = max(a.hurriedUntil, hurried)
			a.regrow = a.regrow || recurs && a.unfit(now, state)
		}
		if s.expected*s.gap > likely {
			a.wantedUntil = max(a.wantedUntil, wanted)
			a.regrow = a.regrow || a.unfit(now, state) && s.expected > regrowRate && period <= grownUp/fewSamples
		}
		if a.regrow && state.Profile.Young {
			p.guesses.note(now)
		}
		switch s.kind {
		case query.Sum:
			visits += p.chargeSum(from+i, state, a)
		case query.Count:
			s.thresholds.include(sensor, state.Limits)
			p.claim(sensor, s.demand, s.expected)
		default:
			p.claim(sensor, s.demand, s.expected*s.nearness(sensor, state))
		}
	}
	return visits + to - from
}

// finish ends a pass, and puts the demand back on the due queue unless it is forgotten.
func (p *Policy) finish(now clock.Time) {
	s, d := &p.pass, p.pass.demand
	s.demand, d.charged, d.passed = nil, s.hazard, now
	if d.charged == 0 || d.price.charged == 0 {
		d.price.charges = nil
	}
	switch {
	case d.charged == 0 && d.last > d.chargedAt: // It was asked again during the pass.
		d.due = now
	case d.charged == 0:
		p.held, d.members, d.due = p.held-len(d.members), nil, d.last.Add(remembered)
		if now >= d.due || 2*p.held > p.room() {
			delete(p.demands, d.key)
			if p.held -= demandSize; d.thresholds != nil {
				p.thresholds -= len(d.thresholds.seen)
			}
			return
		}
	case (d.kind == query.Min || d.kind == query.Max) && now.Sub(d.began) < d.period/4 && !p.behind():
		d.due = now.Add(d.period / 3) // The episode's probes will have brought news.
	default:
		d.due = now.Add(time.Duration(2 * d.gap * float64(time.Second)))
	}
	heap.Push(&p.dueQueue, d)
}
