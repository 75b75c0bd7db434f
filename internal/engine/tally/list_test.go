package tally

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

func listOf(q *query.Question, sets ...[]interval.Interval) *api.Reply {
	lists := Lists{Arithmetic: ArithmeticOf(q), Reply: new(api.Reply)}
	for set, values := range sets {
		q.Sets = append(q.Sets, &query.Set{Value: fmt.Sprint(set)})
		var all []Contender
		whole := lists.None()
		for i, v := range values {
			all = append(all, lists.Contender(0, fmt.Sprint(set, "-", i), v))
			whole = lists.Join(whole, all[i].Term)
		}
		lists.Add(set, all, whole)
	}
	lists.Finish(nil)
	return lists.Reply
}

func TestACountListsThoseFurthestPastItsThreshold(t *testing.T) {
	var values []interval.Interval
	for _, v := range rand.New(rand.NewPCG(1, 1)).Perm(9000) {
		values = append(values, interval.Interval{Lo: float64(v), Hi: float64(v) + 2})
	}
	for _, c := range []struct {
		test                query.Comparison
		listed, first, step int
	}{
		{query.Comparison{Operator: query.Above, Limit: 100}, api.MaxListed, 8999, -1},
		{query.Comparison{Operator: query.Below, Limit: 8000}, api.MaxListed, 0, 1},
		{query.Comparison{Operator: query.Below, Limit: 5}, 5, 0, 1},
	} {
		reply := listOf(&query.Question{Aggregate: query.Count, Test: c.test}, values)
		if len(reply.Listed) != c.listed {
			t.Fatalf("%v lists %d sensors, want %d", c.test, len(reply.Listed), c.listed)
		}
		for i, got := range reply.Listed {
			if want := float64(c.first + i*c.step); got.Low != want || got.High != want+2 {
				t.Fatalf("%v has %+v in place %d, want it to begin at %v", c.test, got, i, want)
			}
		}
	}
}

func TestEachGroupOfAMaxNamesItsSensorInAFullList(t *testing.T) {
	crowd := slices.Repeat([]interval.Interval{{Lo: 90, Hi: 95}}, 3*api.MaxListed)
	reply := listOf(&query.Question{Aggregate: query.Max}, crowd, []interval.Interval{{Lo: 1, Hi: 4}, {Lo: 2, Hi: 3}, {Lo: 0, Hi: 1}})
	if last := reply.Listed[len(reply.Listed)-1]; len(reply.Listed) != api.MaxListed || last.ID != "1-1" || last.Group != "1" || last.Low != 2 || last.High != 3 {
		t.Errorf("the last of %d is %+v", len(reply.Listed), last)
	}
}
