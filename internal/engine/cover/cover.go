package cover

import "slices"

const (
	// closeEnough ends the search once the cost is within this factor of the fractional lower bound.
	closeEnough = 1.002
	// After eagerPasses the search goes on only while the factor of two is unproved. Such a pass halves the need.
	eagerPasses = 6
)

// Cheapest returns a cheap subset of c whose gains add up to need, or all of c that gains anything if none does.
// The subset is the cheapest for up to 12 candidates, and never costs more than twice the cheapest.
// price is the cost of a unit of gain at the margin. It reorders c, and allocates nothing.
func Cheapest(c []Candidate, need float64) (chosen []Candidate, price float64) {
	return Pace(func(int) {}).Cheapest(c, need)
}

// Pace is called before each pass over so many candidates, so that a long choice can give way to other work.
type Pace func(candidates int)

// Cheapest is the function of that name.
func (pace Pace) Cheapest(c []Candidate, need float64) (chosen []Candidate, price float64) {
	if need <= 0 {
		return c[:0], 0
	}
	if slices.ContainsFunc(c, func(x Candidate) bool { return x.Gain <= 0 }) {
		c = c[:front(c, func(x *Candidate) bool { return x.Gain > 0 })]
	}
	n, left, cost := pace.takeCheapest(c, need)
	if n == len(c) {
		for _, x := range c {
			price = max(price, x.price())
		}
		return c, price
	}
	price = c[n].price()
	if len(c) <= mostSearched {
		return search(c, need), price
	}
	if c[n].Cost+cost <= closeEnough*(cost+left*price) {
		return c[:n+1], price
	}
	return pace.trim(pace.finish(c, n, left, cost), need), price
}

// Lacking is how much of need the candidates under a price leave uncovered. Their largest gain is not counted, so that
// they can also cover a spare for any one of them.
func Lacking(c []Candidate, need, price float64) float64 {
	largest := 0.0
	for i := range c {
		if c[i].Cost < price*c[i].Gain {
			need, largest = need-c[i].Gain, max(largest, c[i].Gain)
		}
	}
	return need + largest
}

// finish completes c[:n], which cost so much and leaves some need, where c[n] would overshoot it by far.
// Each pass weighs the cheapest single candidate that completes the cover against going on with smaller ones.
func (pace Pace) finish(c []Candidate, n int, left, cost float64) []Candidate {
	bestN, bestLast, bestCost := n, c[n], cost+c[n].Cost
	for pass, end := 1, len(c); n < end; pass++ {
		pace(end - n)
		bound := cost + left*c[n].price()
		small := n + front(c[n:end], func(x *Candidate) bool { return x.Gain < left })
		for _, x := range c[small:end] {
			if cost+x.Cost < bestCost {
				bestN, bestLast, bestCost = n, x, cost+x.Cost
			}
		}
		if bestCost <= closeEnough*bound || pass >= eagerPasses && bestCost <= 2*bound {
			break
		}
		taken, stillLeft, paid := pace.takeCheapest(c[n:small], left)
		n, end, left, cost = n+taken, small, stillLeft, cost+paid
	}
	last := bestN + slices.Index(c[bestN:], bestLast)
	c[bestN], c[last] = c[last], c[bestN]
	return c[:bestN+1]
}

// trim drops the dearest candidates that the surplus gain makes needless.
func (pace Pace) trim(chosen []Candidate, need float64) []Candidate {
	const mostDropped = 8 // each takes a pass
	gain, _ := totals(chosen)
	for range mostDropped {
		pace(len(chosen))
		dearest := -1
		for i, x := range chosen {
			if gain-x.Gain >= need && (dearest < 0 || x.Cost > chosen[dearest].Cost) {
				dearest = i
			}
		}
		if dearest < 0 {
			break
		}
		gain -= chosen[dearest].Gain
		last := len(chosen) - 1
		chosen[dearest], chosen[last] = chosen[last], chosen[dearest]
		chosen = chosen[:last]
	}
	return chosen
}
