package query

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/rank"
)

// Rank is the first argument of topk, bottomk or quantile.
type Rank struct {
	// K is how many sensors a topk or a bottomk lists.
	K        int
	Quantile rank.Share
}

// Lists reports whether the aggregate is topk or bottomk.
func (a Aggregate) Lists() bool { return a == TopK || a == BottomK }

// Ranks reports whether the aggregate is the value at a rank, or comes from two such.
func (a Aggregate) Ranks() bool { return a.Lists() || a == Quantile || a == Spread }

// Descends reports whether the aggregate counts from the highest value.
func (a Aggregate) Descends() bool { return a == Max || a == TopK }

// readRank reads the first argument of an aggregate that ranks, and its comma.
func (p *parser) readRank() {
	if !p.aggregate.Ranks() || p.aggregate == Spread {
		return
	}
	wanted := "a number from 0 to 1, as in quantile(0.95, load)"
	if p.aggregate.Lists() {
		wanted = "a whole number from 1 to " + strconv.Itoa(api.MaxListed) + ", as in " + p.aggregate.String() + "(10, load)"
	}
	word := p.peekWord()
	switch v, err := strconv.ParseFloat(word, 64); {
	case err == nil && p.aggregate.Lists() && v >= 1 && v <= api.MaxListed && v == math.Trunc(v):
		p.rank.K = int(v)
	case err == nil && p.aggregate == Quantile && v >= 0 && v <= 1:
		p.rank.Quantile = rank.ShareOf(math.Abs(v))
	default:
		p.expected(wanted)
		return
	}
	p.accept(word)
	p.require(",")
	p.refuseNesting()
}

func (p *parser) refuseNesting() {
	word := p.peekWord()
	if slices.Contains(aggregateNames, strings.ToLower(word)) && !strings.ContainsAny((strings.TrimSpace(p.rest()[len(word):]) + ")")[:1], "){*/") {
		p.failAt(p.mark(), "%s ranks sensors, and not the results of %s; ask for those with by (label), and sort the groups", p.aggregate, word)
	}
}

// rankHint is for a word that has just been read in place of an aggregate.
func (p *parser) rankHint(word string) string {
	switch lower := strings.ToLower(word); {
	case lower == "median" || lower == "percentile":
		return "; for a median, write quantile(0.5, load)"
	case strings.HasPrefix(p.rest(), "{") && len(word) <= 40:
		return "; to see each sensor's value, write topk(1000, " + word + "), with any matchers after the quantity"
	}
	return ""
}

// refuseRankDecision is for a decision that begins at an offset.
func (p *parser) refuseRankDecision(at int) {
	if p.decision != nil && p.aggregate.Lists() {
		p.failAt(at, "%s lists sensors, and gives no verdict; to ask whether %d of them are past a limit, count them, as in count(load > 95) >= %[2]d", p.aggregate, p.rank.K)
	}
}

// key is empty for an aggregate that does not rank.
func (r Rank) key() string {
	if r == (Rank{}) {
		return ""
	}
	return " at " + strconv.FormatUint(uint64(r.K)+uint64(r.Quantile), 10)
}

// Place is where the question's value lies among n, in the order in which it counts them.
func (q *Question) Place(n int) rank.Place {
	if q.Aggregate == Quantile {
		return q.Rank.Quantile.Among(n)
	}
	return rank.Place{Index: min(q.Rank.K, n) - 1}
}

// AtRank is the question's value among some numbers, which are negated if it descends.
// A value that is within rounding of a decision's limit is worked out exactly, and put on its own side.
func (q *Question) AtRank(numbers rank.Lists) float64 { return q.atRank(numbers, 0) }

// RankBounds is AtRank for the lower and the upper ends of some terms.
func (q *Question) RankBounds(lows, highs rank.Lists) interval.Interval {
	// They can cross by a rounding, if only one was worked out exactly.
	lo, hi := q.atRank(lows, -1), q.atRank(highs, 1)
	return interval.Interval{Lo: min(lo, hi), Hi: max(lo, hi)}
}

