package cover

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLadderIsWithinAnEighthOfTheCheapestButForItsLastStep(t *testing.T) {
	var l Ladder
	for kind := range kinds {
		r := rand.New(rand.NewPCG(1, 1))
		for range 300 {
			c, all := draw(r, kind, 1+r.IntN(400))
			given := append(slices.Clone(c), Candidate{Cost: 1})
			Pace(func(int) {}).Build(&l, given)
			need := all * r.Float64()
			steps := l.Reach(need)
			gain, _ := totals(steps)
			short, cost := totals(steps[:len(steps)-1])
			if least, _ := fractionalBound(c, need); gain < need || short >= need || cost > least*9/8 {
				t.Fatalf("%s: %d steps gain %v of %v, and all but the last cost %v, where %v is the least", kind, len(steps), gain, need, cost, least)
			}
			if len(l.Reach(0)) > 0 || len(l.Reach(2*all)) != len(c) || !slices.Equal(given[:len(c)], c) {
				t.Fatalf("%s: it lost or changed some of %d candidates", kind, len(c))
			}
		}
	}
}

func TestLadderTakesPricesOfAnySize(t *testing.T) {
	var l Ladder
	Pace(func(int) {}).Build(&l, []Candidate{{3, 1e-300, 1e300}, {2, 1, 1}, {0, 1, 0}, {1, 1e6, 1}})
	if steps := l.Reach(2e6); !slices.IsSortedFunc(steps, func(x, y Candidate) int { return int(x.Sensor - y.Sensor) }) || len(steps) != 4 {
		t.Errorf("the steps are %v", steps)
	}
}

// A sum over a feeder weighs about a dozen needs against each other.
func BenchmarkADozenNeeds(b *testing.B) {
	c, all := draw(rand.New(rand.NewPCG(1, 1)), "sum", 280)
	work, l := slices.Clone(c), new(Ladder)
	b.Run("cheapest", func(b *testing.B) {
		for b.Loop() {
			copy(work, c)
			for i := range 12 {
				Cheapest(work, all*float64(i+1)/14)
			}
		}
	})
	b.Run("ladder", func(b *testing.B) {
		for b.Loop() {
			Pace(func(int) {}).Build(l, c)
			for i := range 12 {
				l.Reach(all * float64(i+1) / 14)
			}
		}
	})
}
