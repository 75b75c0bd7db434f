package plan

// Contender is a sensor that may hold a minimum. For a maximum, negate the intervals.
type Contender struct {
	Sensor       int32
	Lo, Hi, Cost float64
}

// Lowest chooses the next probes for a minimum whose upper end is ceiling. It reorders c.
// In the last round it returns the batch that suffices whatever comes back. In an earlier one it returns only
// those that would still be needed if the minimum turned out where it is expected, and always at least one.
func Lowest(c []Contender, ceiling, accuracy float64, rounds int) []Contender {
	c = c[:front(c, func(x *Contender) bool { return x.Lo < ceiling-accuracy })]
	if rounds <= 1 || len(c) <= 1 {
		return c
	}
	expected := ceiling
	for _, x := range c {
		expected = min(expected, x.mid())
	}
	return c[:front(c, func(x *Contender) bool { return x.Lo < expected-accuracy || x.mid() == expected })]
}

func (c *Contender) mid() float64 { return c.Lo + (c.Hi-c.Lo)/2 }
