package query

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
)

func TestSpreadHoldsTheDifferenceOfTheDecimals(t *testing.T) {
	random, q := rand.New(rand.NewPCG(1, 2)), &Question{Aggregate: Spread}
	for range 20_000 {
		unit, size := math.Pow10(random.IntN(10)), math.Pow10(random.IntN(18))
		first := math.Round(size * (random.Float64() - 0.3))
		gap := Gap{Lo: first / unit, Hi: (first + math.Round(math.Pow(size, random.Float64()))) / unit}
		if random.IntN(3) == 0 {
			gap.Lo -= math.Pow10(random.IntN(12)-8) * random.Float64()
		}
		want, _ := new(big.Rat).Sub(decimalOf(gap.Hi), decimalOf(gap.Lo)).Float64()
		exact, loose := q.SpreadBounds(gap, gap, api.Within(0)), q.SpreadBounds(gap, gap, api.Within(1e9))
		if exact.Width() != 0 || math.Abs(exact.Lo-want) > 1e-15*want || !loose.Contains(want) {
			t.Fatalf("%v gives %v and %v, and want %v", gap, exact, loose, want)
		}
	}
	open := Gap{Lo: -math.MaxFloat64, Hi: math.MaxFloat64}
	if got := q.SpreadBounds(Gap{}, open, api.Within(0)); got != (interval.Interval{Hi: math.MaxFloat64}) {
		t.Errorf("open limits give %v", got)
	}
}
