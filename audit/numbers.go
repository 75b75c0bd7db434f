package main

import (
	"fmt"
	"math"
	"math/big"
	"strings"
)

// readComparison takes a limit such as 95, rating, -rating or 1.2 * rating.
func readComparison(operator, limit string) comparison {
	constant, name, scaled := strings.Cut(limit, " * ")
	if v := numberOr(constant, math.NaN()); scaled || operator == "" || !math.IsNaN(v) {
		return comparison{operator: operator, limit: v, number: name}
	}
	if name, negated := strings.CutPrefix(limit, "-"); negated {
		return comparison{operator: operator, limit: -1, number: name}
	}
	return comparison{operator: operator, limit: 1, number: limit}
}

// number is 1 for no name, and nil if the sensor lacks it.
func (s *sensor) number(name string) *big.Rat {
	if name == "" {
		return big.NewRat(1, 1)
	}
	v, _ := new(big.Rat).SetString(s.cells["number:"+name])
	return v
}

// of gives a comparison one sensor's limit.
func (c comparison) of(s *sensor) comparison {
	if c.number != "" {
		c.exact, c.number = new(big.Rat).Mul(decimal(c.limit), s.number(c.number)), ""
		c.limit, _ = c.exact.Float64()
	}
	return c
}

// side is the sign of a value's excess over the limit.
func (c comparison) side(v *big.Rat) float64 {
	if c.exact != nil {
		return float64(v.Cmp(c.exact))
	}
	return float64(v.Cmp(decimal(c.limit)))
}

// weigh adds one operand's part to a sensor's weight. scaling is empty, or such as "/ rating".
func (q *question) weigh(s *sensor, factor float64, scaling string) error {
	symbol, name, _ := strings.Cut(scaling, " ")
	for _, needed := range []string{name, q.test.number, q.otherSide.number, q.decision.number} {
		if v := s.number(needed); v == nil || needed == name && symbol == "/" && v.Sign() == 0 {
			return fmt.Errorf("sensor %s has no %s that can be used", s.id, needed)
		}
	}
	weight := s.number(name)
	if q.scaled = q.scaled || name != ""; symbol == "/" {
		weight.Inv(weight)
	}
	if weight.Mul(weight, decimal(factor)); q.exactWeights[s] != nil {
		weight.Add(weight, q.exactWeights[s])
	} else {
		q.members = append(q.members, s)
	}
	q.exactWeights[s] = weight
	if q.weights[s], _ = weight.Float64(); q.aggregate == "count" {
		q.ownTests[s] = filter([]comparison{q.test.of(s), q.otherSide.of(s)}, func(c comparison) bool { return c.operator != "" })
	}
	return nil
}

func (q *question) exactTerm(s *sensor, v float64) *big.Rat {
	term := decimal(v)
	if q.weights != nil {
		term.Mul(term, q.exactWeights[s])
	}
	return term
}

func (q *question) weighted(s *sensor, v span) span {
	if q.weights == nil {
		return v
	}
	a, b := q.weights[s]*v.low, q.weights[s]*v.high
	return span{min(a, b), max(a, b)}
}

// ownOutcome is the term of a count in which each sensor has its own threshold or factor.
func (q *question) ownOutcome(s *sensor, v span) (term span) {
	for _, test := range q.ownTests[s] {
		side := func(v float64) float64 {
			if excess := v*q.weights[s] - test.limit; math.Abs(excess) > 1e-12*math.Abs(test.limit) {
				return excess
			}
			return test.side(q.exactTerm(s, v))
		}
		one := comparison{operator: test.operator}.outcome(span{side(v.low), side(v.high)})
		term = span{max(term.low, one.low), max(term.high, one.high)}
	}
	return term
}

// testListed tests the values that a reply gives with its sensors.
func (a *audit) testListed(w *window, r *result) {
	for _, x := range r.Listed {
		s, said := a.grid.byID[x.ID], span{x.Low, x.High}
		if s == nil {
			w.keep(func(int) bool { return false }, func() string { return "the unknown sensor " + x.ID })
			continue
		}
		w.keepSamples(s, fmt.Sprint("the listed value ", said), func(t int64) bool {
			truth, tolerance := w.question.weighted(s, a.required(s, t, w.silences)), 0.0
			if w.question.scaled || w.question.lists() {
				tolerance = 1e-12 * max(truth.high, -truth.low, min(said.width(), s.limits.width()))
			}
			return said.covers(truth, tolerance)
		})
	}
}
