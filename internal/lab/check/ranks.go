package check

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"sort"

	"halden.example/bracket/api"
)

func (q *question) lists() bool { return q.aggregate == "topk" || q.aggregate == "bottomk" }

func (q *question) ranks() bool { return q.lists() || q.aggregate == "quantile" }

// ranker is the gauge of a topk, a bottomk or a quantile. It keeps every value in order.
type ranker struct {
	values   []float64
	unsorted bool
	// The result lies past of the way from the value with this index to the next.
	index int
	past  *big.Rat
	share float64
}

func newRanker(q *question, sensors int) *ranker {
	r := &ranker{index: min(int(q.rank), sensors) - 1, past: new(big.Rat)}
	switch q.aggregate {
	case "topk":
		r.index = sensors - 1 - r.index
	case "quantile":
		place := new(big.Rat).Mul(decimal(q.rank), big.NewRat(int64(sensors-1), 1))
		index := new(big.Int).Quo(place.Num(), place.Denom()).Int64()
		r.index, r.past = int(index), place.Sub(place, big.NewRat(index, 1))
		r.share, _ = r.past.Float64()
	}
	return r
}

func (r *ranker) inOrder() []float64 {
	if r.unsorted {
		slices.Sort(r.values)
		r.unsorted = false
	}
	return r.values
}

func upTo(sorted []float64, v float64) int {
	return sort.Search(len(sorted), func(i int) bool { return sorted[i] > v })
}

func (r *ranker) update(_ int, old, samples []float64) {
	if old == nil {
		r.values, r.unsorted = append(r.values, samples...), true
		return
	}
	all := r.inOrder()
	for i, v := range samples {
		if v > old[i] {
			from, to := upTo(all, old[i])-1, sort.SearchFloat64s(all, v)-1
			copy(all[from:to], all[from+1:])
			all[to] = v
		} else if v < old[i] {
			from, to := sort.SearchFloat64s(all, old[i]), upTo(all, v)
			copy(all[to+1:], all[to:from])
			all[to] = v
		}
	}
}

func (r *ranker) read(comparison) (value, doubt float64) { return r.replacing(nil, nil) }

// replacing is the result if some values are replaced with others.
func (r *ranker) replacing(old, others []float64) (value, doubt float64) {
	slices.Sort(old)
	slices.Sort(others)
	all := r.inOrder()
	at := func(index int) float64 {
		least := math.Inf(1)
		for _, list := range [][]float64{all, others} {
			if i := sort.Search(len(list), func(i int) bool { return upTo(all, list[i])-upTo(old, list[i])+upTo(others, list[i]) > index }); i < len(list) {
				least = min(least, list[i])
			}
		}
		return least
	}
	lower := at(r.index)
	if r.share == 0 {
		return lower, allowance * math.Abs(lower)
	}
	upper := at(r.index + 1)
	return lower + (upper-lower)*r.share, allowance * (math.Abs(lower) + math.Abs(upper))
}

func (r *ranker) exactly(all []*big.Rat) *big.Rat {
	slices.SortFunc(all, (*big.Rat).Cmp)
	lower, upper := all[r.index], new(big.Rat).Set(all[min(r.index+1, len(all)-1)])
	return lower.Add(lower, upper.Mul(upper.Sub(upper, lower), r.past))
}

func (t *track) termWithin(b bound) span {
	if t.term == nil {
		return b.span
	}
	return t.term(int(b.place), b.span)
}

func (r *ranker) withUnknown(t *track, places []bound) span {
	var old, lows, highs []float64
	for _, b := range places {
		term := t.termWithin(b)
		old, lows, highs = append(old, t.adds(int(b.place), t.values[b.place])), append(lows, term.low), append(highs, term.high)
	}
	low, _ := r.replacing(old, lows)
	high, _ := r.replacing(old, highs)
	return span{low, high}
}

// merit turns a span so that higher is better.
func (q *question) merit(s span) span {
	if q.aggregate == "bottomk" {
		return span{-s.high, -s.low}
	}
	return s
}

func (h hearing) placeOf(t *track, id string) (place int, found bool) {
	sensor, known := h.Inventory.Find(id)
	place, found = slices.BinarySearch(t.sensors, sensor)
	return place, known && found
}

// rankingFlaw says how the list of one group of a topk contradicts itself or the request, if it does.
func (h hearing) rankingFlaw(in *instantSearch, t *track, claim *api.Group) string {
	q, answered, named := in.question, claim.Status == api.Answer, map[string]bool{}
	if !q.lists() {
		return ""
	}
	if k := min(int(q.rank), claim.Sensors); len(claim.Listed) > k || answered && len(claim.Listed) < k {
		return fmt.Sprintf("lists %d sensors", len(claim.Listed))
	}
	for _, x := range claim.Listed {
		if _, found := h.placeOf(t, x.ID); !found || named[x.ID] {
			return "lists " + x.ID + " twice, or without matching it"
		} else if named[x.ID] = true; answered && x.High-x.Low > claimed(claim).allowed(in.Request.Accuracy) {
			return fmt.Sprintf("lists %s with width %.17g", x.ID, x.High-x.Low)
		}
	}
	if !slices.IsSortedFunc(claim.Listed, func(x, y api.Listed) int {
		return cmp.Or(cmp.Compare(q.merit(span{y.Low, y.High}).low, q.merit(span{x.Low, x.High}).low), cmp.Compare(x.ID, y.ID))
	}) {
		return "has a list that is out of order"
	}
	return ""
}

// outranked reports whether a sensor that an answer leaves out now beats a listed one by more than the accuracy, or may if it is unknown.
func (h hearing) outranked(in *instantSearch, group int, unknown []bound) (better span, found bool) {
	q, claim := in.question, &in.claims[group]
	if !q.lists() || claim.Status != api.Answer {
		return span{}, false
	}
	// Where either of two samples may be current, the listed sensors have their better one and the others their worse.
	listed, others := h.tracks[group], h.lower.tracks[group]
	if q.aggregate == "bottomk" {
		listed, others = others, listed
	}
	meritOf := func(t *track, place int) float64 {
		v := t.adds(place, t.values[place])
		return q.merit(span{v, v}).low
	}
	worst, places := math.Inf(1), map[int]bool{}
	for _, x := range claim.Listed {
		if place, found := h.placeOf(listed, x.ID); found {
			worst, places[place] = min(worst, meritOf(listed, place)), true
		}
	}
	bar := worst + claimed(claim).allowed(in.Request.Accuracy)
	bar += allowance * (math.Abs(bar) + math.Abs(worst))
	for _, b := range unknown {
		if term := listed.termWithin(b); !places[int(b.place)] && q.merit(term).high > bar {
			return term, true
		}
	}
	all := others.gauge.(*ranker).inOrder()
	beyond, best := len(all)-upTo(all, bar), all[len(all)-1]
	if q.aggregate == "bottomk" {
		beyond, best = sort.SearchFloat64s(all, -bar), all[0]
	}
	for place := range places {
		if meritOf(others, place) > bar {
			beyond--
		}
	}
	return span{best, best}, beyond > 0
}
