package interval

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestWideningIsExactForShortDecimalsAndOutwardForOthers(t *testing.T) {
	decimal := func(v float64) *big.Rat {
		exact, _ := new(big.Rat).SetString(fmt.Sprint(v))
		return exact
	}
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 20_000 {
		v, by, short := float64(random.IntN(2e6)-1e6)/math.Pow10(random.IntN(7)), float64(random.IntN(1e3))/math.Pow10(random.IntN(7)), i%2 == 0
		if !short {
			v = random.NormFloat64() * math.Pow10(random.IntN(40)-20)
		}
		got := Point(v).Widen(by)
		low, high := decimal(got.Lo).Cmp(new(big.Rat).Sub(decimal(v), decimal(by))), decimal(got.Hi).Cmp(new(big.Rat).Add(decimal(v), decimal(by)))
		if low > 0 || high < 0 || short && (low != 0 || high != 0) {
			t.Fatalf("%v widened by %v is %v", v, by, got)
		}
	}
}
