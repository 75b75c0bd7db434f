package main

import (
	"cmp"
	"math/big"
	"slices"
)

func (q *question) lists() bool { return q.aggregate == "topk" || q.aggregate == "bottomk" }

func (q *question) ranks() bool { return q.lists() || q.aggregate == "quantile" }

// atRank works out the question's value among n sorted ones, without rounding.
func (q *question) atRank(n int, value func(index int) *big.Rat) *big.Rat {
	switch k := min(int(q.rank), n); q.aggregate {
	case "topk":
		return value(n - k)
	case "bottomk":
		return value(k - 1)
	}
	place := new(big.Rat).Mul(decimal(q.rank), big.NewRat(int64(n-1), 1))
	index := int(new(big.Int).Div(place.Num(), place.Denom()).Int64())
	gap := new(big.Rat).Sub(value(min(index+1, n-1)), value(index))
	return gap.Add(value(index), gap.Mul(gap, place.Sub(place, big.NewRat(int64(index), 1))))
}

// A ranking has both ends of each member's term, sorted.
type ranking struct{ lows, highs []float64 }

func (q *question) rankingOf(term func(*sensor) span) (r ranking) {
	for _, s := range q.members {
		v := term(s)
		r.lows, r.highs = append(r.lows, v.low), append(r.highs, v.high)
	}
	slices.Sort(r.lows)
	slices.Sort(r.highs)
	return r
}

func (r ranking) replace(old, v span) {
	move := func(sorted []float64, old, v float64) {
		at, _ := slices.BinarySearch(sorted, old)
		for ; at+1 < len(sorted) && sorted[at+1] < v; at++ {
			sorted[at] = sorted[at+1]
		}
		for ; at > 0 && sorted[at-1] > v; at-- {
			sorted[at] = sorted[at-1]
		}
		sorted[at] = v
	}
	move(r.lows, old.low, v.low)
	move(r.highs, old.high, v.high)
}

func (q *question) valueIn(r ranking) (v span) {
	v.low, _ = q.atRank(len(r.lows), func(i int) *big.Rat { return decimal(r.lows[i]) }).Float64()
	v.high, _ = q.atRank(len(r.highs), func(i int) *big.Rat { return decimal(r.highs[i]) }).Float64()
	return v
}

func (q *question) rankVerdict(t int64) string {
	var lows, highs []*big.Rat
	for _, s := range q.members {
		ends := []*big.Rat{q.exactTerm(s, s.truth(t).low), q.exactTerm(s, s.truth(t).high)}
		lows, highs = append(lows, slices.MinFunc(ends, (*big.Rat).Cmp)), append(highs, slices.MaxFunc(ends, (*big.Rat).Cmp))
	}
	side := func(ends []*big.Rat) float64 {
		slices.SortFunc(ends, (*big.Rat).Cmp)
		return q.decision.side(q.atRank(len(ends), func(i int) *big.Rat { return new(big.Rat).Set(ends[i]) }))
	}
	return comparison{operator: q.decision.operator}.verdict(span{side(lows), side(highs)})
}

// merit turns a span so that higher is better.
func (q *question) merit(v span) span {
	if q.aggregate == "bottomk" {
		return span{-v.high, -v.low}
	}
	return v
}

// checkRanking tests what needs no true values in one list of a topk.
func (a *audit) checkRanking(e *exchange, q *question, r *result) {
	if !q.lists() {
		return
	}
	if k := min(int(q.rank), len(q.members)); len(q.listedIn(r, true)) != len(r.Listed) || len(r.Listed) > k || r.Status == "answer" && len(r.Listed) < k {
		a.convict(wrong, e, "the list is not of %d different sensors that match", k)
	}
	if !slices.IsSortedFunc(r.Listed, func(x, y listed) int {
		return cmp.Or(cmp.Compare(q.merit(span{y.Low, y.High}).low, q.merit(span{x.Low, x.High}).low), cmp.Compare(x.ID, y.ID))
	}) {
		a.convict(malformed, e, "the list is out of order")
	}
	for _, x := range r.Listed {
		if allowed := e.Request.allowedWidth(r.span()); r.Status == "answer" && x.High-x.Low > allowed {
			a.convict(tooWide, e, "%s is listed wider than %v", x.ID, allowed)
		}
	}
}

// listedIn has the members that a result lists, or those that it does not.
func (q *question) listedIn(r *result, wanted bool) []*sensor {
	named := map[string]bool{}
	for _, x := range r.Listed {
		named[x.ID] = true
	}
	return filter(q.members, func(s *sensor) bool { return named[s.id] == wanted })
}

// testRanking requires that no sensor which an answer leaves out beats a listed one by more than the accuracy.
func (a *audit) testRanking(w *window, q *question, r *result) {
	if !q.lists() || r.Status != "answer" {
		return
	}
	named, others := q.over("listed", q.listedIn(r, true)), q.over("left out", q.listedIn(r, false))
	if named.aggregate, others.aggregate = "min", "max"; q.aggregate == "bottomk" {
		named.aggregate, others.aggregate = "max", "min"
	}
	if named.members == nil || others.members == nil {
		return
	}
	required := func(s *sensor, t int64) span { return a.required(s, t, w.silences) }
	worst := newTimeline(named, required, w.skew).between(w.from, len(w.possible))
	best := newTimeline(others, required, w.skew).between(w.from, len(w.possible))
	allowed := w.Request.allowedWidth(r.span()) + named.tolerance() + others.tolerance()
	w.keep(func(i int) bool { return q.merit(best[i]).high-q.merit(worst[i]).low <= allowed }, func() string { return "the ranking, which leaves out a better sensor" })
}
