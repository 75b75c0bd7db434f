package shaped

import "math"

// The tables say only roughly what a sum's members will hold. So a sum aims beside its budget, going by what they
// have held and by what its probes have cost. journal/planning/prices-that-hear-of-probes.md has the other rules that were tried.

const (
	// The aim leans against the excess that is really held, averaged over leanMemory samples, each taken as at most mostExcess.
	leanMemory, mostExcess = 3.0, 0.3
	// An episode's probes move the bias by probeGain for each time the worth that they paid above it, counted up to mostOverpaid.
	probeGain, mostOverpaid = 0.02, 2.0
	// One with no probes moves it by biasGain of its excess. It stays within mostBias.
	biasGain, mostBias = 0.15, 0.7
)

// lean is the logarithm of how far below its budget a sum aims: excess for what will pass, and bias for what lasts.
type lean struct{ excess, bias float64 }

// outcome is how an episode of a sum went.
type outcome struct {
	// filled is the share of the budget that the members held.
	filled float64
	// worth is what promises were paying for a unit of width, and paid what probes wasted on their last, or zero if there were none.
	worth, paid float64
	// samples is how many have passed since the episode before.
	samples float64
}

// after learns from an episode. Width is bought best when its last unit costs the same from probes as from promises.
func (l lean) after(o outcome) lean {
	excess := min(max(math.Log(o.filled), -mostExcess), mostExcess)
	// Members that are too slow to probe never show their excess as a cost.
	step := max(biasGain*excess, -probeGain)
	if o.paid > 0 {
		step = probeGain * min(o.paid/(o.worth+tiny)-1, mostOverpaid)
	}
	bias := min(max(l.bias+step, -mostBias), mostBias)
	if o.worth == 0 {
		// Others keep the promises narrow, and it pays nothing for that.
		excess, bias = max(excess, 0), max(bias, min(l.bias, 0))
	}
	return lean{excess + (l.excess-excess)*math.Exp(-o.samples/leanMemory), bias}
}

func (l lean) aim(budget float64) float64 { return budget * math.Exp(-l.excess-l.bias) }
