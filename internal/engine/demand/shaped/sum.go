package shaped

import (
	"math"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/model/shape"
	"halden.example/bracket/internal/model/wire"
)

// A sum's price is the worth of a unit of width at which its members' bands, and the probes that are cheaper still,
// just fill its accuracy. Each sum is solved in turn with the others' prices held, so overlapping sums settle jointly.

const (
	// fill is the share of the accuracy that promises aim to take up.
	fill = 0.96
	// A width is left to probes once it is worth about rareWaste of a contact. The rest of that is made good by a fresh promise,
	// which does little for a sum that would probe the sensor again in the next sample: that one has frequentWaste.
	rareWaste, frequentWaste = 0.45, 0.8
	// A sum that is asked in renewShare of the samples renews the promises that would repay it within its age, up to mostHorizon samples.
	renewShare, mostHorizon = 0.6, 80.0
	// A sum has a member push at most pushesPerEpisode times for each of its episodes.
	pushesPerEpisode = 2
	// A survey tries no price, and trials prices around the last. Three surveys are enough for a pass.
	trials, mostSurveys = 5, 3
	// While passes are behind, and for a new sum, a survey looks at no more than panel members.
	panel = 400
	// A table serves newer profiles for tableLife samples, if they are much like its own.
	tableLife = 24
	// Drawing a sensor's curve takes as long as curveVisits.
	curveVisits = 16
)

// price is what a unit of width is worth to each episode of a sum, in field cost.
type price struct {
	worth float64
	// charged is the worth that the charges came from.
	charged float64
	lean    lean
	// dearest is the most that a probe has paid for a unit of width in the latest episode, and lastDearest in the one before.
	dearest, lastDearest float64
	// spare says that its latest episode found width to spare, and that the one before needed no probe.
	spare bool
	// charges has one for each member, unless none is charged.
	charges []charge
}

func (c *price) beginEpisode(spare bool) {
	c.dearest, c.lastDearest, c.spare = 0, c.dearest, spare && c.dearest == 0
}

// sumSurvey adds up what the members would show the sum at each of several worths, of which the first is zero.
type sumSurvey struct {
	// fixed is the width of the deadbands of the sensors that are known.
	fixed         float64
	worths, shown [trials + 1]float64
	// tried is how many of the worths this survey tries.
	tried, surveys int
	// known and unknown add up the ranges of the members with and without a profile, and held is what the known showed the last episode.
	known, unknown, held float64
	// inherited adds up the ranges of those with a promise but no profile, as after a blackout, and inheritedWidth their bands.
	inherited, inheritedWidth float64

	// The rest is about the sample group of the member last visited. chance is that of an episode in one of its samples.
	sampleGroup int32
	beat        wire.Beat
	chance      float64
	asked, next int64
}

func (p *Policy) beginSum() {
	s := &p.pass
	if s.rough {
		s.stride = 1 + len(s.members)/panel
	}
	if s.price.worth > 0 {
		s.sum.restart(s.price.worth, 1.8)
	} else {
		// Most sums are kept narrow by others, which one trial shows.
		s.sum = sumSurvey{tried: 1, sampleGroup: -1}
	}
}

// waste is the share of a probe's cost that its fresh promise does not make good.
func (v *sumSurvey) waste() float64 { return rareWaste + (frequentWaste-rareWaste)*v.chance }

func (v *sumSurvey) restart(centre, ratio float64) {
	*v = sumSurvey{tried: trials + 1, surveys: v.surveys + 1, sampleGroup: -1}
	for i := range trials {
		v.worths[i+1] = centre * math.Pow(ratio, float64(i-trials/2))
	}
}

// enterSampleGroup works out how the sum's episodes fall on a sample group's samples.
func (p *Policy) enterSampleGroup(sampleGroup int32) {
	s, v := &p.pass, &p.pass.sum
	if sampleGroup == v.sampleGroup {
		return
	}
	period, view := p.store.SampleGroup(sampleGroup).Period, p.store.View(sampleGroup, evidence.Instant{At: s.began})
	v.sampleGroup, v.beat, v.chance = sampleGroup, wire.Beat{}, min(s.expected*period.Seconds(), 1)
	v.asked, v.next = view.Last, view.Last+int64(max(1, math.Round(s.gap/period.Seconds())))
	every := int64((s.lastGap + period/2) / period)
	if s.atStills {
		v.next = p.store.View(sampleGroup, evidence.Instant{At: s.began.Add(stills.Every)}).Last
	} else if s.regular && every > 1 && every <= math.MaxUint8 && (s.lastGap-time.Duration(every)*period).Abs() <= jitter && view.Known &&
		p.store.View(sampleGroup, evidence.Instant{At: s.began.Add(-s.lastGap)}).Last == view.Last-every {
		v.beat, v.next = wire.Beat{Every: uint8(every), At: uint8((view.Last%every + every) % every)}, view.Last+every
	}
}

