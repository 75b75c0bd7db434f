package cover

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawCost(r *rand.Rand) float64 { return []float64{1, 1, 1, 3, 10}[r.IntN(5)] }

// kinds draw one candidate's gain and cost.
var kinds = map[string]func(*rand.Rand) (gain, cost float64){
	"count": func(r *rand.Rand) (float64, float64) { return 1, drawCost(r) },
	"sum": func(r *rand.Rand) (float64, float64) {
		return math.Exp(r.NormFloat64()), drawCost(r)
	},
	"skewed": func(r *rand.Rand) (float64, float64) {
		gain := math.Exp(2 * r.NormFloat64())
		return gain, gain * (1 + r.Float64())
	},
}

func draw(r *rand.Rand, kind string, n int) (c []Candidate, gain float64) {
	c = make([]Candidate, n)
	for i := range c {
		c[i].Sensor = int32(i)
		c[i].Gain, c[i].Cost = kinds[kind](r)
		gain += c[i].Gain
	}
	return c, gain
}

func cheapestOfAll(c []Candidate, need float64) float64 {
	if need <= 0 {
		return 0
	}
	if len(c) == 0 {
		return math.Inf(1)
	}
	return min(cheapestOfAll(c[1:], need), c[0].Cost+cheapestOfAll(c[1:], need-c[0].Gain))
}

func fractionalBound(c []Candidate, need float64) (cost, price float64) {
	for _, x := range slices.SortedFunc(slices.Values(c), func(x, y Candidate) int { return cmp.Compare(x.price(), y.price()) }) {
		if x.Gain >= need {
			return cost + need*x.price(), x.price()
		}
		need, cost = need-x.Gain, cost+x.Cost
	}
	return math.Inf(1), math.Inf(1)
}

// coverCost also checks that the need is met, and that no candidate was lost or repeated.
func coverCost(t *testing.T, c []Candidate, need float64) (cost, price float64) {
	t.Helper()
	work := slices.Clone(c)
	chosen, price := Cheapest(work, need)
	gain, cost := totals(chosen)
	if gain < need*(1-1e-12) {
		t.Fatalf("gains %v of %v", gain, need)
	}
	slices.SortFunc(work, func(x, y Candidate) int { return cmp.Compare(x.Sensor, y.Sensor) })
	if !slices.Equal(work, c) {
		t.Fatal("Cover changed the candidates")
	}
	return cost, price
}

func TestCoverAgainstExhaustiveSearch(t *testing.T) {
	for kind := range kinds {
		r := rand.New(rand.NewPCG(1, 1))
		const trials = 600
		for _, n := range []int{1, 2, 5, mostSearched, mostSearched + 1, 16} {
			worst, mean := 1.0, 0.0
			for range trials {
				c, gain := draw(r, kind, n)
				need := gain * r.Float64()
				cost, _ := coverCost(t, c, need)
				ratio := cost / cheapestOfAll(c, need)
				worst, mean = max(worst, ratio), mean+ratio/trials
			}
			t.Logf("%s, %d candidates: mean %.4f, worst %.4f of the cheapest", kind, n, mean, worst)
			if worst > 2 || mean > 1.02 || (n <= mostSearched || kind == "count") && worst > 1+1e-9 {
				t.Errorf("%s, %d candidates: too dear", kind, n)
			}
		}
	}
}

func TestCoverIsWithinOnePercentOfTheFractionalBound(t *testing.T) {
	for kind := range kinds {
		r := rand.New(rand.NewPCG(2, 2))
		c, gain := draw(r, kind, 48_000)
		for _, share := range []float64{0.01, 0.1, 0.5, 0.99} {
			bound, margin := fractionalBound(c, share*gain)
			cost, price := coverCost(t, c, share*gain)
			t.Logf("%s, %v of the gain: %.5f of the bound", kind, share, cost/bound)
			// Where costs are whole, no cover beats the bound rounded up.
			if cost > max(1.01*bound, math.Ceil(bound)) || price != margin {
				t.Errorf("%s, %v of the gain: cost %v at price %v, bound %v at price %v", kind, share, cost, price, bound, margin)
			}
		}
	}
}

func TestCoverEdges(t *testing.T) {
	c := []Candidate{{0, 0, 0}, {1, 2, 6}, {2, 1, 0}, {3, 0, 1}}
	for need, want := range map[float64]int{-1: 0, 0: 0, 1: 1, 3: 2, 99: 2, math.Inf(1): 2} {
		if chosen, _ := Cheapest(slices.Clone(c), need); len(chosen) != want {
			t.Errorf("need %v: chose %v", need, chosen)
		}
	}
	if chosen, price := Cheapest(nil, 1); len(chosen) != 0 || price != 0 {
		t.Errorf("no candidates: chose %v at %v", chosen, price)
	}
}

func TestCoverAllocatesNothing(t *testing.T) {
	for _, n := range []int{mostSearched, 300} {
		c, gain := draw(rand.New(rand.NewPCG(3, 3)), "skewed", n)
		if allocations := testing.AllocsPerRun(10, func() { Cheapest(c, gain/7) }); allocations != 0 {
			t.Errorf("%d candidates: %v allocations", n, allocations)
		}
	}
}

// Each pass includes copying the candidates back into their first order.
func BenchmarkCover48000(b *testing.B) {
	for _, kind := range []string{"count", "sum", "skewed"} {
		b.Run(kind, func(b *testing.B) {
			r := rand.New(rand.NewPCG(4, 4))
			c, gain := draw(r, kind, 48_000)
			work := slices.Clone(c)
			for b.Loop() {
				copy(work, c)
				Cheapest(work, gain*r.Float64())
			}
		})
	}
}
