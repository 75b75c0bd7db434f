package query

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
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

func TestSpreadAtTheLimitsIsTheWidestThatTwoSensorsCanMake(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		csv, limits := "id,station,quantity,min,max\n", make([]interval.Interval, 2+random.IntN(4))
		for i := range limits {
			limits[i] = interval.Interval{Lo: float64(random.IntN(5)), Hi: float64(5 + random.IntN(5))}
			csv += fmt.Sprintf("m%d,s%[1]d,load,%v,%v\n", i, limits[i].Lo, limits[i].Hi)
		}
		widest := func() (most float64) {
			for i, high := range limits {
				for j, low := range limits {
					if i != j {
						most = max(most, high.Hi-low.Lo)
					}
				}
			}
			return most
		}
		v := testtool.MustGet(sheet.Read(strings.NewReader(csv)))
		whole := testtool.MustGet(NewCatalog(v).Resolve("spread(load)", false))
		for _, q := range []*Question{whole, testtool.MustGet(NewSiteCatalog(inventory.SiteOf(v).Split(2), 0, nil).Resolve("spread(load)", false))} {
			if got := q.AtLimits(api.TooSlow, nil); got.Low != 0 || got.High != widest() {
				t.Fatalf("%v give %v to %v", limits, got.Low, got.High)
			}
		}
		limits[0].Hi += float64(1 + random.IntN(3))
		if got := whole.AtLimits(api.TooSlow, StretchedOf(v, []Stretch{{Limits: limits[0]}})); got.High != widest() {
			t.Fatalf("with the first stretched, %v give up to %v", limits, got.High)
		}
	}
}
