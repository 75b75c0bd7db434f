package rank

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/bracket/internal/model/interval"
)

// numbers has ties, and now and then one that is huge.
func numbers(random *rand.Rand, n int) []float64 {
	all, grain := make([]float64, n), math.Pow(10, float64(random.IntN(6)))
	for i := range all {
		if all[i] = math.Round(random.NormFloat64()*grain) / grain; random.IntN(2000) == 0 {
			all[i] = math.Copysign(math.MaxFloat64, all[i])
		}
	}
	return all
}

func TestListsAreSearchedAsIfJoinedAndSorted(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var all []float64
		var lists Lists
		var joined Steps
		for range 1 + random.IntN(5) {
			some := numbers(random, random.IntN(40))
			all, lists, joined = append(all, some...), append(lists, Of(some)), joined.Join(Of(some))
		}
		slices.Sort(all)
		for i, want := range append(all, math.Inf(1)) {
			if got := lists.At(i); got != want || (Lists{joined}).At(i) != want {
				t.Fatalf("seed %d: number %d is %v, not %v", seed, i, want, got)
			}
		}
		if rest := joined.Without(lists[0]); rest.Len() != len(all)-lists[0].Len() || !slices.Equal(rest.Join(lists[0]), joined) {
			t.Fatalf("seed %d: %v without %v is not %v", seed, joined, lists[0], rest)
		}
	}
}

func TestSieveRoundsOutwardAndOnlyAsFarAsItSays(t *testing.T) {
	var sieve Sieve
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		n := 1 + random.IntN(20<<(seed%10))
		lows, highs := numbers(random, n), numbers(random, n)
		focus, hull := interval.Point(random.NormFloat64()).Hull(interval.Point(random.NormFloat64())), interval.Point(lows[0])
		if seed%4 == 0 {
			focus = interval.Interval{Lo: math.Inf(-1), Hi: math.Inf(1)}
		}
		sieve.Reset(focus)
		for i := range n {
			v := interval.Point(lows[i]).Hull(interval.Point(highs[i]))
			lows[i], highs[i], hull = v.Lo, v.Hi, hull.Hull(v)
			sieve.Add(v)
		}
		slices.Sort(lows)
		slices.Sort(highs)
		ends, rough := sieve.Ends(hull, random.IntN(2*n), nil)
		for i := range n {
			for _, c := range [][2]float64{{lows[i], lows[i] - (Lists{ends.Lows}).At(i)}, {highs[i], (Lists{ends.Highs}).At(i) - highs[i]}} {
				if moved := c[1]; moved < 0 || focus.Contains(c[0]) && moved > rough/(buckets-2) {
					t.Fatalf("seed %d: %v has moved out by %v, in %v with roughness %v", seed, c[0], moved, focus, rough)
				}
			}
		}
	}
}

func TestLowestKeepsTheLowest(t *testing.T) {
	var lowest Lowest[int]
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		all, room := numbers(random, random.IntN(100)), 1+random.IntN(30)
		lowest.Reset(room)
		for i, v := range all {
			lowest.Add(v, i)
		}
		var kept []float64
		for _, x := range lowest.Kept {
			kept = append(kept, all[x.Item])
		}
		slices.Sort(all)
		if slices.Sort(kept); !slices.Equal(kept, all[:min(room, len(all))]) {
			t.Fatalf("seed %d: kept %v of %v", seed, kept, all)
		}
	}
}

func TestPlaceOfAQuantileIsDecimal(t *testing.T) {
	for _, c := range []struct {
		share float64
		n     int
		want  Place
	}{{0.07, 101, Place{7, 0}}, {0.57, 101, Place{57, 0}}, {1, 5_000_000, Place{4_999_999, 0}}, {0.5, 2, Place{0, whole / 2}}, {0.95, 1, Place{}}, {1e-30, 9, Place{}}} {
		if got := ShareOf(c.share).Among(c.n); got != c.want {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