// member is one sensor's part in a sum. Its prices are per sample, and in its own contacts.
type member struct {
	widths *table
	// scale is what a unit of its width adds to the sum's.
	scale float64
	// others is what the other sums charge, and own what each unit of this one's worth adds.
	others, own float64
	// perCost is its scale over what a probe wastes, and zero for a sensor that is too slow to be probed.
	perCost float64
	// ease is what the band gains at samples that are off the others' beat.
	ease float64
	// idle is how many samples pass from a lapse until the sensor is next needed.
	idle float64
}

func (p *Policy) member(i int, state *evidence.Sensor, a *account) member {
	s, v := &p.pass, &p.pass.sum
	p.enterSampleGroup(state.SampleGroup)
	others := a.price
	if s.price.charges != nil {
		others -= totalOf(s.price.charges[i].price)
	}
	scale := math.Abs(s.weights.Of(s.members[i]))
	m := member{widths: p.tables.At(s.members[i]), scale: scale, others: others.float() / state.Limits.Width(), own: scale * v.chance / a.pushCost(state)}
	if prospect.TimeToProbe(state.Lag) <= s.deadline {
		m.perCost = scale / state.Cost / v.waste()
	}
	if beat, share := a.beat(); share > 0 && !within(v.beat, beat) {
		m.ease = 2 * shape.Ease(&state.Profile, beat, share)
	}
	// The wait for a rare event is about the inverse of its hazard, less half a sample.
	if hazard := (a.asked - s.charged + s.hazard).float(); hazard < 2 && v.beat.Every == 0 {
		m.idle = 1/hazard - 0.5
	}
	return m
}

// kept is the share of a width that an episode would not probe away.
func (m *member) kept(worth, width float64) float64 {
	return min(1, max(0, 3-2.5*worth*width*m.perCost))
}

// shown is the mean width that the member would show an episode.
func (m *member) shown(worth float64) float64 {
	price := m.others + worth*m.own
	width, exits := m.widths.At(price)
	if m.ease > 0 {
		width += m.ease * m.others / (price + tiny)
	}
	return m.scale * width * m.kept(worth, width) / (1 + m.idle*exits)
}

// heldAt is the width that the sensor's promise gives a sample.
func (p *Policy) heldAt(state *evidence.Sensor, sample int64) float64 {
	span := state.Limits.Width()
	if promise := p.store.Expected(state); promise.Live() {
		return min(promise.At(max(sample, promise.Start)).Width(), span)
	}
	return span
}

func (p *Policy) surveySum(from, to int) (visits int) {
	s, v := &p.pass, &p.pass.sum
	for i := from; i < to; i += s.stride {
		state, a := p.store.Sensor(s.members[i]), &p.accounts[s.members[i]]
		span := state.Limits.Width()
		if blocks(state) || span == 0 {
			continue
		}
		stride := float32(p.stillBeat(state, a).Stride())
		if t := p.tables.At(s.members[i]); !a.drawn || t.stride != stride || t.drawnAt != state.ReadAt && (state.ReadAt-t.drawnAt >= tableLife || !t.Suits(&state.Profile)) {
			if a.drawn = state.Profile.Known(); !a.drawn {
				if scale := math.Abs(s.weights.Of(s.members[i])); p.store.Expected(state).Live() {
					v.inherited, v.inheritedWidth = v.inherited+scale*span, v.inheritedWidth+scale*p.heldAt(state, state.LatestSample)
				} else {
					v.unknown += scale * span
				}
				continue
			}
			*p.tables.Make(s.members[i], len(p.accounts)), visits = table{shape.Tabulate(&state.Profile, span, float64(stride)), state.ReadAt, stride}, visits+curveVisits
		}
		m := p.member(i, state, a)
		// No price and no probe removes a deadband.
		fixed := min(2*state.Deadband(p.store.SampleGroup(state.SampleGroup)), span)
		v.fixed += m.scale * fixed
		for t, worth := range v.worths[:v.tried] {
			v.shown[t] += m.shown(worth)
		}
		held := max(0, state.Latest.Width()-fixed)
		if state.LatestSample != v.asked {
			held = p.heldAt(state, v.asked)
		} else if held == 0 && s.price.lastDearest > 0 && state.Replied {
			// Episodes do not begin with samples, so the last one's probes may have hidden the very excess that caused them.
			held = p.heldAt(state, v.next)
		}
		held *= m.kept(s.price.worth, held)
		v.known, v.held = v.known+m.scale*span, v.held+m.scale*held
	}
	return visits + (to-from)*(1+v.tried/trials)/s.stride
}

