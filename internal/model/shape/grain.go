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
	for _, v := range samples {
		var found bool
		if places, found = wire.Places(v, places); !found || len(samples) <= fewestMoves {
			return wire.Grain{}
		}
	}
	var units, last int64
	moves := 0
	for i, v := range samples {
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
