package query

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
)

// settleSum takes the steps that an engine does.
func settleSum(q *Question, terms []interval.Interval, accuracy api.Accuracy) (interval.Interval, bool) {
	var raw interval.Interval
	var exact DecimalSum
	magnitude := 0.0
	for _, v := range terms {
		raw, magnitude = interval.Interval{Lo: raw.Lo + v.Lo, Hi: raw.Hi + v.Hi}, magnitude+max(v.Hi, -v.Lo)
		exact.Add(v, 1)
	}
	total := Total(q.Aggregate, raw, magnitude, len(terms))
	if q.NeedsDecimals(total, magnitude, len(terms), accuracy) {
		total = exact.Result(q.Aggregate, q.Decision)
	}
	total = q.Trim(total, accuracy)
	return total, q.Settles(total, accuracy)
}

func TestVerdictsOnSumsOfDecimalsAreExact(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 2000 {
		var terms []interval.Interval
		hundredths := 0
		for range 1 + random.IntN(12) {
			reading := random.IntN(200_000) - 50_000
			terms, hundredths = append(terms, interval.Point(float64(reading)/100)), hundredths+reading
		}
		off, operator := random.IntN(3)-1, Operator(random.IntN(4))
		q := &Question{Aggregate: Sum, Decision: &Comparison{Operator: operator, Limit: float64(hundredths+off) / 100}}
		got, settled := settleSum(q, terms, api.Accuracy{})
		if want := (Comparison{Operator: operator, Limit: float64(off)}).Decide(interval.Point(0)); !settled || q.Decision.Decide(got) != want {
			t.Fatalf("the sum of %v, %v: got %v, want %s", terms, q.Decision, got, want)
		}
	}
}

func TestVerdictSeesADifferenceThatNoFloatHolds(t *testing.T) {
	terms := []interval.Interval{interval.Point(0.1), interval.Point(0.5), interval.Point(3e-30)}
	for a, limit := range map[Aggregate]float64{Sum: 0.6, Avg: 0.2} {
		q := &Question{Aggregate: a, Decision: &Comparison{Operator: Above, Limit: limit}}
		if got, _ := settleSum(q, terms, api.Accuracy{}); q.Decision.Decide(got) != api.Yes {
			t.Errorf("%v: got %v", a, got)
		}
	}
}

func TestRoundingNeverTurnsAnAnswerIntoARefusal(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	q := &Question{Aggregate: Sum}
	for range 2000 {
		var terms []interval.Interval
		low, high := 0, 0
		for range 1 + random.IntN(12) {
			lo, width := random.IntN(20_000)-10_000, random.IntN(2)*random.IntN(5000)
			terms, low, high = append(terms, interval.Interval{Lo: float64(lo) / 10, Hi: float64(lo+width) / 10}), low+lo, high+lo+width
		}
		accuracy, lo, hi := float64(high-low)/10, float64(low)/10, float64(high)/10
		got, settled := settleSum(q, terms, api.Within(accuracy))
		if !settled || got.Width() > accuracy || got.Lo-lo > 1e-12*math.Abs(lo) || hi-got.Hi > 1e-12*math.Abs(hi) {
			t.Fatalf("the sum of %v within %v: got %v, %v", terms, accuracy, got, settled)
		}
		if _, settled := settleSum(q, terms, api.Within(accuracy-1e-6)); settled && accuracy > 0 {
			t.Fatalf("the sum of %v was answered within less than %v", terms, accuracy)
		}
	}
	// A plain sum of these is off by more than the allowance.
	if got, settled := settleSum(q, slices.Repeat([]interval.Interval{interval.Point(0.1)}, 100_000), api.Within(0)); !settled || got != interval.Point(10_000) {
		t.Errorf("got %v, %v", got, settled)
	}
}

func TestScaledResultOnItsLimitIsWorkedOutInDecimals(t *testing.T) {
	for n := 1; n <= 20; n++ {
		for a, limit := range map[Aggregate]float64{Sum: float64(n), Avg: 1} {
			q := &Question{Aggregate: a, Scaling: "/ rating", Decision: &Comparison{Operator: AtLeast, Limit: limit}}
			if total := q.Total(interval.Point(float64(n)), float64(n), n); !q.NeedsDecimals(total, float64(n), n, api.Accuracy{}) {
				t.Errorf("the %v of %d sensors stays at %v", a, n, total)
			}
		}
	}
}
