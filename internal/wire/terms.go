package wire

//msgp:tuple Profile Terms Mark Extreme
//msgp:vartuple Haunt

// Rungs is how many half-widths a Profile describes.
const Rungs = 24

// Profile is what a sensor has learned from its own samples: how often it would leave a band of each width.
// The zero Profile says nothing.
type Profile struct {
	// Trend is the steady change per sample, if there clearly is one. The rest describes what is left without it.
	Trend float64
	// Exits[i] is the rate of exits from a band of half-width Least * Ratio^i, and Still from one of no width.
	Least, Ratio float64
	Still        float32
	Exits        [Rungs]float32
	Haunts       [3]Haunt
}

// Haunt is a range that a signal keeps returning to, and the rate at which it is left. That is zero if there is no haunt.
type Haunt struct {
	Lo, Hi float64
	Exits  float32
	// Pattern is for a signal that is expected only at the two ends. It begins with the latest sample.
	Pattern Pattern
}

// Width is how wide a promise to keep to the haunt would be.
func (h *Haunt) Width() float64 {
	if h.Pattern != 0 {
		return 0
	}
	return h.Hi - h.Lo
}

// Rule is the way in which a sensor chooses its next promise.
type Rule uint8

// The rules.
const (
	// NoPromise leaves the sensor at its physical limits.
	NoPromise Rule = iota
	// Stream pushes every sample.
	Stream
	// Centred promises Terms.Width around the value, and always pushes on leaving it.
	Centred
	// Priced promises the band that is cheapest for this sensor, given the prices in the terms.
	Priced
	// Unchanged has the sensor keep the terms that it holds.
	Unchanged
)

// Terms tell a sensor how to choose its next promise. Prices are in contacts with that sensor per sample.
type Terms struct {
	Rule Rule
	// Under Priced, a Width other than zero is the widest band allowed.
	Width, Shrink float64
	// Price is paid for each unit of width, and a mark's rate for holding the mark inside the band.
	Price    float64
	Marks    []Mark
	Extremes []Extreme
	// PushFor is for how many samples leaving the band causes a push.
	PushFor int64
}

// Mark is a count's threshold, which parts At from the next value up. Marks are in ascending order.
type Mark struct {
	At   float64
	Rate float32
}

// Extreme is what a min needs. For a max it is the same for the negated values.
//
// A min is known to within Accuracy while one sensor, the witness, promises a ceiling,
// and every sensor promises a floor no more than Accuracy below that.
type Extreme struct {
	Max      bool
	Accuracy float64
	// Cut is the lowest floor that will do now, and Usual the same before any passing dip. Both are -Inf if unknown.
	Cut, Usual float64
	// A sensor below Bar becomes a witness. Floor is the lowest floor among the others.
	Bar, Floor float64
}
