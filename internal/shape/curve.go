package shape

import (
	"math"

	"halden.example/bracket/internal/wire"
)

// codesPerHalving is the precision of a coded rate: 6%, from 1 down to one in two million.
const codesPerHalving = 12

var rates = func() (table [256]float64) {
	for code := range table {
		table[code] = math.Exp2(-float64(code) / codesPerHalving)
	}
	return table
}()

func encode(rate float64) uint8 {
	return uint8(min(max(0, math.Round(-codesPerHalving*math.Log2(rate))), math.MaxUint8))
}

// leastHalf is the narrowest first rung. Rungs that began near the least float64 could not grow.
const leastHalf = math.SmallestNonzeroFloat32 / 2

// Known reports whether the profile says anything, and makes sense. No other function takes one that does not.
func Known(p *wire.Profile) bool {
	known := p.Least >= leastHalf && p.Ratio > 1 && p.Least*p.Ratio < math.MaxFloat64 && math.Abs(p.Trend) < math.MaxFloat32
	for i := range p.Haunts {
		known = known && p.Haunts[i].Hi-p.Haunts[i].Lo >= 0
	}
	return known
}

// ExitRate is how often, per sample, the sensor would leave a band that reaches half to each side.
func ExitRate(p *wire.Profile, half float64) float64 {
	if half < p.Least {
		still := rates[p.Still]
		return still + (rates[p.Exits[0]]-still)*half/p.Least
	}
	rung := math.Log(half/p.Least) / math.Log(p.Ratio)
	if !(rung < wire.Rungs-1) {
		return rates[p.Exits[wire.Rungs-1]] * math.Pow(p.Ratio, wire.Rungs-1-rung)
	}
	i := int(rung)
	return rates[p.Exits[i]] + (rates[p.Exits[i+1]]-rates[p.Exits[i]])*(rung-float64(i))
}

// halfFor is the least half-width that the sensor would leave no more often than rate.
func halfFor(p *wire.Profile, rate float64) float64 {
	half := p.Least
	for _, code := range p.Exits {
		if rates[code] <= rate {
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
	best := Option{Exits: rates[p.Still]}
	least, width := best.Exits, 2*p.Least
	for _, code := range p.Exits {
		if width*price >= least {
			break
		}
		if cost := rates[code] + width*price; cost < least {
			best, least = Option{Width: width, Exits: rates[code]}, cost
		}
		width *= p.Ratio
	}
	for i := range p.Haunts {
		h := &p.Haunts[i]
		if cost := rates[h.Exits] + (h.Hi-h.Lo)*price; cost < least && h.Exits != 0 {
			best, least = Option{h.Hi - h.Lo, rates[h.Exits], h}, cost
		}
	}
	return best
}
