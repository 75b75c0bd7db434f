// Package rank finds the value at a rank among numbers that are kept in several lists.
//
// The value at a rank rises with each number. So among intervals it lies between the value at that rank of their lower ends
// and that of their upper ends, and no tighter bounds can be proved. Lowering a lower end, or raising an upper one, keeps them true.
package rank

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
//msgp:vartuple Step Ends Bar
//msgp:ignore Lists Sieve Lowest Keyed Share Place

// Step says that UpTo of the numbers are at or below At.
type Step struct {
	At   float64
	UpTo int
}

// Steps is a list of numbers, with one step for each that is distinct, in ascending order. It is never changed once it is made.
type Steps []Step

// Ends is the lower and the upper ends of some intervals.
type Ends struct{ Lows, Highs Steps }

// Join returns the ends of both.
func (e Ends) Join(other Ends) Ends { return Ends{e.Lows.Join(other.Lows), e.Highs.Join(other.Highs)} }

// Of sorts the numbers.
func Of(numbers []float64) (steps Steps) {
	slices.Sort(numbers)
	for i, v := range numbers {
		if i+1 == len(numbers) || numbers[i+1] != v {
			steps = append(slices.Grow(steps, min(len(numbers)-i, buckets)), Step{v, i + 1})
		}
	}
	return steps
}

// Len counts the numbers.
func (s Steps) Len() int { return s.before(len(s)) }

// before counts the numbers in the first steps.
func (s Steps) before(step int) int {
	if step == 0 {
		return 0
	}
	return s[step-1].UpTo
}

// Join returns the numbers of both.
func (s Steps) Join(other Steps) Steps {
	if len(s) == 0 {
		return other
	}
	return s.merge(other, 1)
}

// Without takes out some of the numbers.
func (s Steps) Without(some Steps) Steps { return s.merge(some, -1) }

func (s Steps) merge(other Steps, sign int) Steps {
	if len(other) == 0 {
		return s
	}
	merged := make(Steps, 0, len(s)+len(other))
	for i, j := 0, 0; i < len(s) || j < len(other); {
		at := min(s.at(i), other.at(j))
		if i < len(s) && s[i].At == at {
			i++
		}
		if j < len(other) && other[j].At == at {
			j++
		}
		if upTo := s.before(i) + sign*other.before(j); upTo > merged.Len() {
			merged = append(merged, Step{at, upTo})
		}
	}
	return merged
}

func (s Steps) at(step int) float64 {
	if step == len(s) {
		return math.Inf(1)
	}
	return s[step].At
}

// Lists is the numbers of several lists together, which need not be joined to be searched.
type Lists []Steps

// Len counts the numbers.
func (l Lists) Len() (n int) {
	for _, s := range l {
		n += s.Len()
	}
	return n
}

// UpTo counts the numbers that are at or below v.
func (l Lists) UpTo(v float64) (n int) {
	for _, s := range l {
		step, found := slices.BinarySearchFunc(s, v, func(x Step, v float64) int { return cmp.Compare(x.At, v) })
		if found {
			step++
		}
		n += s.before(step)
	}
	return n
}

// At is the number with an index, counted from 0 in ascending order. It is +Inf if there are not so many.
func (l Lists) At(index int) float64 {
	least := math.Inf(1)
	for _, s := range l {
		least = min(least, s.at(sort.Search(len(s), func(i int) bool { return s[i].At >= least || l.UpTo(s[i].At) > index })))
	}
	return least
}