// budget is the part of a width that the members with a profile may take.
func (v *sumSurvey) budget(width float64) float64 {
	// The last to report have the widest bands, so they take more than their share.
	share := (v.known + v.unknown) / (v.known + v.unknown + v.inherited)
	left := max(fill*width-v.inheritedWidth, fill*width*share/2)
	return max(left*v.known/(v.known+v.unknown)-fill*v.fixed, tiny)
}

// solve takes the price from a survey. It returns false if that lies outside the trials, and another survey has begun.
func (p *Policy) solve() bool {
	s, v, c := &p.pass, &p.pass.sum, &p.pass.price
	if v.known == 0 {
		return true
	}
	budget, lean := v.budget(s.width/float64(s.stride)), c.lean
	if s.pool {
		budget *= poolFill
	}
	// Only the first pass of an episode sees what was held before its probes.
	if s.episodes > 1 && s.surveyed < s.began {
		lean = lean.after(outcome{filled: v.held / budget, worth: c.worth, paid: c.lastDearest * v.waste(), samples: float64(s.lastGap) / float64(s.period)})
	}
	target := lean.aim(budget)
	if s.pool {
		// With no price on it, a band that is placed for counts can be five times as wide as its table says. So a pool always pays a little.
		target = min(lean.aim(min(budget, v.shown[0])), poolNarrows*v.shown[0])
	}
	t := 0
	for t < v.tried && v.shown[t] > target {
		t++
	}
	worth, ratio := 0.0, v.worths[2]/v.worths[1]
	switch {
	case t == 0:
	case v.tried == 1:
		// At the optimum a member's width is worth some tenth of a contact.
		v.restart(0.1*p.store.Sensor(s.members[0]).Cost*float64(len(s.members)/s.stride)/budget, 8)
		return false
	case t == v.tried:
		worth = v.worths[trials]
	case t == 1:
		worth = v.worths[1] * (v.shown[0] - target) / (v.shown[0] - v.shown[1])
	default:
		worth = v.worths[t-1] * math.Pow(ratio, (v.shown[t-1]-target)/(v.shown[t-1]-v.shown[t]))
	}
	if t > 0 && v.surveys < mostSurveys {
		if t == 1 || t == v.tried {
			v.restart(worth, 6)
			return false
		} else if ratio > 2 {
			v.restart(worth, 1.8)
			return false
		}
	}
	if c.worth, c.lean = min(worth, math.MaxFloat32), lean; worth > 0 && c.charges == nil {
		c.charges = make([]charge, len(s.members))
	}
	return true
}

// repriced reports whether the worth has moved enough to be charged again.
func (s *pass) repriced() bool {
	low, high := min(s.price.worth, s.price.charged), max(s.price.worth, s.price.charged)
	return high > 0 && (!s.rough || high > rebookRatio*low)
}

// chargeSum charges one member, and returns any further visits that this took.
//
// It renews a promise that is far wider than today's price warrants, or has lapsed. A plan would pass over a dear one
// in every episode, for cheaper ones.
func (p *Policy) chargeSum(i int, state *evidence.Sensor, a *account) (visits int) {
	s, v, c := &p.pass, &p.pass.sum, &p.pass.price
	span := state.Limits.Width()
	if c.charges == nil {
		return 0
	} else if s.expected == 0 || c.worth == 0 || span == 0 {
		a.recharge(&c.charges[i], charge{})
		return 0
	}
	p.enterSampleGroup(state.SampleGroup)
	own := c.worth * math.Abs(s.weights.Of(s.members[i])) * v.chance / a.pushCost(state)
	if a.drawn {
		// A member that the sum would probe anyway gains nothing by a narrower band.
		m := p.member(i, state, a)
		width, _ := m.widths.At(m.others + own)
		own *= m.kept(c.worth, width+m.ease)
		// Nor by one that pushes far more often than the sum is asked, since a probe for each episode would cost less.
		if most := pushesPerEpisode * v.chance * float64(m.widths.stride); m.perCost > 0 && most < 1 {
			own = min(own, max(0, m.widths.PriceFor(most)-m.others))
		}
	}
	a.recharge(&c.charges[i], charge{float32(min(own*span, mostCharge)), v.beat})
	live := p.store.Expected(state).Live()
	if s.expected*s.period.Seconds() < renewShare || live && c.lean.excess <= 0.02 || !a.drawn || blocks(state) {
		return 0
	}
	m, price := p.member(i, state, a), a.price.float()/span
	usual, _ := m.widths.At(price)
	held, horizon := p.heldAt(state, v.next)-m.ease, min(max(float64(s.episodes), mostHorizon/2), mostHorizon)
	if held < 1.5*usual || (held-usual)*price*float64(m.widths.stride)*horizon < 1 || !live && m.kept(c.worth, span) == 0 || !state.Profile.Known() {
		return 1
	}
	if shape.WorthNarrowing(&state.Profile, float64(m.widths.stride), price, held, horizon) {
		p.renewals = append(p.renewals, s.members[i])
	}
	return curveVisits / 4
}
