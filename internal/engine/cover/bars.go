package cover

import (
	"math"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/rank"
)

// A contender with less than leastChance of being on a bar's wanted side is not probed for it.
const leastChance = 0.02

// chance is that of a probe showing the contender to be on a bar's wanted side.
func (c *Contender) chance(b rank.Bar) float64 {
	if !b.StraddledBy(interval.Interval{Lo: c.Lo, Hi: c.Hi}) {
		return 0
	}
	lead := c.at(0) - b.At
	if b.Upper {
		lead = -lead
	}
	if c.Doubt == 0 && lead == 0 {
		return 1
	}
	return math.Erfc(-lead/c.Doubt/math.Sqrt2) / 2
}

// Clear chooses the cheapest probes that are likely to give each bar its need, with one standard deviation to spare.
// Those that cost nothing go anyway, and are among them. It reorders c.
func (pace Pace) Clear(c []Contender, bars []rank.Bar) []Contender {
	n := front(c, func(x *Contender) bool { return x.Cost == 0 })
	var candidates []Candidate
	for _, b := range bars {
		need, variance := float64(b.Need), 0.0
		candidates = candidates[:0]
		for i := range c {
			pace(1)
			if p := c[i].chance(b); i < n {
				need, variance = need-p, variance+p*(1-p)
			} else if p >= leastChance {
				candidates = append(candidates, Candidate{Sensor: int32(i), Gain: p, Cost: c[i].Cost})
			}
		}
		// The number that fall on the wanted side is whole, so half a one short is an even chance.
		const half = 0.5
		chosen, _ := pace.Cheapest(candidates, need-half)
		for _, x := range chosen {
			variance += x.Gain * (1 - x.Gain)
		}
		chosen, _ = pace.Cheapest(candidates, need-half+math.Sqrt(variance))
		for _, x := range chosen {
			c[x.Sensor].chosen = true
		}
		n += front(c[n:], func(x *Contender) bool { return x.chosen })
	}
	return c[:n]
}
