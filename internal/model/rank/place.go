package rank

import (
	"math/big"
	"math/bits"
	"strconv"
	"strings"

	"halden.example/bracket/internal/model/interval"
)

// Share is a number from 0 to 1, in units of 10^-19. As a float, 0.07 of 100 ranks would lie a little past the seventh.
type Share uint64

const (
	shareDigits       = 19
	whole       Share = 1e19
)

// ShareOf takes the shortest decimal that a number from 0 to 1 stands for, and drops any digits past the nineteenth.
func ShareOf(v float64) Share {
	units, fraction, _ := strings.Cut(strconv.FormatFloat(v, 'f', -1, 64), ".")
	share, err := strconv.ParseUint(units+(fraction + strings.Repeat("0", shareDigits))[:shareDigits], 10, 64)
	if err != nil || Share(share) > whole {
		panic("rank: a share is not from 0 to 1")
	}
	return Share(share)
}

// Place is a rank: Index, counted from 0 in ascending order, and Past of the way to the next.
type Place struct {
	Index int
	Past  Share
}

// Among is the place of this quantile among n numbers.
func (s Share) Among(n int) Place {
	high, low := bits.Mul64(uint64(s), uint64(max(0, n-1)))
	index, past := bits.Div64(high, low, uint64(whole))
	return Place{int(index), Share(past)}
}

// Last is the index of the higher of the numbers that the place lies between.
func (p Place) Last() int {
	if p.Past == 0 {
		return p.Index
	}
	return p.Index + 1
}

// Around is the two numbers that the place lies between.
func (p Place) Around(numbers Lists) interval.Interval {
	around := interval.Point(numbers.At(p.Index))
	if p.Past != 0 {
		around.Hi = numbers.At(p.Index + 1)
	}
	return around
}

// In is the value at the place. It may err by a few roundings of the two numbers around it.
func (p Place) In(numbers Lists) float64 { return p.Between(p.Around(numbers)) }

// Between interpolates.
func (p Place) Between(around interval.Interval) float64 {
	if around.Lo == around.Hi {
		return around.Lo
	}
	lower, upper := float64(whole-p.Past)/float64(whole), float64(p.Past)/float64(whole)
	// The conversions forbid a fused multiplication, so that every processor gives the same.
	return min(max(float64(around.Lo*lower)+float64(around.Hi*upper), around.Lo), around.Hi)
}

// Exactly interpolates without rounding.
func (p Place) Exactly(lower, upper *big.Rat) *big.Rat {
	v := new(big.Rat).SetFrac(new(big.Int).SetUint64(uint64(p.Past)), new(big.Int).SetUint64(uint64(whole)))
	return v.Add(lower, v.Mul(v, new(big.Rat).Sub(upper, lower)))
}
