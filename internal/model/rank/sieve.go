package rank

import (
	"math"

	"halden.example/bracket/internal/model/interval"
)

// buckets bounds the steps of a list that is rough.
const buckets = 256

// Sieve sums up many intervals in a few steps, without sorting them. Only the ends within its focus are told apart.
// Every end is rounded outward, so the bounds at any rank stay true.
type Sieve struct {
	focus       interval.Interval
	lows, highs sifted
}

type sifted struct {
	below, above int
	within       []float64
}

// Reset empties the sieve, and keeps its room.
func (s *Sieve) Reset(focus interval.Interval) {
	*s = Sieve{focus, sifted{within: s.lows.within[:0]}, sifted{within: s.highs.within[:0]}}
}

// Add takes one interval.
func (s *Sieve) Add(v interval.Interval) {
	s.lows.add(v.Lo, s.focus)
	s.highs.add(v.Hi, s.focus)
}

func (s *sifted) add(v float64, focus interval.Interval) {
	switch {
	case v < focus.Lo:
		s.below++
	case v > focus.Hi:
		s.above++
	default:
		s.within = append(s.within, v)
	}
}

// AddWithin takes intervals that are known to lie within the focus.
func (s *Sieve) AddWithin(some []interval.Interval) {
	lows, highs := s.lows.within, s.highs.within
	for _, v := range some {
		lows, highs = append(lows, v.Lo), append(highs, v.Hi)
	}
	s.lows.within, s.highs.within = lows, highs
}

// AddFar takes so many intervals that are wholly below the focus, and so many that are wholly above it.
func (s *Sieve) AddFar(below, above int) {
	s.lows.below, s.highs.below = s.lows.below+below, s.highs.below+below
	s.lows.above, s.highs.above = s.lows.above+above, s.highs.above+above
}

// Ends sums up the intervals, which must all lie in hull. Up to exactly ends of each kind within the focus are kept as they are.
// If any there had to be rounded, rough is the width that the buckets shared. Otherwise it is zero.
// spend, unless it is nil, is told of the work as it goes.
func (s *Sieve) Ends(hull interval.Interval, exactly int, spend func(work int)) (ends Ends, rough float64) {
	if spend == nil {
		spend = func(int) {}
	}
	lows, roughLows := s.lows.steps(exactly, false, spend)
	highs, roughHighs := s.highs.steps(exactly, true, spend)
	return Ends{s.lows.withFar(lows, hull.Lo, s.focus.Hi), s.highs.withFar(highs, s.focus.Lo, hull.Hi)}, max(roughLows, roughHighs)
}

func (s *sifted) withFar(within Steps, belowAt, aboveAt float64) Steps {
	var far Steps
	if s.below > 0 {
		far = Steps{{belowAt, s.below}}
	}
	if s.above > 0 {
		far = append(far, Step{aboveAt, s.below + s.above})
	}
	return within.Join(far)
}

func (s *sifted) steps(exactly int, roundUp bool, spend func(int)) (steps Steps, rough float64) {
	if len(s.within) <= exactly {
		return inPieces(s.within, spend), 0
	}
	spend(len(s.within) / quickPerWork)
	all := interval.Point(s.within[0])
	for _, v := range s.within {
		all = stretched(all, v)
	}
	var counts [buckets]int
	var hulls [buckets]interval.Interval
	// Halves cannot overflow, however far apart the numbers are.
	scale := min((buckets-1)/(all.Hi/2-all.Lo/2), math.MaxFloat64)
	for _, v := range s.within {
		i := uint8((v/2 - all.Lo/2) * scale)
		if counts[i]++; counts[i] == 1 {
			hulls[i] = interval.Point(v)
		}
		hulls[i] = stretched(hulls[i], v)
	}
	steps = make(Steps, 0, buckets)
	for i, hull := range hulls {
		if hull.Lo != hull.Hi {
			rough = all.Width()
		}
		if roundUp {
			hull.Lo = hull.Hi
		}
		if counts[i] > 0 {
			steps = append(steps, Step{hull.Lo, steps.Len() + counts[i]})
		}
	}
	return steps, rough
}

// A unit of work is about that of sorting one number, or of quickPerWork steps of a merge or a count.
const quickPerWork, piece = 8, 4096

// inPieces is Of, for a list that may be too long to sort without a pause.
func inPieces(numbers []float64, spend func(int)) Steps {
	if len(numbers) <= piece {
		spend(len(numbers))
		return Of(numbers)
	}
	first, second := inPieces(numbers[:len(numbers)/2], spend), inPieces(numbers[len(numbers)/2:], spend)
	spend((len(first) + len(second)) / quickPerWork)
	return first.Join(second)
}

// stretched is quicker than Hull, which allows for NaN.
func stretched(hull interval.Interval, v float64) interval.Interval {
	if v < hull.Lo {
		hull.Lo = v
	}
	if v > hull.Hi {
		hull.Hi = v
	}
	return hull
}
