package shaped

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

func TestMarksOfTwoCountsStayInOrderAndAreJoinedAtOnePlace(t *testing.T) {
	a := []wire.Mark{{At: 1, Rate: 1}, {At: 3, Rate: 0.5}, {At: 9, Rate: 1}}
	b := []wire.Mark{{At: 2, Rate: 1}, {At: 3, Rate: 0.5}, {At: 4, Rate: 1}}
	want := []wire.Mark{a[0], b[0], {At: 3, Rate: 0.75}, b[2], a[2]}
	if one, other := merged(a, b), merged(b, a); !slices.Equal(one, want) || !slices.Equal(other, want) {
		t.Errorf("got %v and %v", one, other)
	}
}

// After five calm minutes with one standing threshold, 500 others are each asked in a third of the samples.
func TestRushOfRandomThresholdsIsPricedWithinSeconds(t *testing.T) {
	const standing, rush, until = 95, 300 * time.Second, 308 * time.Second
	known := thresholds{novelty: novelty{limits: interval.Interval{Lo: -40, Hi: 180}, period: time.Second}}
	ask := func(at time.Duration, limit float64) {
		test := query.Comparison{Operator: query.Above, Limit: limit}
		known.asked(clock.Time(at), test)
		known.probed(test, 1)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for at := time.Duration(0); at < until; at += 5 * time.Millisecond {
		if ask(at, standing); at > rush {
			ask(at, math.Round(600+500*random.Float64())/10)
		}
	}
	known.reprice(clock.Time(until))
	near := 0
	for i, s := range known.seen {
		if price := known.prices[i][0]; s.at == standing && price < 0.9 {
			t.Errorf("the standing threshold has a price of %g", price)
		} else if price > 0.2 && price < 0.45 {
			near++
		}
	}
	if near < len(known.seen)*9/10 {
		t.Errorf("only %d of %d prices are near a third", near, len(known.seen))
	}
}

func TestMovingThresholdOverManyGroupsTakesBoundedMemory(t *testing.T) {
	const groups = 1000
	s := newSite(t, groups)
	q := &query.Question{Aggregate: query.Count}
	for i := range int32(groups) {
		q.Sets = append(q.Sets, set(i, i+1))
	}
	for turn := range 1000 {
		s.now, q.Test.Limit = s.now.Add(30*time.Millisecond), 50+float64(turn)/1000
		for i := range q.Sets {
			s.Policy.Asked(s.now, &evidence.Asked{Question: q, Set: int32(i), Deadline: time.Second})
		}
	}
	kept := 0
	for _, d := range s.demands {
		if _, found := d.thresholds.find(q.Test.Limit); !found {
			t.Fatal("the latest threshold is not known")
		}
		kept += cap(d.thresholds.seen)
	}
	if kept > 2*mostThresholds {
		t.Errorf("there is room for %d thresholds", kept)
	}
	for range 3 {
		s.now = s.now.Add(time.Hour)
		s.Work(s.now, 1<<30)
	}
	if s.thresholds != 0 {
		t.Errorf("%d thresholds are still counted for %d demands", s.thresholds, len(s.demands))
	}
}
