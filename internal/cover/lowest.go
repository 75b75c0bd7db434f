package cover

import "math"

// Contender is a sensor that may hold a minimum. For a maximum, negate the intervals.
type Contender struct {
	Sensor       int32
	Lo, Hi, Cost float64
}

// worthWaiting is the share of the batch's cost that a further round must stand to save.
const worthWaiting = 0.1

// Lowest chooses the next probes for a minimum whose upper end is ceiling. It reorders c.
//
// The last round takes the batch that suffices whatever comes back. An earlier round takes the part of that batch
// that is likely to be needed anyway, and the few that promise to lower the ceiling most for their cost.
func Lowest(c []Contender, ceiling, accuracy float64, rounds int) []Contender {
	c = c[:front(c, func(x *Contender) bool { return x.Lo < ceiling-accuracy })]
	if rounds <= 1 || len(c) <= 1 {
		return c
	}
	floor, likely := likelyMinimum(c, ceiling)
	n := int(math.Ceil(math.Pow(float64(len(c)), 1/float64(rounds))))
	takeMostPromising(c, n, ceiling)
	n += front(c[n:], func(x *Contender) bool { return x.Lo < likely-accuracy || x.Lo == floor })
	if deferred := costOf(c[n:]); deferred < worthWaiting*(deferred+costOf(c[:n])) {
		return c
	}
	return c[:n]
}

// density takes the value to be uniform over the interval.
func (c *Contender) density(ceiling float64) float64 { return 1 / (max(c.Hi, ceiling) - c.Lo) }

// benefit is proportional to the expected fall of the ceiling for each unit of cost.
func (c *Contender) benefit(ceiling float64) float64 {
	depth := ceiling - c.Lo
	return depth * depth / ((max(c.Hi, ceiling) - c.Lo) * c.Cost)
}

// likelyMinimum returns the least lower end, and roughly the median of the minimum: the level below which ln 2
// sensors are expected. That number is convex in the level, so Newton's method closes in from above.
func likelyMinimum(c []Contender, ceiling float64) (floor, level float64) {
	const mostSteps = 20
	floor, level = ceiling, ceiling
	for range mostSteps {
		expected, slope := 0.0, 0.0
		for i := range c {
			density := c[i].density(ceiling)
			expected, slope = expected+(level-c[i].Lo)*density, slope+density
			if c[i].Lo < floor {
				floor = c[i].Lo
			}
		}
		if expected < 1.1*math.Ln2 {
			break
		}
		level -= (expected - math.Ln2) / slope
		c = c[:front(c, func(x *Contender) bool { return x.Lo < level })]
	}
	return floor, level
}

// takeMostPromising moves the n of greatest benefit to the front, where they form a heap with the least on top.
func takeMostPromising(c []Contender, n int, ceiling float64) {
	for i := n / 2; i >= 0; i-- {
		siftDown(c[:n], i, ceiling)
	}
	least := c[0].benefit(ceiling)
	for i := n; i < len(c); i++ {
		if c[i].benefit(ceiling) > least {
			c[0], c[i] = c[i], c[0]
			siftDown(c[:n], 0, ceiling)
			least = c[0].benefit(ceiling)
		}
	}
}

func siftDown(heap []Contender, i int, ceiling float64) {
	for child := 2*i + 1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].benefit(ceiling) < heap[child].benefit(ceiling) {
			child++
		}
		if heap[i].benefit(ceiling) <= heap[child].benefit(ceiling) {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
}

func costOf(c []Contender) (cost float64) {
	for i := range c {
		cost += c[i].Cost
	}
	return cost
}
