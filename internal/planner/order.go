package planner

import (
	"math"
	"math/bits"
	"slices"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/prospect"
	"halden.example/bracket/internal/tally"
)

// A question that ranks reads its parts as a min does, which tells what it is waiting for. It also keeps each member's term,
// and makes a tally.Order of them. Only the members that are near the rank, or held up, are visited for that.

// ranked is what each member of a group gave when it was last read.
type ranked struct {
	parts []rankedPart
	// expected is set only for the members that are awaited.
	terms, expected []interval.Interval
	// guesses is set for those that their part has as guessed.
	guesses []float64
}

type rankedPart struct {
	hull interval.Interval
	// These are as the classes of an order. Some of the awaited are being probed.
	awaited, probing, late, stuck, spent memberMask
	guessed                              memberMask
	// Once it is sifted, near has the members that an order must visit. Of the others, so many are below those.
	near   memberMask
	below  uint8
	sifted bool
}

func (p *rankedPart) blocking() memberMask { return p.late | p.stuck | p.spent }

// lens is how closely a quantile's order is made.
type lens struct {
	focus interval.Interval
	exact bool
}

// beginRanks prepares a group for a read of all its parts.
func (rd *reader) beginRanks(r *round, g *group) {
	k := &g.ranked
	k.parts = slices.Grow(k.parts[:0], len(g.parts))[:len(g.parts)]
	k.terms, k.expected = slices.Grow(k.terms[:0], len(g.members))[:len(g.members)], slices.Grow(k.expected[:0], len(g.members))[:len(g.members)]
	k.guesses = slices.Grow(k.guesses[:0], len(g.members))[:len(g.members)]
	if r.lane.foci == nil {
		r.lane.foci = slices.Repeat([]interval.Interval{tally.Everywhere}, len(r.groups))
	}
	if g.total.Order == nil {
		g.lens = lens{focus: r.lane.foci[g.index]}
	}
}

// settle takes the terms of a part in which nothing is held up.
func (k *ranked) settle(index int32, part *part, terms []interval.Interval) {
	copy(k.terms[part.first:part.end], terms)
	k.parts[index] = rankedPart{}
}

// hold takes the status of a member that blocks or is awaited. expected is what its term will be.
func (k *ranked) hold(index int32, part *part, member int, o *prospect.Status, expected interval.Interval) {
	p, bit, at := &k.parts[index], memberMask(1)<<member, int(part.first)+member
	switch {
	case o.Prospect == prospect.Spent:
		p.spent |= bit
	case o.Prospect == prospect.Hopeless:
		p.stuck |= bit
	case o.Blocks():
		p.late |= bit
	default:
		if p.awaited, k.expected[at] = p.awaited|bit, expected; o.Prospect != prospect.Vouching {
			p.probing |= bit
		}
	}
}

func (p *rankedPart) sift(terms []interval.Interval, near interval.Interval) {
	var below, above memberMask
	hull := terms[0]
	for i, term := range terms {
		if term.Lo < hull.Lo {
			hull.Lo = term.Lo
		}
		if term.Hi > hull.Hi {
			hull.Hi = term.Hi
		}
		below, above = below|maskIf(term.Hi < near.Lo)<<(i%maxPart), above|maskIf(term.Lo > near.Hi)<<(i%maxPart)
	}
	held := p.awaited | p.blocking()
	p.hull, p.below, p.sifted = hull, uint8(bits.OnesCount32(below&^held)), true
	p.near = held | math.MaxUint32>>(maxPart-len(terms))&^(below|above)
}

// maskIf needs no branch, which would be mispredicted around a median.
func maskIf(set bool) memberMask {
	if set {
		return 1
	}
	return 0
}

func (g *group) useLens(l lens) {
	for i := 0; i < len(g.ranked.parts) && l.focus != g.lens.focus; i++ {
		g.ranked.parts[i].sifted = false
	}
	g.lens = l
}

// fewEnds is how many ends are sorted rather than put in buckets. Like a piece, it is tiny in simulations.
func (rd *reader) fewEnds() int { return rd.pieceSize / 16 }

// putInOrder gives a group's total its order. Unless a coordinator does that, it also finds the focus for a quantile.
func (rd *reader) putInOrder(r *round, g *group) {
	const mostPasses = 4
	if r.lane.detailed || len(g.members) <= rd.fewEnds() || len(r.waiters) == 0 {
		g.useLens(lens{tally.Everywhere, true})
		g.total.Order = rd.order(r, g)
		return
	}
	if r.dealt != nil {
		if told := r.dealt.target(g).Ranking; told != nil {
			g.useLens(lens{told.Focus, told.Exact})
		}
		g.total.Order = rd.order(r, g)
		return
	}
	for pass := 1; ; pass++ {
		g.total.Order = rd.order(r, g)
		focus, needed := tally.Refocus(r.goals(g), &g.total, g.lens.exact)
		if !g.lens.exact {
			r.lane.foci[g.index] = focus
		}
		if !needed || pass == mostPasses {
			return
		}
		g.useLens(lens{focus, g.lens.exact})
	}
}

