package cover

import (
	"math"
	"slices"
)

// Prices share a rung if they agree in their exponent and rungBits more, and so differ by less than an eighth.
// Those beyond the last of the rungs are over 2^32 times the lowest.
const rungBits, rungs = 3, 256

// Ladder is some candidates in about the order of their prices. It serves to weigh many needs against each other,
// where Cheapest would pass over all the candidates a dozen times for each. The zero value has none.
type Ladder struct {
	steps []Candidate
	// reached is the gain of the steps up to and with each.
	reached []float64
}

func rungOf(c *Candidate) int { return int(math.Float64bits(c.price()) >> (52 - rungBits)) }

// Build replaces a ladder's candidates with those of c that gain anything. It takes four passes, and leaves c as it is.
func (pace Pace) Build(l *Ladder, c []Candidate) {
	pace(len(c))
	lowest, n := math.MaxInt, 0
	for i := range c {
		if c[i].Gain > 0 {
			n++
			if c[i].Cost > 0 {
				lowest = min(lowest, rungOf(&c[i]))
			}
		}
	}
	rung := func(i int) int { return min(max(0, rungOf(&c[i])-lowest), rungs-1) }
	pace(len(c))
	var starts [rungs + 1]int32
	for i := range c {
		if c[i].Gain > 0 {
			starts[rung(i)+1]++
		}
	}
	for i := range rungs {
		starts[i+1] += starts[i]
	}
	pace(len(c))
	l.steps, l.reached = slices.Grow(l.steps[:0], n)[:n], slices.Grow(l.reached[:0], n)[:n]
	for i := range c {
		if c[i].Gain > 0 {
			next := &starts[rung(i)]
			l.steps[*next] = c[i]
			*next++
		}
	}
	pace(n)
	gain := 0.0
	for i := range l.steps {
		gain += l.steps[i].Gain
		l.reached[i] = gain
	}
}

// Reach returns the first steps whose gains add up to need, or all if none do.
// Without the last they cost at most an eighth more than the cheapest cover. The caller must not change them.
func (l *Ladder) Reach(need float64) []Candidate {
	if need <= 0 {
		return nil
	}
	last, _ := slices.BinarySearch(l.reached, need)
	return l.steps[:min(last+1, len(l.steps))]
}
