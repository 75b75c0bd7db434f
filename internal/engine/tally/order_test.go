package tally

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/rank"
)

// ranking is some terms in a few partitions, with the values that probes would read. Those before stuck cannot be probed.
type ranking struct {
	Goal
	*rand.Rand
	terms             []interval.Interval
	values            []float64
	stuck, partitions int
}

func newRanking(seed uint64) *ranking {
	r := &ranking{Rand: rand.New(rand.NewPCG(seed, 0))}
	r.Question = &query.Question{Aggregate: query.Quantile, Rank: query.Rank{Quantile: rank.ShareOf(float64(r.IntN(101)) / 100)}}
	if seed%2 == 0 {
		r.Question = &query.Question{Aggregate: query.BottomK, Rank: query.Rank{K: 1 + r.IntN(12)}}
	}
	r.Accuracy, r.partitions = api.Accuracy{Given: true, Value: float64(r.IntN(12)) / 2, Percent: r.IntN(4) == 0}, 1+r.IntN(4)
	for grain, n := float64(int(1)<<r.IntN(12)), 1+r.IntN(2<<r.IntN(10)); n > 0; n-- {
		draw := func(most float64) float64 { return math.Floor(most*r.Float64()*grain) / grain }
		v := draw(100)
		r.values, r.terms = append(r.values, v), append(r.terms, interval.Interval{Lo: v - draw(draw(40)), Hi: v + draw(draw(40))})
	}
	r.stuck = r.IntN(2) * r.IntN(2+len(r.terms)/10)
	return r
}

func (r *ranking) total(focus interval.Interval, exactly int) *Total {
	a, hull := ArithmeticOf(r.Question), interval.Interval{Lo: -50, Hi: 150}
	whole := &Total{Tally: a.Empty()}
	for partition := range r.partitions {
		var s Sorter
		s.Reset(a, focus)
		for i := partition; i < len(r.terms); i += r.partitions {
			if i < r.stuck {
				s.Add(Stuck, int32(i), r.terms[i])
			} else {
				s.Add(Settled, int32(i), r.terms[i])
				s.Add(Guessed, int32(i), interval.Point(r.terms[i].Mid()))
			}
		}
		whole.Join(a, &Total{Tally: a.Empty(), Order: s.Order(hull, exactly, func(i int32) string { return strconv.Itoa(int(i)) })})
	}
	whole.Blockers = int32(r.stuck)
	return whole
}

// bounds sorts everything. With exact, it takes the value of each sensor that can be probed.
func (r *ranking) bounds(exact bool) interval.Interval {
	lows, highs := slices.Clone(r.values), slices.Clone(r.values)
	for i, term := range r.terms {
		if i < r.stuck || !exact {
			lows[i], highs[i] = term.Lo, term.Hi
		}
	}
	return interval.Interval{Lo: r.Question.Of(lows), Hi: r.Question.Of(highs)}
}

func (r *ranking) probe(wanted func(interval.Interval) bool) (probes int) {
	for i := r.stuck; i < len(r.terms); i++ {
		if r.terms[i].Width() > 0 && wanted(r.terms[i]) {
			r.terms[i], probes = interval.Point(r.values[i]), probes+1
		}
	}
	return probes
}

func (r *ranking) String() string {
	return fmt.Sprintf("%v %v within %v, with %d of %d stuck", r.Question.Aggregate, r.Question.Rank, r.Accuracy, r.stuck, len(r.terms))
}

func TestJoinedOrdersHoldTheBoundsOfAllAndComeIntoFocus(t *testing.T) {
	for seed := range uint64(2000) {
		r := newRanking(seed)
		a, want, focus := ArithmeticOf(r.Question), r.bounds(false), interval.Point(100*r.Float64()).Hull(interval.Point(100*r.Float64()))
		total := r.total(focus, r.IntN(10))
		if got := total.Bounds(a); got.Hull(want) != got {
			t.Fatalf("seed %d, %v: %v does not hold %v", seed, r, got, want)
		}
		if focus, needed := Refocus([]Goal{r.Goal}, total, true); needed {
			total = r.total(focus, math.MaxInt)
		}
		if _, needed := Refocus([]Goal{r.Goal}, total, true); needed || total.Bounds(a) != want {
			t.Fatalf("seed %d, %v: a refusal would give %v for %v", seed, r, total.Bounds(a), want)
		}
	}
}

func TestOneSureBatchGivesAnAnswerOrAGoodRefusalWhateverItReads(t *testing.T) {
	answers, probes, sensors := 0, 0, 0
	for seed := range uint64(5000) {
		r := newRanking(seed)
		var aim Aim
		r.Extend(&aim, r.total(Everywhere, math.MaxInt), Sure)
		probes, sensors = probes+r.probe(aim.Catches), sensors+len(r.terms)
		if r.metIn(r.total(Everywhere, math.MaxInt).Order, known, true) || r.Question.Rank.K == 0 && r.MetBy(r.Question.Trim(r.bounds(false), r.Accuracy)) {
			answers++
			continue
		}
		refusal, yardstick := r.bounds(false), r.bounds(true)
		if slack := r.allows(interval.Point(max(yardstick.Hi, -yardstick.Lo))); refusal.Width() > yardstick.Width()+slack+1e-9 {
			t.Fatalf("seed %d, %v: refused with %v, where %v could be had", seed, r, refusal, yardstick)
		}
		if r.probe(func(interval.Interval) bool { return true }); r.metIn(r.total(Everywhere, math.MaxInt).Order, known, false) {
			t.Fatalf("seed %d, %v: refused with %v, although more probes than %+v give an answer", seed, r, refusal, aim)
		}
	}
	if answers < 3500 || 4*probes > sensors {
		t.Errorf("%d answers took probes of %d sensors in %d", answers, probes, sensors)
	}
}