// sharpen makes a quantile's bounds exact, as a refusal needs them. It reports whether they may have changed.
func (rd *reader) sharpen(now clock.Time, r *round) (changed bool) {
	for i := 0; i < len(r.groups) && r.lane.Ranked && r.dealt == nil; i++ {
		if g := &r.groups[i]; !g.lens.exact {
			if _, needed := tally.Refocus(r.goals(g), &g.total, true); needed {
				g.lens.exact, changed = true, true
				rd.sum(now, r, g)
			}
		}
	}
	return changed
}

// goals has those of the waiters, once each.
func (r *round) goals(g *group) (goals []tally.Goal) {
	for _, w := range r.waiters {
		if !slices.Contains(goals, w.goal().In(g.index)) {
			goals = append(goals, w.goal().In(g.index))
		}
	}
	return goals
}

func (rd *reader) order(r *round, g *group) *tally.Order {
	if rd.sorter == nil {
		rd.sorter = new(tally.Sorter)
	}
	sorter, hull, below, far := rd.sorter, interval.Interval{Lo: math.Inf(1), Hi: math.Inf(-1)}, 0, 0
	sorter.Reset(r.lane.Arithmetic, g.lens.focus)
	near := sorter.Near()
	for i := range g.parts {
		p, part := &g.ranked.parts[i], &g.parts[i]
		// What is near for a topk depends on the parts before.
		if !p.sifted || near != g.lens.focus && p.hull.Lo <= near.Hi || near == tally.Everywhere {
			p.sift(g.ranked.terms[part.first:part.end], near)
		}
		visits := bits.OnesCount32(p.near)
		hull, below, far = hull.Hull(p.hull), below+int(p.below), far+int(part.end-part.first)-visits
		if rd.spend(1 + visits); visits > 0 {
			for rest := p.near; rest != 0; rest &= rest - 1 {
				rd.sortMember(r, g, p, int(part.first)+bits.TrailingZeros32(rest), rest&-rest)
			}
			near = sorter.Near()
		}
	}
	sorter.AddFar(below, far-below)
	exactly := rd.fewEnds()
	if g.lens.exact {
		exactly = math.MaxInt
	}
	return sorter.Order(hull, exactly, rd.store.Inventory.ID)
}

func (rd *reader) sortMember(r *round, g *group, p *rankedPart, at int, bit memberMask) {
	sorter, sensor, term := rd.sorter, g.members[at], g.ranked.terms[at]
	// A guess waits for memory, so it is kept until the part is read again.
	guess := func(within interval.Interval) interval.Interval {
		if p.guessed&bit == 0 {
			if !sorter.NeedsGuess(within) {
				return interval.Point(within.Hi)
			}
			g.ranked.guesses[at], p.guessed = rd.likeliest(r, sensor, within), p.guessed|bit
		}
		return interval.Point(g.ranked.guesses[at])
	}
	switch {
	case (p.awaited|p.blocking())&bit == 0:
		sorter.Add(tally.Settled, sensor, term)
		sorter.Add(tally.Guessed, sensor, guess(term))
	case p.spent&bit != 0:
		sorter.Add(tally.Spent, sensor, term)
	case p.stuck&bit != 0:
		sorter.Add(tally.Stuck, sensor, term)
	case p.late&bit != 0:
		likely := guess(term)
		sorter.Add(tally.Late, sensor, term)
		sorter.Add(tally.Hoped, sensor, likely)
		sorter.Add(tally.Guessed, sensor, likely)
	case p.probing&bit != 0:
		likely, coming := guess(term), g.ranked.expected[at]
		hoped := term.Meet(interval.Interval{Lo: likely.Lo - coming.Width()/2, Hi: likely.Hi + coming.Width()/2})
		if !r.lane.Question.Aggregate.Lists() {
			coming = hoped // No reading is the worst for both ends of a quantile.
		}
		sorter.AddAwaited(sensor, term, coming, hoped, likely)
	default:
		coming := g.ranked.expected[at]
		sorter.AddAwaited(sensor, term, coming, coming, guess(coming))
	}
}

// leaderDoubt is how many doubts short of its guess a topk takes each sensor to be. The best guesses are partly luck.
const leaderDoubt = 0.5

func (s *shared) likeliest(r *round, sensor int32, term interval.Interval) float64 {
	guess, doubt := s.guess(r, sensor, term)
	if r.lane.Question.Aggregate.Lists() {
		guess += leaderDoubt * doubt
	}
	return min(max(guess, term.Lo), term.Hi)
}
