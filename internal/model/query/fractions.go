package query

import (
	"math/big"

	"halden.example/bracket/internal/model/interval"
)

const (
	// A sum of fractions with thousands of denominators would take minutes to reduce. Those beyond mostDenominators are divided out
	// to longPlaces decimal places, and rounded outward. That is exact for every quotient that ends.
	mostDenominators, longPlaces = 64, 80
)

var longScale = powerOfTen(longPlaces)

// fractions adds up readings times their sensors' own weights.
type fractions struct {
	// weights is by the sensors' codes.
	weights       map[int32]exactWeight
	byDenominator map[string]*fraction
	long          [2]decimals
}

// fraction is the two ends of a sum of numerators.
type fraction struct {
	ends        [2]decimals
	denominator *big.Int
}

// exactWeight has no fraction if there were too many already.
type exactWeight struct {
	*big.Rat
	*fraction
}

// AddSensor is Add for a member of a question that has these weights, which may be nil.
func (s *DecimalSum) AddSensor(w *Weights, sensor int32, v interval.Interval) {
	if w == nil || w.own == nil {
		s.Add(v, w.Of(sensor))
		return
	}
	if s.exact[0], s.terms = nil, s.terms+1; s.own == nil {
		s.own = &fractions{map[int32]exactWeight{}, map[string]*fraction{}, [2]decimals{{}, {}}}
	}
	weight := s.own.weightOf(w.own, sensor)
	if weight.Sign() < 0 {
		v.Lo, v.Hi = v.Hi, v.Lo
	}
	var term, rest big.Int
	for end, reading := range [...]float64{v.Lo, v.Hi} {
		digits, power := digitsOf(reading)
		if term.Mul(term.SetInt64(digits), weight.Num()); weight.fraction != nil {
			weight.ends[end].addTimes(power, &term)
			continue
		}
		if term.DivMod(term.Mul(&term, longScale), weight.Denom(), &rest); end == 1 && rest.Sign() != 0 {
			term.Add(&term, rest.SetInt64(1))
		}
		s.own.long[end].addTimes(power-longPlaces, &term)
	}
}

func (f *fractions) weightOf(w *ownWeights, sensor int32) exactWeight {
	weight, found := f.weights[w.by.codes[sensor]]
	if found {
		return weight
	}
	weight.Rat = w.exact(sensor)
	key := string(weight.Denom().Bytes())
	if f.byDenominator[key] == nil && len(f.byDenominator) < mostDenominators {
		f.byDenominator[key] = &fraction{[2]decimals{{}, {}}, weight.Denom()}
	}
	if weight.fraction = f.byDenominator[key]; len(f.weights) < 4*fewValues {
		f.weights[w.by.codes[sensor]] = weight
	}
	return weight
}

func (f *fractions) total(end int) *big.Rat {
	total := f.long[end].total()
	for _, some := range f.byDenominator {
		part := some.ends[end].total()
		total.Add(total, part.Quo(part, new(big.Rat).SetInt(some.denominator)))
	}
	return total
}
