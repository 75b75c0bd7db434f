package check

import (
	"math"
	"math/big"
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
	holds := decision.holds(truth)
	if r, ranks := t.gauge.(*ranker); ranks {
		holds = comparison{decision.operator, 0}.holds(float64(r.exactly().Cmp(decimal(decision.limit))))
	}
	if t.aggregate == "sum" || t.aggregate == "avg" {
		sum := new(big.Rat)
		for i, v := range t.values {
			term := decimal(v)
			if t.weights != nil {
				term.Mul(term, decimal(t.weights[i]))
			}
			sum.Add(sum, term)
		}
		if t.aggregate == "avg" {
			sum.Quo(sum, big.NewRat(int64(len(t.values)), 1))
		}
		holds = comparison{decision.operator, 0}.holds(float64(sum.Cmp(decimal(decision.limit))))
	}
	return holds == (verdict == api.Yes)
}
