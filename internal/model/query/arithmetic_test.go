package query

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
)

func TestTermAndDecideAgreeWithEveryValue(t *testing.T) {
	for operator := Above; operator <= AtMost; operator++ {
		q := Question{Aggregate: Count, Test: Comparison{Operator: operator, Limit: 2}}
		for lo := 0.0; lo <= 4; lo++ {
			for hi := lo; hi <= 4; hi++ {
				want := interval.Interval{Lo: 1, Hi: 0}
				for v := lo; v <= hi; v += 0.5 {
					if q.Test.Holds(v) {
						want.Hi = 1
					} else {
						want.Lo = 0
					}
				}
				v, verdict := interval.Interval{Lo: lo, Hi: hi}, []api.Verdict{api.No, api.Unknown, api.Yes}[int(want.Lo+want.Hi)]
				if q.Term(v) != want || q.Test.Decide(v) != verdict {
					t.Errorf("%v %v: term %v, verdict %v", v, q.Test, q.Term(v), q.Test.Decide(v))
				}
			}
		}
	}
}

func TestTotalHoldsTheExactResult(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		n := 1 + random.IntN(40)
		sum, magnitude, exact := 0.0, 0.0, new(big.Rat)
		for range n {
			v := random.NormFloat64() * math.Pow(10, float64(random.IntN(16)-4))
			sum, magnitude = sum+v, magnitude+math.Abs(v)
			exact.Add(exact, new(big.Rat).SetFloat64(v))
		}
		for a, want := range map[Aggregate]*big.Rat{Sum: exact, Avg: new(big.Rat).Quo(exact, big.NewRat(int64(n), 1))} {
			got := Total(a, interval.Point(sum), magnitude, n)
			if new(big.Rat).SetFloat64(got.Lo).Cmp(want) > 0 || new(big.Rat).SetFloat64(got.Hi).Cmp(want) < 0 || got.Width() > 1e-13*magnitude {
				t.Fatalf("%v of %d terms is %s, got %v", a, n, want.FloatString(20), got)
			}
		}
	}
}

func TestLimitsMatchAPassOverTheSensors(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	c := gridCatalog(t, 64, func(int) interval.Interval {
		lo := float64(random.IntN(5) - 2)
		return interval.Interval{Lo: lo, Hi: lo + float64(random.IntN(3))}
	})
	texts := []string{"sum(q)", "avg(q)", "min(q)", "max(q)"}
	for _, operator := range operatorNames {
		for limit := -3.0; limit <= 5; limit += 0.5 {
			texts = append(texts, fmt.Sprintf("count(q %s %v)", operator, limit))
		}
	}
	for _, text := range texts {
		q := mustResolve(t, c, text)
		sensors := c.Inventory().List()
		want := q.Term(sensors[0].Limits)
		for _, s := range sensors[1:] {
			switch term := q.Term(s.Limits); q.Aggregate {
			case Min:
				want = interval.Interval{Lo: min(want.Lo, term.Lo), Hi: min(want.Hi, term.Hi)}
			case Max:
				want = interval.Interval{Lo: max(want.Lo, term.Lo), Hi: max(want.Hi, term.Hi)}
			default:
				want = interval.Interval{Lo: want.Lo + term.Lo, Hi: want.Hi + term.Hi}
			}
		}
		if q.Aggregate == Avg {
			want = interval.Interval{Lo: want.Lo / 64, Hi: want.Hi / 64}
		}
		if q.Limits[0] != want {
			t.Errorf("%s: got %v, want %v", text, q.Limits[0], want)
		}
	}
}
