package evidence

import (
	"math"
	"testing"
)

func TestKeysNeverPutAnIntervalOnTheWrongSide(t *testing.T) {
	var values []float64
	var marks Marks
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
				marks.Mark(CutAt(cut), keys)
				above, straddles, truly := marks.Passing() == 1, marks.NextInDoubt(0) == 0, CutAt(cut).Clear(keys)
				if above && (straddles || lo <= cut) || !above && !straddles && hi > cut || straddles && truly && (lo > cut || hi <= cut) {
					t.Fatalf("[%g, %g] against %g: above %t, straddles %t, truly %t", lo, hi, cut, above, straddles, truly)
				}
			}
		}
	}
	if marks.Mark(CutAt(95), []Key{keyOf(90, 95)}); marks.Passing() != 0 || marks.NextInDoubt(0) == 0 {
		t.Error("a band that ends on a round threshold reaches past it")
	}
}
