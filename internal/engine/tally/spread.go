package tally

import (
	"math"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/rank"
)

//msgp:ignore outermost

// A spread is the highest term less the lowest. Its order needs no focus, since it keeps only the outermost ends of each class.

func (g Goal) spreads() bool { return g.Question.Aggregate == query.Spread }

// outermost gathers those. The ends that it drops are moved outward to the second, so each rank's bounds stay true.
type outermost struct {
	terms int
	// outer is the hull of all the terms, and second is that without the lowest lower end and the highest upper one.
	outer, second interval.Interval
	// inner is the lowest upper end and the highest lower one.
	inner query.Gap
	// widest is the term that begins lowest, and of those ends highest.
	widest interval.Interval
}

func (x *outermost) add(v interval.Interval) {
	if x.terms++; x.terms == 1 {
		x.outer, x.widest, x.inner, x.second = v, v, query.Gap{Lo: v.Hi, Hi: v.Lo}, interval.Interval{Lo: math.Inf(1), Hi: math.Inf(-1)}
		return
	}
	if v.Lo <= x.second.Lo {
		if v.Lo < x.widest.Lo || v.Lo == x.widest.Lo && v.Hi > x.widest.Hi {
			x.widest = v
		}
		x.outer.Lo, x.second.Lo = min(v.Lo, x.outer.Lo), max(v.Lo, x.outer.Lo)
	}
	if v.Hi > x.second.Hi {
		x.outer.Hi, x.second.Hi = max(v.Hi, x.outer.Hi), min(v.Hi, x.outer.Hi)
	}
	if v.Hi < x.inner.Lo {
		x.inner.Lo = v.Hi
	}
	if v.Lo > x.inner.Hi {
		x.inner.Hi = v.Lo
	}
}

func (x *outermost) class() (c Class) {
	if x.terms == 0 {
		return c
	}
	steps := func(first, others, last float64) (steps rank.Steps) {
		for _, s := range [...]rank.Step{{At: first, UpTo: 1}, {At: others, UpTo: x.terms - 1}, {At: last, UpTo: x.terms}} {
			if n := len(steps); n > 0 && steps[n-1].At == s.At {
				steps[n-1].UpTo = max(steps[n-1].UpTo, s.UpTo)
			} else if s.UpTo > steps.Len() {
				steps = append(steps, s)
			}
		}
		return steps
	}
	return Class{rank.Ends{Lows: steps(x.outer.Lo, x.second.Lo, x.inner.Hi), Highs: steps(x.inner.Lo, x.second.Hi, x.outer.Hi)}, []Contender{{Term: x.widest}}}
}

// extremes bounds the lowest and the highest term of some classes. They are beyond every term if there is none.
func (o *Order) extremes(of Classes) (bottom, top interval.Interval, terms int) {
	bottom, top = interval.Point(math.Inf(1)), interval.Point(math.Inf(-1))
	for i := range o.Classes {
		if lows, highs := o.Classes[i].Ends.Lows, o.Classes[i].Ends.Highs; of>>i&1 == 1 && len(lows) > 0 {
			bottom = interval.Interval{Lo: min(bottom.Lo, lows[0].At), Hi: min(bottom.Hi, highs[0].At)}
			top = interval.Interval{Lo: max(top.Lo, lows[len(lows)-1].At), Hi: max(top.Hi, highs[len(highs)-1].At)}
			terms += lows.Len()
		}
	}
	return bottom, top, terms
}

// spreadOf bounds the spread of some classes. A sensor that may be either the highest or the lowest cannot be both at once.
func (g Goal) spreadOf(o *Order, of Classes) interval.Interval {
	bottom, top, terms := o.extremes(of)
	if terms < 2 {
		return interval.Interval{}
	}
	least, hull := query.Gap{Lo: bottom.Hi, Hi: top.Lo}, query.Gap{Lo: bottom.Lo, Hi: top.Hi}
	for c := range o.leaders(of) {
		if c.Term == hull {
			whenHighest := g.Question.SpreadBounds(least, query.Gap{Lo: o.ends(of, 0).At(1), Hi: hull.Hi}, g.Accuracy)
			return whenHighest.Hull(g.Question.SpreadBounds(least, query.Gap{Lo: hull.Lo, Hi: o.ends(0, of).At(terms - 2)}, g.Accuracy))
		}
	}
	return g.Question.SpreadBounds(least, hull, g.Accuracy)
}

// aimAtSpread narrows the highest and the lowest of the open terms, which share one width.
func (m *aiming) aimAtSpread(t *Total) {
	bottom, top, _ := m.extremes(m.open)
	width := m.sureWidth(bottom, top)
	if likely := m.rankWanted(t); m.guessing && width < likely && likely < bottom.Width()+top.Width() {
		width = likely
	}
	const rounding = 1e-14
	width = max(0, width-rounding*max(top.Hi, -bottom.Lo))
	m.addWindow(top, max(width/2, width-bottom.Width()))
	m.addWindow(bottom, max(width/2, width-top.Width()))
}

// sureWidth gives the answer if there is one, and otherwise a tight refusal with its reachable part.
func (m *aiming) sureWidth(bottom, top interval.Interval) float64 {
	reachable := m.spreadOf(m.Order, m.open)
	fixedBottom, fixedTop, _ := m.extremes(m.fixed)
	// The bounds will hold this, wherever in their terms the open sensors are.
	taken := interval.Interval{
		Lo: max(top.Hi, fixedTop.Lo) - min(bottom.Lo, fixedBottom.Hi),
		Hi: max(fixedTop.Hi-bottom.Hi, top.Lo-fixedBottom.Lo, top.Lo-bottom.Hi, m.spreadOf(m.Order, m.fixed).Hi),
	}
	switch refused, between := m.refusedBy(taken), fixedTop.Hi <= top.Lo && fixedBottom.Lo >= bottom.Hi; {
	case m.Question.Decision == nil && (refused || between):
		return m.allows(reachable)
	case m.Question.Decision != nil && refused && m.MetBy(reachable):
		return math.Inf(1)
	}
	return 0
}

// widenSpread keeps the lower bound that the other sensors prove.
func (u Unheard) widenSpread(t *Total, bounds interval.Interval) interval.Interval {
	wide := interval.Interval{Hi: math.Inf(1)}
	if bottom, top, _ := t.Order.extremes(known); u.Terms.Lo < top.Lo && u.Terms.Hi > bottom.Hi {
		wide.Lo = bounds.Lo
	}
	return wide
}
