package planner

import (
	"math"
	"math/bits"
	"slices"

	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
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
	// Once it is sifted, near has the members that an order with that focus must visit. Of the others, so many are below those.
	focus  interval.Interval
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

func (k *ranked) fit(l *layout) {
	n := len(l.members)
	k.parts, k.guesses = slices.Grow(k.parts[:0], len(l.parts))[:len(l.parts)], slices.Grow(k.guesses[:0], n)[:n]
	k.terms, k.expected = slices.Grow(k.terms[:0], n)[:n], slices.Grow(k.expected[:0], n)[:n]
}

// copyPart takes a part in which nothing is held up.
func (k *ranked) copyPart(from *ranked, index int32, part *part) {
	copy(k.terms[part.first:part.end], from.terms[part.first:])
	if k.parts[index] = from.parts[index]; k.parts[index].guessed != 0 {
		copy(k.guesses[part.first:part.end], from.guesses[part.first:])
	}
}

// rememberRanks leaves a part that has just been settled for later rounds, with the work done that each would repeat.
func (rd *reader) rememberRanks(r *round, g *group, index int32) {
	k, part, p := &g.ranked, &g.parts[index], &g.ranked.parts[index]
	p.sift(k.terms[part.first:part.end], g.lens.focus)
	for rest := p.near; rest != 0 && g.lens.focus != tally.Everywhere; rest &= rest - 1 {
		at := int(part.first) + bits.TrailingZeros32(rest)
		k.guesses[at], p.guessed = rd.likeliest(r, g.members[at], k.terms[at]), p.guessed|rest&-rest
	}
	g.memory.ranked.copyPart(k, index, part)
}

// keepFocus is for a set's next round. The present one stays while it is about as good, so that parts need not be sifted again.
func (l *lane) keepFocus(set int, focus interval.Interval) {
	const spare = 6
	if old, room := l.foci[set], focus.Width()/spare; old.Lo > focus.Lo+room || old.Hi < focus.Hi-room || old.Width() > focus.Width()+2*room {
		l.foci[set] = focus
	}
}

// beginRanks prepares a group for a read of all its parts.
func (rd *reader) beginRanks(r *round, g *group) {
	g.ranked.fit(g.layout)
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
	p.hull, p.focus, p.below, p.sifted = hull, near, uint8(bits.OnesCount32(below&^held)), true
	p.near = held | math.MaxUint32>>(maxPart-len(terms))&^(below|above)
}

// maskIf needs no branch, which would be mispredicted around a median.
func maskIf(set bool) memberMask {
	if set {
		return 1
	}
	return 0
}

// fewEnds is how many ends are sorted rather than put in buckets. Like a piece, it is tiny in simulations.
func (rd *reader) fewEnds() int { return rd.pieceSize / 16 }

// putInOrder gives a group's total its order. Unless a coordinator does that, it also finds the focus for a quantile.
func (rd *reader) putInOrder(r *round, g *group) {
	const mostPasses = 4
	if r.lane.detailed || len(g.members) <= rd.fewEnds() || len(r.waiters) == 0 {
		g.lens = lens{tally.Everywhere, true}
		g.total.Order = rd.order(r, g)
		return
	}
	if r.dealt != nil {
		if told := r.dealt.target(g).Ranking; told != nil {
			g.lens = lens{told.Focus, told.Exact}
		}
		g.total.Order = rd.order(r, g)
		return
	}
	for pass := 1; ; pass++ {
		g.total.Order = rd.order(r, g)
		focus, needed := tally.Refocus(r.goals(g), &g.total, g.lens.exact)
		if !g.lens.exact {
			r.lane.keepFocus(g.index, focus)
		}
		if !needed || pass == mostPasses {
			return
		}
		g.lens = lens{focus, g.lens.exact}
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
		rd.sorter = &tally.Sorter{Spend: rd.spend}
	}
	sorter, hull, below, far := rd.sorter, interval.Interval{Lo: math.Inf(1), Hi: math.Inf(-1)}, 0, 0
	sorter.Reset(r.lane.Arithmetic, g.lens.focus)
	exactly, near := rd.fewEnds(), sorter.Near()
	if g.lens.exact {
		exactly = math.MaxInt
	} else if g.lens.focus == tally.Everywhere {
		sorter.OnlySurvey()
	}
	for i := range g.parts {
		p, part := &g.ranked.parts[i], &g.parts[i]
		if p.sifted && p.hull.Lo > near.Hi { // So are nearly all of a topk's, for which near depends on the parts before.
			p.focus, p.near, p.below = near, p.awaited|p.blocking(), 0
		} else if !p.sifted || p.focus != near {
			p.sift(g.ranked.terms[part.first:part.end], near)
		}
		visits := bits.OnesCount32(p.near)
		hull, below, far = hull.Hull(p.hull), below+int(p.below), far+int(part.end-part.first)-visits
		if rd.spend(1 + visits); sorter.Surveys() && p.awaited|p.blocking() == 0 {
			sorter.AddSettled(g.ranked.terms[part.first:part.end])
		} else if visits > 0 {
			for rest := p.near; rest != 0; rest &= rest - 1 {
				rd.sortMember(r, g, p, int(part.first)+bits.TrailingZeros32(rest), rest&-rest)
			}
			near = sorter.Near()
		}
	}
	sorter.AddFar(below, far-below)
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
