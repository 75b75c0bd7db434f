package shape

import (
	"math"

	"halden.example/bracket/internal/wire"
)

// leastHalf is the narrowest first rung. Rungs that began near the least float64 could not grow.
const leastHalf = math.SmallestNonzeroFloat32 / 2

// Known reports whether the profile says anything, and makes sense. No other function takes one that does not.
func Known(p *wire.Profile) bool {
	known := p.Least >= leastHalf && p.Ratio > 1 && p.Least*p.Ratio < math.MaxFloat64 && math.Abs(p.Trend) < math.MaxFloat32
	for i := range p.Haunts {
		known = known && p.Haunts[i].Hi-p.Haunts[i].Lo >= 0 && isRate(p.Haunts[i].Exits)
	}
	for _, exits := range p.Exits {
		known = known && isRate(exits)
	}
	return known && isRate(p.Still)
}

func isRate(r float32) bool { return r >= 0 && r <= 1 }

// ExitRate is how often, per sample, the sensor would leave a band that reaches half to each side.
func ExitRate(p *wire.Profile, half float64) float64 {
	if half < p.Least {
		still := float64(p.Still)
		return still + (float64(p.Exits[0])-still)*half/p.Least
	}
	rung := math.Log(half/p.Least) / math.Log(p.Ratio)
	if !(rung < wire.Rungs-1) {
		return float64(p.Exits[wire.Rungs-1]) * math.Pow(p.Ratio, wire.Rungs-1-rung)
	}
	i := int(rung)
	return float64(p.Exits[i]) + (float64(p.Exits[i+1])-float64(p.Exits[i]))*(rung-float64(i))
}

// halfFor is the least half-width that the sensor would leave no more often than rate.
func halfFor(p *wire.Profile, rate float64) float64 {
	half := p.Least
	for _, exits := range p.Exits {
		if float64(exits) <= rate {
			break
		}
		half *= p.Ratio
	}
	return half
}

// Option is a band that a sensor could promise.
type Option struct {
	Width, Exits float64
	// Haunt is nil for a band that is centred on the value.
	Haunt *wire.Haunt
}

// Cheapest returns the band for which exits and a price on width cost the least together.
func Cheapest(p *wire.Profile, price float64) Option {
	best := Option{Exits: float64(p.Still)}
	least, width, rung := best.Exits, 2*p.Least, -1
	consider := func(width, exits float64) bool {
		// A sample that ends a promise is read exactly, and takes no width.
		cost := exits + width*price*(1-exits)
		if cost >= least {
			return false
		}
		best, least = Option{Width: width, Exits: exits}, cost
		return true
	}
	for i := 0; i < len(p.Exits) && width*price < 2*least; i++ {
		if consider(width, float64(p.Exits[i])) {
			rung = i
		}
		width *= p.Ratio
	}
	if between := math.Sqrt(p.Ratio); rung > 0 && rung < len(p.Exits)-1 {
		width = best.Width
		consider(width/between, math.Sqrt(float64(p.Exits[rung-1]*p.Exits[rung])))
		consider(width*between, math.Sqrt(float64(p.Exits[rung]*p.Exits[rung+1])))
	}
	for i := range p.Haunts {
		h := &p.Haunts[i]
		if cost := float64(h.Exits) + h.Width()*price; cost < least && h.Exits != 0 {
			best, least = Option{h.Width(), float64(h.Exits), h}, cost
		}
	}
	return best
}
