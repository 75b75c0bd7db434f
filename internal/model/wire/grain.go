package wire

import "math"

// MaxPlaces is the most decimal places that a Grain may have.
const MaxPlaces = 15

var tens = [MaxPlaces + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// Grain is the step between the values that a sensor can read: Units in the last of so many decimal Places.
// There is none if Units is zero.
type Grain struct {
	Units  uint16
	Places uint8
}

// Size is the step as a number.
func (g Grain) Size() float64 { return float64(g.Units) / tens[g.Places] }

// Add returns the value that is a whole number of grains above v: the very float that its decimal would be read as.
func (g Grain) Add(v, grains float64) float64 {
	ten := tens[g.Places]
	return (math.RoundToEven(float64(v*ten)) + float64(grains*float64(g.Units))) / ten
}

// Scaled returns v in units of the last of so many decimal places, and whether that is exact.
func Scaled(v float64, places uint8) (units int64, exact bool) {
	const most = 1 << 50 // leaves room to add and subtract without rounding
	scaled := math.RoundToEven(v * tens[places])
	return int64(scaled), math.Abs(scaled) < most && scaled/tens[places] == v
}

// Shorten moves v in a direction, by less than a tenth of size, to a number with few decimal places.
// A v that only rounding has taken past such a number is brought back to it.
func Shorten(v, direction, size float64) float64 {
	var places uint8
	for places < MaxPlaces && size*tens[places] < 10 {
		places++
	}
	if scaled := direction * v * tens[places]; math.Abs(scaled) < 1e12 && size*tens[places] >= 10 {
		return direction * math.Ceil(scaled-1e-15*math.Abs(scaled)) / tens[places]
	}
	return v
}

// Places returns the fewest decimal places, from least on, in which v can be written exactly.
func Places(v float64, least uint8) (places uint8, found bool) {
	for places = least; places <= MaxPlaces; places++ {
		if _, exact := Scaled(v, places); exact {
			return places, true
		}
	}
	return least, false
}
