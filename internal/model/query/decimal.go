package query

import (
	"bytes"
	"math"
	"math/big"
	"strconv"

	"halden.example/bracket/internal/model/interval"
)

// DecimalSum adds up intervals without rounding. Each float stands for its shortest decimal, so 0.1 + 0.2 is 0.3.
// A term takes a fraction of a microsecond, so it is for the results that NeedsDecimals picks out.
type DecimalSum struct {
	// byWeight holds the two ends of the terms that have each weight.
	byWeight map[float64][2]decimals
	// own is nil unless the sensors have their own weights.
	own   *fractions
	terms int64
	// joined holds the two ends of other sums that have been added.
	joined [2]big.Rat
	// exact is nil until the ends of this aggregate have been worked out.
	aggregate Aggregate
	exact     [2]*big.Rat
	nearest   [2]float64
}

// Add takes one finite term, and what it is multiplied by.
func (s *DecimalSum) Add(v interval.Interval, weight float64) {
	s.exact[0] = nil
	if s.terms++; s.byWeight == nil {
		s.byWeight = map[float64][2]decimals{}
	}
	ends, found := s.byWeight[weight]
	if !found {
		ends = [2]decimals{{}, {}}
		s.byWeight[weight] = ends
	}
	if weight < 0 {
		v.Lo, v.Hi = v.Hi, v.Lo
	}
	ends[0].add(v.Lo)
	ends[1].add(v.Hi)
}

// Ends writes the two ends of the sum as fractions, for Join.
func (s *DecimalSum) Ends() []string {
	s.workOut(Sum)
	return []string{s.exact[0].String(), s.exact[1].String()}
}

// Join adds another sum of so many terms. It reports false, and adds nothing, if those are not its Ends.
func (s *DecimalSum) Join(ends []string, terms int) bool {
	var read [2]big.Rat
	if len(ends) != len(read) || read[0].UnmarshalText([]byte(ends[0])) != nil || read[1].UnmarshalText([]byte(ends[1])) != nil {
		return false
	}
	for end := range read {
		s.joined[end].Add(&s.joined[end], &read[end])
	}
	s.exact[0], s.terms = nil, s.terms+int64(terms)
	return true
}

// Result is the sum or the average, each end as the nearest float64. If an end would land on the decision's limit
// without being equal to it, it is the next float64 on its own side. So Decide gives the exact verdict.
// It works the sum out once, since each waiter asks several times.
func (s *DecimalSum) Result(a Aggregate, decision *Comparison) interval.Interval {
	if s.exact[0] == nil || s.aggregate != a {
		s.workOut(a)
	}
	return interval.Interval{Lo: decision.onItsSide(s.nearest[0], s.exact[0]), Hi: decision.onItsSide(s.nearest[1], s.exact[1])}
}

// onItsSide moves the float that is nearest to an exact value off the limit, unless that is equal to it. c may be nil.
func (c *Comparison) onItsSide(nearest float64, exact *big.Rat) float64 {
	if c != nil && nearest == c.Limit {
		if c.exact != nil {
			return c.beside(nearest, exact)
		}
		if side := exact.Cmp(decimalOf(nearest)); side != 0 {
			return math.Nextafter(nearest, math.Inf(side))
		}
	}
	return nearest
}

func (s *DecimalSum) workOut(a Aggregate) {
	s.aggregate = a
	for end := range s.exact {
		exact := new(big.Rat).Set(&s.joined[end])
		if s.own != nil {
			exact.Add(exact, s.own.total(end))
		}
		for weight, ends := range s.byWeight {
			total := ends[end].total()
			if weight != 1 {
				total.Mul(total, decimalOf(weight))
			}
			exact.Add(exact, total)
		}
		if a == Avg {
			exact.Quo(exact, big.NewRat(s.terms, 1))
		}
		s.exact[end] = exact
		s.nearest[end], _ = exact.Float64()
	}
}

func decimalOf(v float64) *big.Rat {
	digits, power := digitsOf(v)
	whole := big.NewInt(digits)
	if power < 0 {
		return new(big.Rat).SetFrac(whole, powerOfTen(-power))
	}
	return new(big.Rat).SetInt(whole.Mul(whole, powerOfTen(power)))
}

// decimals holds, for each power of ten, how many times it has been added.
type decimals map[int]*big.Int

func (d decimals) add(v float64) {
	if v != 0 {
		digits, power := digitsOf(v)
		d.addTimes(power, big.NewInt(digits))
	}
}

func (d decimals) addTimes(power int, times *big.Int) {
	if d[power] == nil {
		d[power] = new(big.Int)
	}
	d[power].Add(d[power], times)
}

// digitsOf writes a float's shortest decimal as digits times ten to a power.
func digitsOf(v float64) (int64, int) {
	var room [32]byte
	mantissa, exponent, _ := bytes.Cut(strconv.AppendFloat(room[:0], math.Abs(v), 'e', -1, 64), []byte("e"))
	power, err := strconv.Atoi(string(exponent))
	if err != nil {
		panic("query: a term of a sum is not finite")
	}
	digits := int64(0) // There are at most 17.
	for _, c := range mantissa {
		if c != '.' {
			digits, power = 10*digits+int64(c-'0'), power-1
		}
	}
	if v < 0 {
		digits = -digits
	}
	return digits, power + 1
}

// total adds in whole numbers of the lowest power, since each sum of fractions costs a division.
func (d decimals) total() *big.Rat {
	lowest, sum := 0, new(big.Int)
	for power := range d {
		lowest = min(lowest, power)
	}
	for power, times := range d {
		unit := powerOfTen(power - lowest)
		sum.Add(sum, unit.Mul(unit, times))
	}
	return new(big.Rat).SetFrac(sum, powerOfTen(-lowest))
}

func powerOfTen(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }
