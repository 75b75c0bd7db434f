// Package cover chooses which sensors to probe.
package cover

// Candidate is a sensor whose probe would narrow a count or a sum by Gain. Gain and Cost are finite.
type Candidate struct {
	Sensor     int32
	Gain, Cost float64
}

func (c Candidate) price() float64 { return c.Cost / c.Gain }

// front moves the items that pass to the front, and counts them.
// It always swaps, because a branch on random data costs more than the swap.
func front[T any](items []T, passes func(*T) bool) int {
	n := 0
	for i := range items {
		step := 0
		if passes(&items[i]) {
			step = 1
		}
		items[i], items[n] = items[n], items[i]
		n += step
	}
	return n
}

func totals(c []Candidate) (gain, cost float64) {
	for i := range c {
		gain += c[i].Gain
		cost += c[i].Cost
	}
	return gain, cost
}

// takeCheapest is a weighted quickselect. It moves to the front the n candidates that a scan by rising price would
// take before the one that completes the need, and leaves that one at c[n]. If none completes it, n is len(c).
func (pace Pace) takeCheapest(c []Candidate, need float64) (n int, left, cost float64) {
	end := len(c)
	for end-n > 1 {
		part := c[n:end]
		pace(len(part))
		pivot := pivotOf(part)
		k := front(part, func(x *Candidate) bool { return x.Cost*pivot.Gain < pivot.Cost*x.Gain })
		tied := k == 0
		if tied {
			k = front(part, func(x *Candidate) bool { return x.Cost*pivot.Gain <= pivot.Cost*x.Gain })
		}
		switch gain, paid := totals(part[:k]); {
		case gain < need:
			n, need, cost = n+k, need-gain, cost+paid
		case tied:
			end = n
		default:
			end = n + k
		}
	}
	for ; n < len(c) && c[n].Gain < need; n++ {
		need, cost = need-c[n].Gain, cost+c[n].Cost
	}
	return n, need, cost
}

// pivotOf is the median by price of three candidates, at scattered places so that no regular order defeats it.
func pivotOf(c []Candidate) Candidate {
	const golden = 0x9e3779b97f4a7c15
	size := uint64(len(c))
	x, y, z := c[size*golden>>33%size], c[size/2], c[(size+1)*golden>>33%size]
	if x.price() > y.price() {
		x, y = y, x
	}
	switch {
	case z.price() < x.price():
		return x
	case z.price() > y.price():
		return y
	}
	return z
}
