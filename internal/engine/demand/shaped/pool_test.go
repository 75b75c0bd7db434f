package shaped

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/query"
)

func allBut(all *query.Set, sensor int) *query.Set {
	return &query.Set{Key: fmt.Sprint("all but ", sensor), Members: slices.Delete(slices.Clone(all.Members), sensor, sensor+1)}
}

// Counts make the bands far wider than their tables say.
func TestFloodOfNewSumsThatAreAlikeComesToNeedNoProbes(t *testing.T) {
	const size, accuracy = 2000, 2000 * 8.0
	s, all, next := newSite(t, size), set(0, size), 0
	counts := func() {
		for _, limit := range []float64{40, 60} {
			q := &query.Question{Aggregate: query.Count, Test: query.Comparison{Operator: query.Above, Limit: limit}, Sets: []*query.Set{all}}
			s.Policy.Asked(s.now, &evidence.Asked{Question: q, Deadline: time.Second})
		}
	}
	if s.pass(5, counts); s.width(all) < accuracy {
		t.Fatalf("the bands take only %g to begin with", s.width(all))
	}
	for second := range 20 {
		s.pass(1, func() {
			counts()
			for range 50 {
				s.Asked(s.now, sum, allBut(all, next), accuracy, time.Second)
				next++
			}
		})
		if width := s.width(all); second > 1 && width > 0.9*accuracy || len(s.demands) > 2*poolRun {
			t.Fatalf("after %d s the bands take %g of %g, and there are %d demands", second, width, accuracy, len(s.demands))
		}
	}
}

func TestOnlyAFloodOfSumsThatAreAlikeIsPooled(t *testing.T) {
	const size, sums = 8000, 2 * poolRun
	all := set(0, size)
	for name, c := range map[string]struct {
		set   func(i int) *query.Set
		apart int
	}{
		"different sensors": {func(i int) *query.Set { return set(200*int32(i), 200*int32(i)+leastPooled) }, 0},
		"small sums":        {func(i int) *query.Set { return allBut(set(0, 100), i) }, 0},
		"seldom":            {func(i int) *query.Set { return allBut(all, i) }, 2},
		"one question":      {func(int) *query.Set { return all }, 0},
	} {
		s := newSite(t, size)
		for i := range sums {
			s.now = s.now.Add(time.Duration(c.apart) * time.Second)
			s.Asked(s.now, sum, c.set(i), 1000, time.Second)
		}
		for k := range s.demands {
			if k.pool {
				t.Errorf("%s: there is a pool", name)
			}
		}
	}
}
