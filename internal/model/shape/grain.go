package shape

import (
	"math"

	"halden.example/bracket/internal/model/wire"
)

// fewestMoves must agree on a grain. Until they do, it is taken to be a round number in the last decimal place.
const fewestMoves = 3

// grainOf is the coarsest decimal step that all the samples are a whole number of apart.
func grainOf(samples []float64) wire.Grain {
	var places uint8
	if len(samples) <= fewestMoves {
		return wire.Grain{}
	}
	// The samples from checked on are known to be exact in so many places.
	checked := 0
	for i, v := range samples {
		if _, found := wire.Scaled(v, places); !found {
			if places, found = wire.Places(v, places); !found {
				return wire.Grain{}
			}
			checked = i
		}
	}
	var units, last int64
	moves := 0
	for i, v := range samples {
		if units == 1 && moves >= fewestMoves && i >= checked {
			break
		}
		scaled, exact := wire.Scaled(v, places)
		if !exact {
			return wire.Grain{}
		}
		if i > 0 && scaled != last {
			units, moves = gcd(units, scaled-last), moves+1
		}
		last = scaled
	}
	if moves < fewestMoves || units > math.MaxUint16 {
		units = gcd(gcd(units, last), 10)
	}
	return wire.Grain{Units: uint16(units), Places: places}
}

func gcd(a, b int64) int64 {
	for b != 0 && a != 1 {
		a, b = b, a%b
	}
	return max(a, -a)
}
