package planner

import (
	"math"
	"math/bits"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// A large sum has tens of thousands of sensors that could be probed, and a plan takes a few. Judging one takes several
// waits for memory, so they are first ranked from the columns, and only those that could be chosen are judged.

// Up to fewUnsettled sensors are not worth ranking.
const fewUnsettled = 64

// rank is the top bits of a price, which is a cost for each unit of gain. Eight ranks double it.
type rank uint16

const rankShift, ranks = 20, 1 << 11

func rankOf(price float32) rank { return rank(math.Float32bits(price) >> rankShift % ranks) }

// leastPrice is that of all sensors with this rank or a higher one.
func (k rank) leastPrice() float64 {
	return float64(math.Float32frombits(uint32(min(k, rankOf(math.MaxFloat32))) << rankShift))
}

// ranking is room for the ranks of one group's unsettled sensors.
type ranking struct {
	parts []partMembers
	ranks []rank
	// gains is the most that the sensors of each rank could give.
	gains []float64
}

// eachBargain visits the unsettled sensors of a count or a sum, the cheapest gain first, until nothing is lacking.
// lacking is how much more gain is wanted than the visited sensors give at under a price.
func (rd *reader) eachBargain(now clock.Time, r *round, g *group, visit visitor, lacking func(price float64) float64) {
	all, unsettled := &rd.ranking, 0
	if len(g.parts) > manyParts && !g.onDemand && !r.lane.withholds() {
		all.parts = unsettledParts(all.parts[:0], g)
		for _, some := range all.parts {
			unsettled += bits.OnesCount32(some.members)
		}
	}
	if unsettled <= fewUnsettled || lacking(0) >= g.total.Expected.Width() {
		rd.eachUnsettled(now, r, g, visit)
		return
	}
	rd.rankUnsettled(r, g, r.lapsedShare(now, g))
	for from, end := rank(0), rank(0); from < ranks; from = end {
		wanted := lacking(from.leastPrice())
		if wanted <= 0 {
			return
		}
		for ; end < ranks && wanted > 0; end++ {
			wanted -= all.gains[end]
		}
		if !rd.visitParts(now, r, g, rd.ranked(from, end), visit) {
			return
		}
	}
}

// rankUnsettled gives the lowest rank, and no gain, to a sensor of which the columns cannot tell.
func (rd *reader) rankUnsettled(r *round, g *group, lapsedShare float64) {
	all, q := &rd.ranking, r.lane.Question
	all.ranks, all.gains = all.ranks[:0], append(all.gains[:0], make([]float64, ranks)...)
	for i, some := range all.parts {
		if i+prefetchAhead < len(all.parts) && q.Aggregate != query.Count {
			next := &g.parts[all.parts[i+prefetchAhead].part]
			rd.store.PrefetchCells(rd.sampleGroups[next.sampleGroup].row, g.members[next.first:next.end])
		}
		part := &g.parts[some.part]
		rd.spend(part.work())
		summary, members := &rd.sampleGroups[part.sampleGroup], g.members[part.first:part.end]
		current := rd.isCurrent(summary, r, part)
		for rest := some.members; rest != 0; rest &= rest - 1 {
			sensor, gain, k := members[bits.TrailingZeros32(rest)], 0.0, rank(0)
			if q.Aggregate == query.Count {
				gain = 1
			} else if have, _, held := rd.store.Held(summary.row, sensor); held && current {
				gain = have.Width() * math.Abs(q.Weights.Of(sensor))
			}
			if cost := rd.store.LeastCost(sensor); lapsedShare < 1 && !rd.store.Promised(sensor) {
				k = rankOf(cost * float32(lapsedShare))
			} else if gain > 0 {
				k = rankOf(cost / float32(gain))
			}
			all.ranks, all.gains[k] = append(all.ranks, k), all.gains[k]+gain
		}
	}
}

// ranked is the sensors with a rank in a range.
func (rd *reader) ranked(from, end rank) []partMembers {
	chosen, ranks := rd.visited[:0], rd.ranking.ranks
	for _, some := range rd.ranking.parts {
		rd.spend(1)
		members := memberMask(0)
		for rest := some.members; rest != 0; rest, ranks = rest&(rest-1), ranks[1:] {
			if ranks[0]-from < end-from {
				members |= rest & -rest
			}
		}
		if members != 0 {
			chosen = append(chosen, partMembers{some.part, members})
		}
	}
	return chosen
}

// eachBelow visits at least those unsettled sensors of a min whose terms begin below a ceiling.
func (rd *reader) eachBelow(now clock.Time, r *round, g *group, ceiling float64, visit visitor) {
	parts := rd.visited[:0]
	for i := range g.idle {
		if t := &g.idle[i]; t.proven.Lo < ceiling {
			parts = append(parts, partMembers{t.part, t.unsettled})
		}
	}
	rd.visitParts(now, r, g, appendParts(parts, g, func(t *partTally) memberMask {
		if t.Known(r.lane.Arithmetic).Lo < ceiling || g.onDemand {
			return t.unsettled
		}
		return 0
	}), visit)
}
