package wire

// Each of the first three takes the last sample number that the link has carried for the station, and moves it on.
// All else but thresholds and extremes is coded from the contact alone, and exactly.

func (c *coder) report(r *Report, sample *int64) {
	promised, profiled := r.Promise.Live(), r.Profile != Profile{}
	r.Pushed, promised, profiled = c.bit(r.Pushed), c.bit(promised), c.bit(profiled)
	r.RateBroken = c.bit(r.RateBroken)
	r.Sensor, r.Seq, r.Sample = uint16(c.sized(uint64(r.Sensor))), uint32(c.sized(uint64(r.Seq))), c.delta(r.Sample, sample)
	var near decimals
	r.Values = list(c, true, r.Values, func(v *float64) { *v = c.decimal(*v, &near) })
	if profiled {
		c.profile(&r.Profile, near)
	}
	if promised {
		r.Promise.Number = 2*r.Seq + uint32(c.signed(int64(r.Promise.Number-2*r.Seq)))
		c.schedule(&r.Promise, r.Sample, near)
	}
}

func (c *Codec) command(command *Command, sample *int64) {
	command.Sensor = uint16(c.sized(uint64(command.Sensor)))
	if command.Probe = c.bit(command.Probe); command.Probe {
		command.Through = c.delta(command.Through, sample)
		command.From = command.Through - c.signed(command.Through-command.From)
	}
	c.terms(&command.Terms)
	c.promise(&command.Offer, sample)
}

func (c *coder) promise(p *Promise, sample *int64) {
	if c.bit(p.Live()) {
		p.Number = uint32(c.sized(uint64(p.Number)))
		c.schedule(p, *sample, decimals{})
	}
}

// schedule codes all of a promise but its number.
func (c *coder) schedule(p *Promise, sample int64, near decimals) {
	p.Start = sample + c.signed(p.Start-sample)
	if c.bit(p.PushUntil == Forever) {
		p.PushUntil = Forever
	} else {
		p.PushUntil = p.Start + unzigzag(c.sized(zigzag(p.PushUntil-p.Start)))
	}
	p.Lo, p.Hi = c.decimal(p.Lo, &near), c.decimal(p.Hi, &near)
	grained, ramped, sloped := p.Grain != Grain{} || p.Fringe != [2]uint8{}, p.Ramp != 0, p.Slope != 0
	eased, patterned, shrinks := p.Ease != 0 || p.Beat != Beat{}, p.Pattern != 0, p.Shrink != 0
	grained, ramped, sloped = c.bit(grained), c.bit(ramped), c.bit(sloped)
	c.flags(&eased, &patterned, &shrinks)
	if grained {
		p.Grain = c.grain(p.Grain, near)
		for i, fringe := range p.Fringe {
			p.Fringe[i] = uint8(c.gamma(uint64(fringe/FringeParts))*FringeParts + c.bits(uint64(fringe), fringeBits))
		}
	}
	exponent := exponentOf(near)
	if ramped {
		p.Ramp = uint8(c.gamma(uint64(p.Ramp)))
	}
	if sloped {
		p.Slope = c.estimate(p.Slope, &exponent)
	}
	if eased {
		p.Beat, p.Ease = c.beat(p.Beat), c.estimate(p.Ease, &exponent)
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

func (c *coder) grain(g Grain, near decimals) Grain {
	return Grain{Units: uint16(c.gamma(uint64(g.Units-1))) + 1, Places: near.places + uint8(c.signed(int64(int8(g.Places-near.places))))}
}

func (c *coder) beat(b Beat) Beat {
	return Beat{Every: uint8(c.gamma(uint64(b.Every))), At: uint8(c.gamma(uint64(b.At)))}
}

func (c *coder) profile(p *Profile, near decimals) {
	if p.Young = c.bit(p.Young); c.bit(p.Grain != Grain{}) {
		p.Grain = c.grain(p.Grain, near)
	}
	size, chance := exponentOf(near), int64(-1)
	for _, v := range [...]*float32{&p.Wander, &p.Noise, &p.Level, &p.Drift, &p.Slope, &p.Jump} {
		*v = c.estimate(*v, &size)
	}
	p.Moves, p.Jumps = c.estimate(p.Moves, &chance), c.estimate(p.Jumps, &chance)
	if h := &p.LevelPair; c.bit(*h != LevelPair{}) {
		h.Lo, h.Hi, h.Exits = int8(c.signed(int64(h.Lo))), int8(c.signed(int64(h.Hi))), c.estimate(h.Exits, &chance)
		if h.Misses = c.estimate(h.Misses, &chance); c.bit(h.Pattern != 0) {
			h.Pattern = Pattern(c.bits(uint64(h.Pattern), PatternBits))
		}
	}
}

func (c *Codec) terms(t *Terms) {
	if c.bit(t.Rule == Unchanged) {
		*t = Terms{Rule: Unchanged}
		return
	}
	t.Rule = Rule(c.gamma(uint64(t.Rule^Priced))) ^ Priced
	beats, marks, extremes, widths := t.OnBeat != 0 || t.Beat != Beat{}, len(t.Marks) > 0, len(t.Extremes) > 0, t.Width != 0 || t.Shrink != 0
	c.flags(&marks, &extremes, &beats, &widths)
	size, chance := int64(-3), int64(-3)
	t.Price, t.PushFor = c.estimate(t.Price, &size), int64(c.sized(uint64(t.PushFor)))
	if beats {
		t.Beat, t.OnBeat = c.beat(t.Beat), c.estimate(t.OnBeat, &chance)
	}
	var near decimals
	if widths {
		t.Width, t.Shrink = c.decimal(t.Width, &near), c.decimal(t.Shrink, &near)
	}
	t.Marks = c.marks(marks, t.Marks)
	t.Extremes = c.extremes(extremes, t.Extremes, &size, &chance)
}
