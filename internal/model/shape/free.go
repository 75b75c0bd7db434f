package shape

import (
	"math"

	"halden.example/bracket/internal/model/wire"
)

const (
	// The band of a signal that wanders takes rampShare of its expected life to grow halfway, and ends rampWidth wider.
	rampShare, rampWidth = 0.04, 0.05
	// A band follows a slope that would carry it leastSlide of its half-width in its life.
	leastSlide = 0.4
	// A slope that is no larger than its own error lasts for about slopeLife samples.
	slopeLife = 12.0
	// Off its beat, a band eases by easeSteps for each halving of the price there, up to mostEase.
	easeSteps, mostEase = 0.42, 3.0
)

// free is the promise for an option when only its width matters, so that it may move, and leave out a stray value.
func (c *curve) free(o option, k int64, value float64) wire.Promise {
	p := c.p
	promise := wire.Promise{Start: k, Lo: value, Hi: value}
	if o.form == levelPair || o.form == pattern {
		promise.Lo, promise.Hi = p.Grain.Add(value, float64(p.LevelPair.Lo)), p.Grain.Add(value, float64(p.LevelPair.Hi))
	}
	if o.form == pattern {
		promise.Pattern = p.LevelPair.Pattern
	}
	if o.form != centred {
		return promise
	}
	// A wandering value takes time to get far, so its band can start narrow. A noisy one needs all its width at once.
	life, noise := 1/o.exits, float64(p.Noise)/(float64(p.Wander)+tiny)
	ramp := rampShare * (life - 1) / (1 + 2*noise*noise)
	promise.Ramp = uint8(min(ramp*c.stride*wire.RampPace+0.5, math.MaxInt8))
	half := o.half * (1 + rampWidth*min(1, 5*ramp))
	if math.Abs(float64(p.Slope))*life*c.stride > leastSlide*half {
		promise.Slope = wire.Fine(float64(p.Slope) * lasting(p, life*c.stride))
	}
	if c.place(&promise, value, float64(p.Level), half); !promise.At(k).Contains(value) {
		promise.Start++
		c.place(&promise, value, float64(p.Level)+float64(promise.Slope), half)
	}
	return promise
}

// lasting is the share of a slope that can be counted on over so many samples. A weak one is mostly wander, which turns back.
func lasting(p *wire.Profile, samples float64) float64 {
	doubt := float64(p.Drift) / float64(p.Slope)
	return slopeLife / (slopeLife + samples*doubt*doubt)
}

// place sets the ends of a band whose centre is offset from the value.
func (c *curve) place(promise *wire.Promise, value, offset, half float64) {
	if c.grain == 0 {
		promise.Lo, promise.Hi = wire.Shorten(value+offset-half, down, half/2), wire.Shorten(value+offset+half, up, half/2)
		return
	}
	below, above := (offset-half)/c.grain, (offset+half)/c.grain
	lo := math.Ceil(below)
	hi := max(lo, math.Floor(above))
	promise.Lo, promise.Hi = c.p.Grain.Add(value, lo), c.p.Grain.Add(value, hi)
	if promise.Ramp != 0 || promise.Slope != 0 {
		promise.Grain = c.p.Grain
		promise.Fringe = [2]uint8{uint8((lo - below) * wire.FringeParts), uint8(max(0, above-hi) * wire.FringeParts)}
	}
}

// Ease is how much further a band reaches to each side off its beat, if the beat bears that share of its price.
func Ease(p *wire.Profile, beat wire.Beat, onBeat float64) float64 {
	noise, wander := float64(p.Noise), float64(p.Wander)
	return math.Sqrt(noise*noise+wander*wander*beat.Stride()/2) * min(-easeSteps*log2(max(1-onBeat, tiny)), mostEase)
}
