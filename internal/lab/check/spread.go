package check

import (
	"math"
	"math/big"
	"slices"
)

// spreader is the gauge of a spread.
type spreader struct{ ranker }

func (s *spreader) read(comparison) (value, doubt float64) {
	all := s.inOrder()
	lowest, highest := all[0], all[len(all)-1]
	return highest - lowest, allowance * (math.Abs(lowest) + math.Abs(highest))
}

func exactSpread(all []*big.Rat) *big.Rat {
	return new(big.Rat).Sub(slices.MaxFunc(all, (*big.Rat).Cmp), slices.MinFunc(all, (*big.Rat).Cmp))
}

// spreadWithUnknown sets each sensor against the most that all those before it allow.
func (t *track) spreadWithUnknown(places []bound) (all span) {
	outer, inner := span{math.Inf(1), math.Inf(-1)}, span{math.Inf(-1), math.Inf(1)}
	for place, v := range t.values {
		s := span{v, v}
		if len(places) > 0 && int(places[0].place) == place {
			s, places = places[0].span, places[1:]
		}
		all = span{max(all.low, s.low-inner.high, inner.low-s.high), max(all.high, s.high-outer.low, outer.high-s.low)}
		outer, inner = outer.hull(s), inner.either(s)
	}
	return all
}
