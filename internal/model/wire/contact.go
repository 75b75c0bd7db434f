package wire

import (
	"math"
	"slices"
)

// A contact is coded exactly, against what the link has last said of its sensor.

func (c *Codec) report(r *Report, s *stationState) {
	promised, profiled := r.Promise.Live(), r.Profile != Profile{}
	r.Pushed, promised, profiled = c.bit(r.Pushed), c.bit(promised), c.bit(profiled)
	r.RateBroken = c.bit(r.RateBroken)
	last := c.sensor(&r.Sensor, s)
	r.Seq, r.Sample = c.seq(r.Seq, 1, last), c.delta(r.Sample, &s.sample)
	round, usual := true, &last.gap
	r.Values = list(&c.coder, true, r.Values, func(v *float64) {
		*v, usual = c.level(*v, &last.near, last.grain, usual), &last.move
		round = round && last.near.units%10 == 0
	})
	if slices.ContainsFunc(r.Values, math.IsNaN) {
		r.Skipped = c.gamma(r.Skipped)
	}
	near := last.near
	if round && near.places > 0 {
		// Otherwise one reading with many places would lengthen all the later ones.
		last.near = decimals{near.places - 1, near.units / 10}
	}
	if profiled {
		c.profile(&r.Profile, near, last)
	}
	if promised {
		r.Promise.Number = 2*r.Seq + uint32(c.signed(int64(r.Promise.Number-2*r.Seq)))
		c.schedule(&r.Promise, r.Sample, &near, last)
	}
}

func (c *Codec) command(command *Command, s *stationState) {
	last := c.sensor(&command.Sensor, s)
	if command.Probe = c.bit(command.Probe); command.Probe {
		command.Through = c.delta(command.Through, &s.sample)
		command.From = command.Through - c.signed(command.Through-command.From)
	}
	c.terms(&command.Terms, last)
	if p := &command.Offer; c.bit(p.Live()) {
		p.Number = 2*c.seq(p.Number/2, 1, last) + uint32(c.bits(uint64(p.Number), 1))
		c.schedule(p, s.sample, &last.near, last)
		s.sample = p.Start
	}
}

func (c *Codec) standing(standing *Standing, next *uint16, s *stationState) {
	standing.Sensor = c.after(standing.Sensor, next)
	last := c.stateOf(standing.Sensor, s)
	standing.Seq = c.seq(standing.Seq, 0, last)
	if p, near := &standing.Promise, last.near; c.bit(p.Live()) {
		offered := 2*standing.Seq + 1
		p.Number = offered + uint32(c.signed(int64(int32(p.Number-offered))))
		c.schedule(p, s.sample, &near, last)
	}
}

// schedule codes all of a promise but its number.
func (c *coder) schedule(p *Promise, sample int64, near *decimals, last *sensorState) {
	p.Start = sample + c.signed(p.Start-sample)
	if c.bit(p.PushUntil == Forever) {
		p.PushUntil = Forever
	} else {
		p.PushUntil = p.Start + c.repeated(p.PushUntil-p.Start, &last.lease)
	}
	grained, ramped, sloped := p.Grain != Grain{} || p.Fringe != [2]uint8{}, p.Ramp != 0, p.Slope != 0
	eased, patterned, shrinks := p.Ease != 0 || p.Beat != Beat{}, p.Pattern != 0, p.Shrink != 0
	grained, ramped, sloped = c.bit(grained), c.bit(ramped), c.bit(sloped)
	c.flags(&eased, &patterned, &shrinks)
	if grained {
		p.Grain = c.grain(p.Grain, *near, last)
		for i, fringe := range p.Fringe {
			p.Fringe[i] = uint8(c.gamma(uint64(fringe/FringeParts))*FringeParts + c.bits(uint64(fringe), fringeBits))
		}
	}
	p.Lo, p.Hi = c.level(p.Lo, near, last.grain, &last.below), c.level(p.Hi, near, last.grain, &last.width)
	exponent := exponentOf(*near)
	if ramped {
		p.Ramp = uint8(c.gamma(uint64(p.Ramp)))
	}
	if sloped {
		if !c.bit(p.Slope == last.slope) {
			last.slope = c.estimate(p.Slope, &exponent)
		}
		p.Slope = last.slope
	}
	if eased {
		p.Beat, p.Ease = c.beat(p.Beat, last), c.estimate(p.Ease, &exponent)
	}
	if patterned {
		p.Pattern = Pattern(c.bits(uint64(p.Pattern), PatternBits))
	}
	if shrinks {
		p.Shrink = c.float(p.Shrink)
	}
}