// atRank goes in a direction past the limit if the side cannot be told, as it cannot between two terms that a factor has rounded.
func (q *Question) atRank(numbers rank.Lists, direction float64) float64 {
	place := q.Place(numbers.Len())
	around := place.Around(numbers)
	v, d := place.Between(around), q.Decision
	size := math.Abs(around.Lo) + math.Abs(around.Hi)
	slack := sumSlack(size, 2+productRoundings)
	nearLimit := d != nil && math.Abs(v-d.Limit) <= slack
	// Between numbers of opposite signs, a bound may be far smaller than their rounding allows for.
	cancels := direction != 0 && around.Lo < 0 && around.Hi > 0 && math.Abs(v) < size/256
	switch {
	case around.Lo == around.Hi || !nearLimit && !cancels:
		return v
	case q.Scaling != "" && nearLimit:
		return d.Limit + direction*2*slack
	case q.Scaling != "":
		around.Lo, _ = Rounded(around.Lo)
		around.Hi, _ = Rounded(around.Hi)
	}
	exact := place.Exactly(decimalOf(around.Lo), decimalOf(around.Hi))
	v, _ = exact.Float64()
	return d.onItsSide(v, exact)
}

// limitEnds is the ends of a set's limits.
type limitEnds struct {
	rank.Ends
	// widest is for a spread. It is some member's limits, and holds all the others' if any do. The ends do not show that.
	widest    interval.Interval
	hasWidest bool
}

func (e *limitEnds) offer(term interval.Interval) {
	if !e.hasWidest || term.Hull(e.widest) == term {
		e.widest, e.hasWidest = term, true
	}
}

// findRankLimits gives a question that ranks the ends of its sensors' limits, and its own limits from those.
func (q *Question) findRankLimits(sel *selection) {
	q.limitEnds = make([]limitEnds, len(q.Sets))
	for i, own := range sel.limits {
		ends := &q.limitEnds[i]
		if q.Weights != nil {
			ends.Ends = q.weightedLimits(q.Sets[i].Members)
		} else {
			ends.Ends = rank.Ends{Lows: own.lows.steps(), Highs: own.highs.steps()}
		}
		for k := 0; k < len(q.Sets[i].Members) && q.Aggregate == Spread; k++ {
			sensor := q.Sets[i].Members[k]
			ends.offer(q.TermOf(sensor, q.inventory.Numbers(sensor).Limits))
		}
	}
	for _, part := range q.Parts {
		for i, group := range part.Groups {
			ends, own := &q.limitEnds[group], &part.Question.limitEnds[i]
			if ends.Ends = ends.Join(own.Ends); own.hasWidest {
				ends.offer(own.widest)
			}
		}
	}
	for i, ends := range q.limitEnds {
		q.Limits[i] = q.rankOf(ends)
	}
}

func (q *Question) weightedLimits(members []int32) rank.Ends {
	lows, highs := make([]float64, len(members)), make([]float64, len(members))
	for i, sensor := range members {
		term := q.TermOf(sensor, q.inventory.Numbers(sensor).Limits)
		lows[i], highs[i] = term.Lo, term.Hi
	}
	return rank.Ends{Lows: rank.Of(lows), Highs: rank.Of(highs)}
}

func (t tally) steps() rank.Steps {
	steps := make(rank.Steps, len(t))
	for i, e := range t {
		steps[i] = rank.Step{At: e.value, UpTo: e.upTo}
	}
	return steps
}

func (q *Question) rankOf(ends limitEnds) interval.Interval {
	lows, highs := rank.Lists{ends.Lows}, rank.Lists{ends.Highs}
	if q.Aggregate == Spread {
		return q.spreadOfLimits(lows, highs, ends.widest)
	}
	if n := lows.Len(); q.Aggregate == TopK {
		index := n - 1 - q.Place(n).Index
		return interval.Interval{Lo: lows.At(index), Hi: highs.At(index)}
	}
	return q.RankBounds(lows, highs)
}

// stretchEnds replaces the declared limits of some sensors with their stretched ones.
func (q *Question) stretchEnds(ends limitEnds, some []Stretch) limitEnds {
	var was, is [2][]float64
	for _, x := range some {
		declared, stretched := q.TermOf(x.Sensor, q.inventory.Numbers(x.Sensor).Limits), q.TermOf(x.Sensor, x.Limits)
		was, is = [2][]float64{append(was[0], declared.Lo), append(was[1], declared.Hi)}, [2][]float64{append(is[0], stretched.Lo), append(is[1], stretched.Hi)}
		ends.offer(stretched)
	}
	ends.Lows, ends.Highs = ends.Lows.Without(rank.Of(was[0])).Join(rank.Of(is[0])), ends.Highs.Without(rank.Of(was[1])).Join(rank.Of(is[1]))
	return ends
}
