package cover

import (
	"cmp"
	"slices"
	"sort"
)

// Contender is a sensor that may hold a minimum. For a maximum, negate the values.
type Contender struct {
	Sensor       int32
	Lo, Hi, Cost float64
	// Guess is where it most likely is, and Doubt the standard deviation of that.
	Guess, Doubt float64
	// Quick says that its reply would be in time to choose the next batch by, and CanWait that it could be in that batch.
	Quick, CanWait bool
	chosen         bool
}

// mostScouts bounds the sensors that are weighed for lowering the ceiling.
const mostScouts = 32

// quantiles stand for a normal distribution. Each outcome of a batch takes one for each sensor.
var quantiles = [...]float64{-1.53, -0.89, -0.49, -0.16, 0.16, 0.49, 0.89, 1.53}

// outcomes holds a value for each way in which a batch may turn out.
type outcomes [len(quantiles)]float64

func (c *Contender) at(quantile float64) float64 {
	return min(max(c.Guess+quantile*c.Doubt, c.Lo), c.Hi)
}

// Lowest chooses the next probes for a minimum whose upper end is ceiling. It reorders c.
//
// In the end every sensor that may be more than the accuracy below the ceiling must be probed. Those that can wait are
// put off for scouts, which may lower the ceiling first. A scout is sent if it is expected to save more than it costs.
// If putOff is false, the batch suffices whatever comes back.
func Lowest(c []Contender, ceiling, accuracy float64) (batch []Contender, putOff bool) {
	scouts, deepest := likeliestLowest(c, ceiling)
	needed := front(c, func(x *Contender) bool { return x.Lo < ceiling-accuracy })
	n := front(c[:needed], func(x *Contender) bool { return !x.CanWait || x.Lo < deepest-accuracy })
	if n == needed {
		return c[:n], false
	}
	waiting := queueOf(c[n:needed], accuracy)
	sent := waiting.chooseScouts(scouts, ceiling, func(x *Contender) bool {
		return x.Lo < ceiling-accuracy && (!x.CanWait || x.Lo < deepest-accuracy)
	})
	if len(sent) == 0 {
		return c[:needed], false
	}
	n += front(c[n:], func(x *Contender) bool { return slices.Contains(sent, x.Sensor) })
	return c[:n], slices.ContainsFunc(c[n:], func(x Contender) bool { return x.Lo < ceiling-accuracy })
}

// likeliestLowest returns the quick contenders that may read lowest, and the least that any of them is likely to read.
func likeliestLowest(c []Contender, ceiling float64) (scouts []Contender, deepest float64) {
	bar := ceiling
	for i := range c {
		if hope := c[i].at(quantiles[0]); c[i].Quick && hope < bar {
			at := sort.Search(len(scouts), func(j int) bool { return scouts[j].at(quantiles[0]) > hope })
			if scouts = slices.Insert(scouts, at, c[i]); len(scouts) > mostScouts {
				bar, scouts = scouts[mostScouts].at(quantiles[0]), scouts[:mostScouts]
			}
		}
	}
	if len(scouts) == 0 {
		return nil, ceiling
	}
	return scouts, scouts[0].at(quantiles[0])
}

// queue is the contenders that can wait, from the lowest up. costs[i] is that of the first i.
type queue struct {
	contenders []Contender
	costs      []float64
	accuracy   float64
}

func queueOf(c []Contender, accuracy float64) queue {
	slices.SortFunc(c, func(x, y Contender) int { return cmp.Compare(x.Lo, y.Lo) })
	q := queue{c, make([]float64, len(c)+1), accuracy}
	for i := range c {
		q.costs[i+1] = q.costs[i] + c[i].Cost
	}
	return q
}

// costAt is what the queue would still cost under a ceiling.
func (q *queue) costAt(ceiling float64) float64 {
	return q.costs[sort.Search(len(q.contenders), func(i int) bool { return q.contenders[i].Lo >= ceiling-q.accuracy })]
}

// chooseScouts takes the scout that saves most, until none saves anything. Those that go anyway cost nothing.
func (q *queue) chooseScouts(scouts []Contender, ceiling float64, goesAnyway func(*Contender) bool) (sent []int32) {
	var ceilings outcomes
	for k := range ceilings {
		ceilings[k] = ceiling
	}
	for {
		best, most, lowered := -1, 0.0, ceilings
		for i := range scouts {
			x, saved, after := &scouts[i], 0.0, ceilings
			for k := range after {
				// An odd step gives each scout every quantile once, in an order of its own.
				after[k] = min(after[k], x.at(quantiles[(k*(2*i+1)+i/4)%len(quantiles)]))
				if saved += q.costAt(ceilings[k]) - q.costAt(after[k]); x.Lo >= after[k]-q.accuracy && !goesAnyway(x) {
					saved -= x.Cost
				}
			}
			if saved > most {
				best, most, lowered = i, saved, after
			}
		}
		if best < 0 {
			return sent
		}
		sent, ceilings = append(sent, scouts[best].Sensor), lowered
	}
}
