package evidence

import (
	"math"
	"testing"
)

func TestKeysNeverPutAnIntervalOnTheWrongSide(t *testing.T) {
	var values []float64
	for _, v := range []float64{0, 1e-50, math.SmallestNonzeroFloat32, 0.1, 95, 95.000001, 95.00001, 95.1, math.MaxFloat32, 1e300} {
		for _, near := range []float64{v, math.Nextafter(v, -1), math.Nextafter(v, math.Inf(1))} {
			values = append(values, near, -near)
		}
	}
	for _, lo := range values {
		for _, hi := range values {
			keys := []Key{keyOf(-above(-lo), above(hi))}
			for i := 0; i < len(values) && lo <= hi; i++ {
				cut := values[i]
				surely, maybe := CutAt(cut).Above(keys)
				straddling, truly := CutAt(cut).Straddled(keys)
				if surely == 1 && lo <= cut || maybe == 0 && hi > cut || int(straddling) != maybe-surely || straddling == 1 && truly && (lo > cut || hi <= cut) {
					t.Fatalf("[%g, %g] against %g: surely %d, maybe %d, straddling %d, truly %t", lo, hi, cut, surely, maybe, straddling, truly)
				}
			}
		}
	}
	if _, maybe := CutAt(95).Above([]Key{keyOf(90, 95)}); maybe != 0 {
		t.Error("a band that ends on a round threshold reaches past it")
	}
}
