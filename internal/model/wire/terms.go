package wire

//msgp:ignore Rule Terms Mark Extreme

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
	// Sloped is Centred, with a band that follows the sensor's forecast.
	Sloped
)

// Terms tell a sensor how to choose its next promise. Prices are in contacts with that sensor per sample.
type Terms struct {
	Rule Rule
	// Width and Shrink are for the baselines, and the rest for Priced.
	Width, Shrink float64
	// Price is paid for each unit of width, on average. OnBeat is the share of that which falls only on the Beat.
	Price  float32
	Beat   Beat
	OnBeat float32
	// PushFor is for how many samples leaving the band causes a push.
	PushFor int64
	// Marks are in ascending order.
	Marks    []Mark
	Extremes []Extreme
}

// Mark is a count's threshold, which parts At from the next value up. A band that holds both pays Rate.
type Mark struct {
	At   float64
	Rate float32
}

// Extreme is what a min needs. For a max it is the same for the negated values.
//
// A min is known to within Accuracy while one sensor, the witness, promises a ceiling,
// and every sensor promises a floor no more than Accuracy below that.
type Extreme struct {
	Max bool
	// Vacant says that no other sensor is a witness.
	Vacant bool
	// Cut is the lowest floor that will do now, or -Inf if that is unknown.
	Cut      float64
	Accuracy float64
	// Rate is the chance that the min is asked in a sample, and Volatility how far it usually moves.
	Rate, Volatility float32
}
