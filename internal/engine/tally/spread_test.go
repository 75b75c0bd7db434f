package tally

import (
	"math"
	"math/rand/v2"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

func TestSpreadIsTheTightestThatThePairsAllow(t *testing.T) {
	random, goal := rand.New(rand.NewPCG(1, 2)), Goal{&query.Question{Aggregate: query.Spread}, api.Within(0)}
	for range 20_000 {
		var terms []interval.Interval
		var order *Order
		for range 1 + random.IntN(3) {
			var partition Sorter
			partition.Reset(ArithmeticOf(goal.Question), Everywhere)
			for range random.IntN(5) {
				lo := float64(random.IntN(12) - 3)
				term := interval.Interval{Lo: lo, Hi: lo + float64(random.IntN(3)*random.IntN(7))}
				partition.Add([]int{Settled, Settled, Late}[random.IntN(3)], 0, term)
				terms = append(terms, term)
			}
			order = order.join(partition.Order(Everywhere, 0, nil))
		}
		var want interval.Interval
		for i, x := range terms {
			for j, y := range terms {
				if i != j {
					want = interval.Interval{Lo: max(want.Lo, x.Lo-y.Hi), Hi: max(want.Hi, x.Hi-y.Lo)}
				}
			}
		}
		if got := goal.ranked(order, known); got.Meet(want) != want || math.Abs(got.Width()-want.Width()) > 1e-12 {
			t.Fatalf("%v gives %v, and want %v", terms, got, want)
		}
	}
}

func TestSpreadRestsOnNoUnheardLimit(t *testing.T) {
	for _, c := range []struct {
		decision query.Comparison
		unheard  interval.Interval
		rests    bool
	}{
		{query.Comparison{Limit: 5}, interval.Interval{Lo: 0, Hi: 100}, false},
		{query.Comparison{Limit: 15}, interval.Interval{Lo: 40, Hi: 100}, true},
		{query.Comparison{Limit: 15}, interval.Interval{Lo: 0, Hi: 10}, true},
		{query.Comparison{Limit: 90}, interval.Interval{Lo: 0, Hi: 100}, true},
	} {
		goal := Goal{Question: &query.Question{Aggregate: query.Spread, Decision: &c.decision, Limits: []interval.Interval{{Hi: 100}}}}
		a := ArithmeticOf(goal.Question)
		var s Sorter
		s.Reset(a, Everywhere)
		s.Add(Settled, 0, interval.Point(20))
		s.Add(Settled, 1, interval.Point(30))
		s.Add(Late, 2, c.unheard)
		total := &Total{Sensors: 3, Order: s.Order(Everywhere, 0, nil)}
		if bounds := goal.Bounds(a, 0, total, nil); !goal.MetBy(bounds) || goal.RestsOn(a, 0, total, bounds, Unheard{Sensors: 1, Terms: c.unheard}) != c.rests {
			t.Errorf("%+v has the bounds %v", c, bounds)
		}
	}
}