// exponentOf is that of a few units in a series' last place, which is about how far a sensor moves.
func exponentOf(near decimals) int64 { return 2 - int64(near.places)*10/3 }

func (c *coder) grain(g Grain, near decimals, last *sensorState) Grain {
	if !c.bit(g == last.grain) {
		last.grain = Grain{Units: uint16(c.gamma(uint64(g.Units-1))) + 1, Places: near.places + uint8(c.signed(int64(int8(g.Places-near.places))))}
	}
	return last.grain
}

func (c *coder) beat(b Beat, last *sensorState) Beat {
	if !c.bit(b == last.beat) {
		last.beat = Beat{Every: uint8(c.gamma(uint64(b.Every))), At: uint8(c.gamma(uint64(b.At)))}
	}
	return last.beat
}

func (c *coder) profile(p *Profile, near decimals, last *sensorState) {
	if p.Young = c.bit(p.Young); c.bit(p.Grain != Grain{}) {
		p.Grain = c.grain(p.Grain, near, last)
	}
	size, chance := exponentOf(near), int64(-1)
	was := &last.steady
	p.Wander, p.Noise, p.Level = c.revised(p.Wander, &was[0], coarseBits, &size), c.revised(p.Noise, &was[1], coarseBits, &size), c.estimate(p.Level, &size)
	p.Drift, p.Slope, p.Jump = c.revised(p.Drift, &was[2], coarseBits, &size), c.estimate(p.Slope, &size), c.revised(p.Jump, &was[3], coarseBits, &size)
	p.Moves, p.Jumps = c.revised(p.Moves, &was[4], coarseBits, &chance), c.revised(p.Jumps, &was[5], coarseBits, &chance)
	last.slope = p.Slope
	if h := &p.LevelPair; c.bit(*h != LevelPair{}) {
		h.Lo, h.Hi, h.Exits = int8(c.signed(int64(h.Lo))), int8(c.signed(int64(h.Hi))), c.estimate(h.Exits, &chance)
		if h.Misses = c.estimate(h.Misses, &chance); c.bit(h.Pattern != 0) {
			h.Pattern = Pattern(c.bits(uint64(h.Pattern), PatternBits))
		}
	}
}

func (c *Codec) terms(t *Terms, last *sensorState) {
	if c.bit(t.Rule == Unchanged) {
		*t = Terms{Rule: Unchanged}
		return
	}
	t.Rule = Rule(c.gamma(uint64(t.Rule^Priced))) ^ Priced
	beats, marks, extremes, widths := t.OnBeat != 0 || t.Beat != Beat{}, len(t.Marks) > 0, len(t.Extremes) > 0, t.Width != 0 || t.Shrink != 0
	c.flags(&marks, &extremes, &beats, &widths)
	size, chance := int64(-3), int64(-3)
	t.Price, t.PushFor = c.revised(t.Price, &last.price, fineBits, &size), c.repeated(t.PushFor, &last.pushFor)
	if beats {
		t.Beat, t.OnBeat = c.beat(t.Beat, last), c.estimate(t.OnBeat, &chance)
	}
	var near decimals
	if widths {
		t.Width, t.Shrink = c.decimal(t.Width, &near), c.decimal(t.Shrink, &near)
	}
	t.Marks = c.marks(marks, t.Marks)
	t.Extremes = c.extremes(extremes, t.Extremes, &size, &chance)
}
