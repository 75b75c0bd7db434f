package query

import (
	"math"
	"math/big"

	"halden.example/bracket/internal/model/interval"
)

// factor is the number that a quantity is multiplied by, or the one that it is divided by.
type factor struct{ times, over *number }

func (c *Catalog) factor(s scaling, sets []*Set, m *meter) (factor, error) {
	n, err := c.number(s.number, sets, s.divides, m)
	if s.divides {
		return factor{over: n}, err
	}
	return factor{times: n}, err
}

func (f factor) apply(sensor int32, v interval.Interval) interval.Interval {
	if f.over != nil {
		return quotient(v, f.over.of(sensor))
	}
	return product(v, f.times.of(sensor))
}

func product(v interval.Interval, by float64) interval.Interval {
	if by < 0 {
		v.Lo, v.Hi = v.Hi, v.Lo
	}
	return interval.Interval{Lo: offZero(v.Lo*by, v.Lo, by), Hi: offZero(v.Hi*by, v.Hi, by)}
}

func quotient(v interval.Interval, by float64) interval.Interval {
	if by < 0 {
		v.Lo, v.Hi = v.Hi, v.Lo
	}
	return interval.Interval{Lo: offZero(v.Lo/by, v.Lo, by), Hi: offZero(v.Hi/by, v.Hi, by)}
}

// offZero keeps a term from underflowing to zero, which would pass for exact.
func offZero(term, reading, by float64) float64 {
	if term == 0 && reading != 0 && by != 0 {
		return math.Copysign(math.SmallestNonzeroFloat64, term)
	}
	return term
}

// ownWeights is the weights of a question that has some quantity multiplied or divided by each sensor's own number. A weight may be zero.
//
// A term is rounded to nearest, so that an exact reading gives an exact term and needs no probe. Totals and replies round outward.
type ownWeights struct {
	// by is what each reading is multiplied by or, if divides is set, divided by.
	by      perSensor[float64]
	divides bool
	// factors and constants have one for each operand. in says which of those have a sensor, and is nil if there is only one.
	factors   []factor
	constants []float64
	in        *Weights
	// decision is nil unless a term may itself become the result, and be compared with a limit.
	decision *perSensor[*Comparison]
}

func (c *Catalog) ownWeights(q *Question, st *statement, sums []*selection, m *meter) (_ *Weights, err error) {
	w := &ownWeights{in: q.Weights, factors: make([]factor, len(sums))}
	for i, o := range st.operands {
		if w.factors[i], err = c.factor(o.scaling, sums[i].sets, m); err != nil {
			return nil, err
		}
		w.constants = append(w.constants, o.factor)
	}
	if st.isCombination() {
		codes := c.codesOf()
		if len(sums) == 1 {
			codes = c.codesOf(w.factors[0].times, w.factors[0].over)
		}
		w.by, err = tabulate(codes, q.Sets, m, w.numbersOf, func(sensor int32) (float64, int) {
			weight, _ := w.exact(sensor).Float64()
			return weight, exactSteps
		})
		return &Weights{own: w}, err
	}
	n := w.factors[0].times
	if w.divides = n == nil; w.divides {
		n = w.factors[0].over
	}
	if w.by = (perSensor[float64]{codes: n.codes, entries: n.values}); st.decision != nil && q.Aggregate.picks() {
		w.decision, err = c.decisionBySensor(q, st.decision, m)
	}
	return &Weights{own: w}, err
}

func (w *ownWeights) has(operand int, sensor int32) bool {
	return w.in == nil || w.in.masks[sensor-w.in.first]>>operand&1 == 1
}

// numbersOf is equal for sensors that have the same weight for the same reasons.
func (w *ownWeights) numbersOf(sensor int32) (numbers [maxOperands]float64) {
	for i, f := range w.factors {
		if w.has(i, sensor) {
			numbers[i] = f.times.of(sensor) * f.over.of(sensor)
		}
	}
	return numbers
}

func (w *ownWeights) exact(sensor int32) (weight *big.Rat) {
	for i, f := range w.factors {
		if !w.has(i, sensor) {
			continue
		}
		part := decimalOf(f.times.of(sensor) * f.over.of(sensor))
		if f.over != nil {
			part.Inv(part)
		}
		if w.constants[i] != 1 {
			part.Mul(part, decimalOf(w.constants[i]))
		}
		if weight != nil {
			part.Add(part, weight)
		}
		weight = part
	}
	return weight
}

