package main

import (
	"math"
	"math/big"
	"slices"
	"strconv"
)

// settlingMs is how long a sensor's trouble may go unnoticed, or be remembered.
const settlingMs = 3000

// spoiled counts a sensor's samples in a time, those that are bad or out of range, and those that are out of range.
// It also stretches the limits to hold them.
func (s *sensor) spoiled(from, until float64) (samples, bad, outside int, stretched span) {
	stretched = s.limits
	for k := s.sampleAt(int64(from)); k <= s.sampleAt(int64(until)); k++ {
		v := s.values[min(k, int64(len(s.values)-1))]
		if samples++; v >= s.limits.low && v <= s.limits.high {
			continue
		}
		if bad++; math.Abs(v) <= math.MaxFloat32 {
			outside, stretched = outside+1, span{min(stretched.low, v), max(stretched.high, v)}
		}
	}
	return samples, bad, outside, stretched
}

// checkOutOfRange requires a reply to name each sensor that has long read outside its limits, unless its list is full.
func (a *audit) checkOutOfRange(replies []*exchange) {
	const mostNamed = 100
	ever := map[*sensor]bool{}
	for _, s := range a.grid.sensors {
		ever[s] = s.faults == nil && !s.onDemand && !s.outOfService && slices.ContainsFunc(s.values, func(v float64) bool { return v < s.limits.low || v > s.limits.high })
	}
	suspects := map[*question][]*sensor{}
	for _, e := range replies {
		if _, known := suspects[e.question]; !known {
			suspects[e.question] = filter(e.question.members, func(s *sensor) bool { return ever[s] })
		}
		if !e.reply.fromEvidence() || a.needNotBeGood(e) || len(e.reply.OutOfRange) >= mostNamed || e.Sent < settlingMs {
			continue
		}
		for _, s := range suspects[e.question] {
			samples, _, outside, _ := s.spoiled(e.Sent-s.latency-settlingMs, e.Received+a.clockError)
			if outside == samples && !slices.Contains(e.reply.OutOfRange, s.id) {
				a.convict(dropped, e, "%s reads outside its limits, and is not named", s.id)
			}
		}
	}
}

func decimal(v float64) *big.Rat {
	exact, _ := new(big.Rat).SetString(strconv.FormatFloat(v, 'g', -1, 64))
	return exact
}

// exactVerdict decides a question at t in decimal. It gives "unknown" if a reading is bad.
func (q *question) exactVerdict(t int64) string {
	if q.ranks() {
		return q.rankVerdict(t)
	}
	if q.aggregate == "count" || q.aggregate != "sum" && q.aggregate != "avg" && !q.scaled {
		return q.decision.verdict(q.evaluate(func(s *sensor) span { return s.truth(t) }))
	}
	sum, sides := new(big.Rat), span{1, -1}
	for _, s := range q.members {
		v := s.truth(t)
		if v.low != v.high {
			return "unknown"
		}
		term := q.exactTerm(s, v.low)
		side := q.decision.side(term)
		sum, sides = sum.Add(sum, term), span{min(sides.low, side), max(sides.high, side)}
	}
	if q.aggregate == "avg" {
		sum.Quo(sum, big.NewRat(int64(len(q.members)), 1))
	}
	sign, isExtreme := map[string]float64{"min": sides.low, "max": sides.high}[q.aggregate]
	if !isExtreme {
		sign = q.decision.side(sum)
	}
	return comparison{operator: q.decision.operator}.verdict(span{sign, sign})
}
