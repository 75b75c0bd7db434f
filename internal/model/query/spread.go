package query

import (
	"math"
	"math/big"
	"slices"
	"strconv"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/rank"
)

// Gap is two values, of which Lo is taken from Hi. One that is crossed counts as zero.
type Gap = interval.Interval

// SpreadBounds bounds a spread that is at least one gap and at most another. They are rounded outward, unless the question then
// might fail for that alone. The rounding of two values can be large beside their difference.
func (q *Question) SpreadBounds(least, most Gap, accuracy api.Accuracy) interval.Interval {
	lo, loSlack := roughly(least)
	hi, hiSlack := roughly(most)
	outward := interval.Interval{Lo: max(0, lo-loSlack), Hi: min(hi+hiSlack, math.MaxFloat64)}
	needsDecimals := accuracy.Given && outward.Width()-2*(loSlack+hiSlack) <= accuracy.Allows(hi, hi)
	if d := q.Decision; d != nil {
		needsDecimals = math.Abs(lo-d.Limit) <= 2*loSlack || math.Abs(hi-d.Limit) <= 2*hiSlack
	}
	if !needsDecimals || q.Settles(outward, accuracy) || outward.Hi == math.MaxFloat64 {
		return outward
	}
	if lo = q.exactly(least); least == most {
		return interval.Point(lo)
	}
	return interval.Interval{Lo: lo, Hi: max(lo, q.exactly(most))}
}

func roughly(gap Gap) (v, slack float64) {
	switch size := max(gap.Hi, -gap.Lo); {
	case gap.Hi <= gap.Lo:
		return 0, 0
	case gap.Lo == math.Trunc(gap.Lo) && gap.Hi == math.Trunc(gap.Hi) && size < 1<<52:
		return gap.Width(), 0
	default:
		return min(gap.Width(), math.MaxFloat64), 2 * sumSlack(size, 2)
	}
}

// exactly is the difference of the decimals. Only a verdict needs fractions, which are too slow for thousands of groups.
func (q *Question) exactly(gap Gap) float64 {
	gap.Hi = max(gap.Lo, gap.Hi)
	if q.Decision != nil {
		exact := new(big.Rat).Sub(decimalOf(gap.Hi), decimalOf(gap.Lo))
		nearest, _ := exact.Float64()
		return q.Decision.onItsSide(nearest, exact)
	}
	const roomy = 4e17
	hi, power := digitsOf(gap.Hi)
	lo, loPower := digitsOf(gap.Lo)
	for ; power > loPower && max(hi, -hi) < roomy; power-- {
		hi *= 10
	}
	for ; loPower > power && max(lo, -lo) < roomy; loPower-- {
		lo *= 10
	}
	if power != loPower {
		return gap.Width() // One is 40 times the other, so their rounding is as small beside this.
	}
	var room [32]byte
	nearest, _ := strconv.ParseFloat(string(strconv.AppendInt(append(strconv.AppendInt(room[:0], hi-lo, 10), 'e'), int64(power), 10)), 64)
	return nearest
}

// spreadOfLimits allows for the widest sensor not being both the highest and the lowest at once.
func (q *Question) spreadOfLimits(lows, highs rank.Lists, widest interval.Interval) interval.Interval {
	last := lows.Len() - 1
	if last == 0 {
		return interval.Interval{}
	}
	least, hull := Gap{Lo: highs.At(0), Hi: lows.At(last)}, Gap{Lo: lows.At(0), Hi: highs.At(last)}
	if widest != hull {
		return q.SpreadBounds(least, hull, api.Accuracy{})
	}
	whenHighest := q.SpreadBounds(least, Gap{Lo: lows.At(1), Hi: hull.Hi}, api.Accuracy{})
	return whenHighest.Hull(q.SpreadBounds(least, Gap{Lo: hull.Lo, Hi: highs.At(last - 1)}, api.Accuracy{}))
}

// HasSpread reports whether a query asks for one, which releases below level 2 cannot read.
func HasSpread(text string) bool {
	st, err := parse(text)
	return err == nil && st.operands[0].aggregate == Spread
}

// adviseOnCombination continues the message that only sums can be combined.
func (st *statement) adviseOnCombination() string {
	has := func(a Aggregate) bool {
		return slices.ContainsFunc(st.operands, func(o operand) bool { return o.aggregate == a })
	}
	if has(Max) && has(Min) {
		return "; for the highest less the lowest, write spread(current)"
	}
	return ""
}
