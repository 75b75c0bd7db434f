package check

import (
	"math"
	"math/big"
	"slices"
	"strconv"

	"halden.example/bracket/api"
)

// decimal is the shortest decimal that a finite float stands for.
func decimal(v float64) *big.Rat {
	exact, _ := new(big.Rat).SetString(strconv.FormatFloat(v, 'e', -1, 64))
	return exact
}

// bears reports whether a verdict is exactly true now. Bounds may err by the doubt, but a verdict may not.
func (t *track) bears(verdict api.Verdict, decision comparison, truth, doubt float64) bool {
	if decision.operator == "" || verdict == api.Unknown || math.Abs(truth-decision.limit) > 2*doubt {
		return true // It follows from the bounds.
	}
	return decision.holdsExactly(t.exactly(truth)) == (verdict == api.Yes)
}

// exactly is the aggregate now, which with rounding is truth.
func (t *track) exactly(truth float64) *big.Rat {
	if t.aggregate == "count" || t.weights == nil && (t.aggregate == "min" || t.aggregate == "max") {
		return decimal(truth)
	}
	terms := make([]*big.Rat, len(t.values))
	for place, v := range t.values {
		terms[place] = t.exactTerm(place, v)
	}
	if r, ranks := t.gauge.(*ranker); ranks {
		return r.exactly(terms)
	}
	switch t.aggregate {
	case "spread":
		return exactSpread(terms)
	case "min":
		return slices.MinFunc(terms, (*big.Rat).Cmp)
	case "max":
		return slices.MaxFunc(terms, (*big.Rat).Cmp)
	}
	sum := new(big.Rat)
	for _, term := range terms {
		sum.Add(sum, term)
	}
	if t.aggregate == "avg" {
		sum.Quo(sum, big.NewRat(int64(len(terms)), 1))
	}
	return sum
}
