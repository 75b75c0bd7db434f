package hindsight

import (
	"math"

	"halden.example/bracket/internal/interval"
)

// planner finds one sensor's cheapest contacts at the present prices, by dynamic programming over the seconds.
type planner struct {
	// price, and the bands that mins and maxes allow, gather the sensor's demands for each second.
	price   []float64
	allowed []interval.Interval
	// rest[t] is the least paid from second t on, if no band reaches t.
	rest []float64
	// until[t] is the last second of the band that starts with a contact at t, or noContact.
	until []int
	spans []span
}

const noContact = -1

func newPlanner(seconds int) *planner {
	n := seconds + 1
	return &planner{price: make([]float64, n), allowed: make([]interval.Interval, n), rest: make([]float64, n+1), until: make([]int, n)}
}

// plan returns all that the sensor pays, and the part that is for contacts. It books the widths used with each demand.
func (p *planner) plan(s *sensor) (total, contacts float64) {
	p.gather(s)
	// Most sensors pay less than one contact without any, which takes only linear time to find.
	if total = p.solve(s, false); total > s.cost {
		total = p.solve(s, true)
	}
	for t := 0; t < len(p.until); t++ {
		if p.until[t] == noContact {
			s.bookLimits(t)
			continue
		}
		if t > 0 {
			contacts += s.cost
		}
		s.bookBand(t, p.until[t])
		t = p.until[t]
	}
	return total, contacts
}

func (p *planner) solve(s *sensor, mayContact bool) (total float64) {
	for t := len(p.until) - 1; t > 0; t-- {
		p.rest[t], p.until[t] = p.atLimits(s, t)+p.rest[t+1], noContact
		if !mayContact {
			continue
		}
		if banded, until := p.bestBand(s, t); s.cost+banded <= p.rest[t] {
			p.rest[t], p.until[t] = s.cost+banded, until
		}
	}
	total, p.until[0] = p.bestBand(s, 0)
	return total
}

func (p *planner) gather(s *sensor) {
	for t := range p.price {
		p.price[t], p.allowed[t] = 0, everything
		for _, d := range s.demands {
			p.price[t] += d.sums[t].price
			p.allowed[t] = p.allowed[t].Meet(d.allowed[t])
		}
	}
}

func (p *planner) atLimits(s *sensor, t int) float64 {
	if !within(s.limits, p.allowed[t]) {
		return math.Inf(1)
	}
	paid := p.price[t] * s.limits.Width()
	for i := range s.counted {
		paid += s.counted[i].counts.priceOf(s.counted[i].limits, t, t)
	}
	return paid
}

// bestBand is the least paid after a contact at second from, and how long its band then lasts.
func (p *planner) bestBand(s *sensor, from int) (best float64, until int) {
	best, until = p.rest[from+1], from
	band, allowed, price := interval.Point(s.values[from]), everything, 0.0
	p.spans = p.spans[:0]
	for range s.counted {
		p.spans = append(p.spans, noSpan)
	}
	for t := from + 1; t < len(p.until); t++ {
		band, allowed, price = band.Hull(s.ranges[t]), allowed.Meet(p.allowed[t]), price+p.price[t]
		paid := price * band.Width()
		for i := range s.counted {
			p.spans[i] = p.spans[i].hull(s.counted[i].ranges[t])
			paid += s.counted[i].counts.priceOf(p.spans[i], from+1, t)
		}
		// Past this point a contact at t+1 would beat any longer band, since it could start a narrower one.
		if !within(band, allowed) || paid+p.rest[t+1] > best+s.cost {
			break
		}
		if paid+p.rest[t+1] <= best {
			best, until = paid+p.rest[t+1], t
		}
	}
	return best, until
}