func (w *ownWeights) apply(sensor int32, v interval.Interval) (term interval.Interval) {
	if w.divides {
		term = quotient(v, *w.by.of(sensor))
	} else {
		term = product(v, *w.by.of(sensor))
	}
	if w.decision == nil {
		return term
	}
	if *w.by.of(sensor) < 0 {
		v.Lo, v.Hi = v.Hi, v.Lo
	}
	d := *w.decision.of(sensor)
	near := 2 * scalingError * max(math.Abs(d.Limit), leastPrecise)
	if math.Abs(term.Lo-d.Limit) <= near {
		term.Lo = w.besideLimit(sensor, v.Lo, term.Lo, d)
	}
	if math.Abs(term.Hi-d.Limit) <= near {
		term.Hi = w.besideLimit(sensor, v.Hi, term.Hi, d)
	}
	return interval.Interval{Lo: min(term.Lo, term.Hi), Hi: term.Hi}
}

// besideLimit gives a term that is within rounding of the limit the verdict that is exactly true of its reading.
func (w *ownWeights) besideLimit(sensor int32, reading, term float64, d *Comparison) float64 {
	one, other := reading, d.Limit
	if w.divides {
		one, other = other, one
	}
	// Thousands of sensors may stand at a physical limit that is just their rating.
	if same, short := shortProduct(one, *w.by.of(sensor)); short && same == other && d.exact == nil {
		return d.Limit
	}
	exact := w.exact(sensor)
	return d.beside(term, exact.Mul(exact, decimalOf(reading)))
}

// ApplyAll is Apply for some sensors, in place.
func (w *Weights) ApplyAll(sensors []int32, v []interval.Interval) {
	switch own := w.own; {
	case own == nil:
		for i, sensor := range sensors {
			v[i] = product(v[i], w.constant(sensor))
		}
	case own.decision != nil:
		for i, sensor := range sensors {
			v[i] = own.apply(sensor, v[i])
		}
	case own.divides:
		for i, sensor := range sensors {
			v[i] = quotient(v[i], *own.by.of(sensor))
		}
	default:
		for i, sensor := range sensors {
			v[i] = product(v[i], *own.by.of(sensor))
		}
	}
}

// outward takes the noise of scaling off an interval's ends, or else allows for it. An exact value stays exact.
func outward(v interval.Interval) interval.Interval {
	lo, loExact := Rounded(v.Lo)
	hi, hiExact := Rounded(v.Hi)
	if v.Lo != v.Hi && !loExact {
		lo -= scalingError * math.Abs(lo)
	}
	if v.Lo != v.Hi && !hiExact {
		hi += scalingError * math.Abs(hi)
	}
	return interval.Interval{Lo: lo, Hi: hi}
}

// Outward is a sensor's term, or a result that is picked from such terms, as a client is told it.
func (q *Question) Outward(v interval.Interval) interval.Interval {
	switch {
	case q.Scaling == "":
		return v
	case q.Aggregate.picks():
		return outward(v)
	}
	return interval.Interval{Lo: v.Lo + 0, Hi: v.Hi + 0} // not -0
}

// Blurred widens a term by as much as scaling may have moved it, so that it can be compared with another sensor's.
func (q *Question) Blurred(term interval.Interval) interval.Interval {
	if q.Scaling == "" || !q.Aggregate.picks() {
		return term
	}
	const share = 2 * scalingError // A term near a decision's limit is moved as well.
	return interval.Interval{Lo: term.Lo * (1 - math.Copysign(share, term.Lo)), Hi: term.Hi * (1 + math.Copysign(share, term.Hi))}
}

func (q *Question) bytesOfNumbers() (total int) {
	if q.Thresholds != nil {
		total += q.Thresholds.cuts.bytes()
	}
	if w := q.Weights; w != nil && w.own != nil {
		if total += 8 * len(w.byMask); w.own.in != nil {
			total += w.own.by.bytes()
		} else if w.own.decision != nil {
			total += w.own.decision.bytes()
		}
	}
	const perSet = 400
	return total + perSet*len(q.bySet) + 16*len(q.sums)
}
