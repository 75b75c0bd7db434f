package tally

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/rank"
)

//msgp:vartuple Aim Window
//msgp:ignore Outlook aiming

// Aim says which sensors a question that ranks needs probed. Each partition can act on it with only its own sensors in view.
type Aim struct {
	// Windows suffice whatever the probes read.
	Windows []Window
	// Scouting and Bars will most likely suffice. If there are any, the Windows are only for the sensors that cannot wait for another batch.
	Scouting []Window
	Bars     []rank.Bar
}

// Window catches the terms that have over Width within it. A rank that is known to lie in a window would be the same if
// every term were cut off at its edges. So once no term is caught, the rank is known to within Width.
type Window struct {
	interval.Interval
	Width float64
}

// Catches reports whether a term must be narrowed.
func (w Window) Catches(term interval.Interval) bool { return term.Meet(w.Interval).Width() > w.Width }

// Catches reports whether any of the windows does.
func (aim *Aim) Catches(term interval.Interval) bool {
	return slices.ContainsFunc(aim.Windows, func(w Window) bool { return w.Catches(term) })
}

// Concerns reports whether the aim may want a term narrowed.
func (aim *Aim) Concerns(term interval.Interval) bool {
	return aim.Catches(term) || aim.StraddledBy(term) ||
		slices.ContainsFunc(aim.Scouting, func(w Window) bool { return term.Lo <= w.Hi && term.Width() > w.Width })
}

// StraddledBy reports whether any of the bars is.
func (aim *Aim) StraddledBy(term interval.Interval) bool {
	return slices.ContainsFunc(aim.Bars, func(b rank.Bar) bool { return b.StraddledBy(term) })
}

// IsEmpty reports whether the aim wants no probe.
func (aim *Aim) IsEmpty() bool { return len(aim.Windows) == 0 && !aim.Guesses() }

// Standing is the windows that hold for every sensor until the next aim.
func (aim *Aim) Standing() []Window {
	if aim.Guesses() {
		return nil
	}
	return aim.Windows
}

// Guesses reports whether the aim rests on where the sensors most likely are.
func (aim *Aim) Guesses() bool { return len(aim.Scouting)+len(aim.Bars) > 0 }

// Likely is how many of an order's sensors straddle a bar, and are likely to be on its wanted side.
func (o *Order) Likely(b rank.Bar) int {
	const open = 1<<Settled | 1<<Hoped
	if b.Upper {
		return max(0, b.Within(o.ends(1<<Guessed, 0))-b.Within(o.ends(0, open)))
	}
	return max(0, b.Within(o.ends(0, 1<<Guessed))-b.Within(o.ends(open, 0)))
}

// Outlook is how much an aim may take on trust.
type Outlook uint8

const (
	// Guessing takes every sensor to be about where it was last read.
	Guessing Outlook = iota
	// Doubting does too, but makes sure of the sensors that could not be probed later.
	Doubting
	// Hoping does so only for the sensors that are late or being probed. It follows a guess that found nothing to probe.
	Hoping
	// Wary is for the last batch. It guesses only among so many sensors that their luck evens out, and takes spares.
	Wary
	// Sure takes nothing on trust.
	Sure
)

// LastCall is when a round stops guessing and hoping. That leaves half its time, and leaves it the evidence about its instant.
func LastCall(instant, replyBy clock.Time) clock.Time {
	return instant.Add(min(replyBy.Sub(instant)/2, 2*time.Second))
}

// Guesses that have fallen short in misleading batches are most likely all wrong in one way, as they are when a grid's frequency has moved.
const misleading = 6

// OutlookAt is the most that a round may take on trust after so many batches, and until when.
func OutlookAt(now, instant, replyBy clock.Time, batches int, hurried bool) (Outlook, clock.Time) {
	switch lastCall, misled := LastCall(instant, replyBy), batches >= misleading; {
	case hurried || misled && now >= lastCall:
		return Sure, clock.Never
	case misled:
		return Doubting, lastCall
	case now < lastCall:
		return Guessing, lastCall
	}
	return Wary, clock.Never
}

// aiming is one query's view of an order.
type aiming struct {
	Goal
	*Order
	*Aim
	// open is the sensors that probes may narrow, and fixed the others.
	open, fixed              Classes
	guessing, doubting, wary bool
}

// Of manyLate sensors most will be heard after all, and making up for every one would take a probe of all that are near a quantile.
const manyLate = 30

// Extend adds what the query needs to an aim.
func (g Goal) Extend(aim *Aim, t *Total, outlook Outlook) {
	if late := t.Order.Classes[Late].Ends.Lows.Len(); outlook == Wary && late >= manyLate && g.Question.Aggregate == query.Quantile {
		outlook = Guessing
	}
	m := aiming{Goal: g, Order: t.Order, Aim: aim, open: 1<<Settled | 1<<Hoped, fixed: 1<<Stuck | 1<<Spent, guessing: outlook <= Doubting, doubting: outlook == Doubting, wary: outlook == Wary}
	if outlook >= Wary {
		m.open, m.fixed = 1<<Settled|1<<Coming, blockers
	}
	switch {
	case len(m.ends(m.open, 0)) == 0 || g.metIn(m.Order, m.open|m.fixed, false):
	case g.spreads():
		m.aimAtSpread(t)
	case g.Question.Aggregate.Lists():
		m.aimAtLeaders()
	default:
		// A guess that the blockers are too wide is no reason to refuse.
		if m.aimAtQuantile(); m.guessing && !aim.Guesses() {
			m.guessing = false
			m.aimAtQuantile()
		}
	}
}

func (m *aiming) addWindow(v interval.Interval, width float64) {
	if w := (Window{v, width}); v.Width() > width && !slices.Contains(m.Windows, w) {
		m.Windows = append(m.Windows, w)
	}
}

// reach holds the terms that the question's value is made of, wherever they lie between some lower and some upper ends.
// A quantile is made of two, which may both lie outside its bounds.
func (g Goal) reach(lows, highs rank.Lists) interval.Interval {
	place := g.Question.Place(lows.Len())
	return interval.Interval{Lo: lows.At(place.Index), Hi: highs.At(place.Last())}
}

func (g Goal) reachIn(o *Order, of Classes) interval.Interval {
	return g.reach(o.ends(of, 0), o.ends(0, of))
}

// taken is what the bounds would still hold if some sensors were exact, wherever in their terms they are. Its ends may be crossed.
func (g Goal) taken(o *Order, exact, fixed Classes) interval.Interval {
	return interval.Interval{Lo: g.Question.AtRank(o.ends(fixed, exact)), Hi: g.Question.AtRank(o.ends(exact, fixed))}
}

// refusedBy reports whether no interval that holds v would answer the query.
func (m *aiming) refusedBy(v interval.Interval) bool {
	return v.Lo <= v.Hi && !m.MetBy(m.Question.Trim(v, m.Accuracy))
}

// tightenEnds aims at both ends of a refusal, if it may be more than the accuracy wider than the blockers make it.
func (m *aiming) tightenEnds(allowed float64) {
	outer, taken := m.ranked(m.Order, m.open|m.fixed), m.taken(m.Order, m.open, m.fixed)
	if outer.Width()-max(0, taken.Width()) <= allowed {
		return
	}
	if !m.addBars(m.fixed, m.fixed, m.fixed, 0.5) {
		m.addWindow(m.reach(m.ends(m.open|m.fixed, 0), m.ends(m.fixed, m.open)), allowed/2)
	}
	if !m.addBars(m.fixed, 0, 0, 0.5) {
		m.addWindow(m.reach(m.ends(m.open, m.fixed), m.ends(0, m.open|m.fixed)), allowed/2)
	}
}

func (m *aiming) aimAtLeaders() {
	outer := m.ranked(m.Order, m.open|m.fixed)
	ceiling, allowed, counted := outer.Hi, m.allows(outer), m.fixed
	// A percentage allows more or less, as the value turns out.
	most := max(m.allows(interval.Point(outer.Lo)), m.allows(interval.Point(outer.Hi)))
	switch blocked := m.spread(m.fixed, ceiling); {
	case m.Question.Trim(blocked, api.Within(most)).Width() > most:
		// Only k sensors that are nearly as low as the lowest wide blocker could still give an answer.
		enough := math.Inf(1)
		for c := range m.leaders(m.fixed) {
			if c.Term.Width() > most {
				enough = min(enough, c.Term.Lo)
			}
		}
		if m.Question.AtRank(m.ends(m.open, m.fixed)) <= enough+most {
			m.addWindow(interval.Interval{Lo: enough + allowed, Hi: math.Nextafter(enough+most, math.Inf(1))}, 0)
		}
		reachable := m.ranked(m.Order, m.open)
		ceiling, allowed, counted = max(ceiling, reachable.Hi), m.allows(reachable), 0
		m.tightenEnds(allowed)
	case m.Question.Trim(blocked, api.Within(allowed)).Width() > allowed:
		m.addWindow(outer, 0)
	}
	if m.spread(m.open, ceiling).Width() <= allowed {
		return
	}
	m.addWindow(interval.Interval{Lo: math.Inf(-1), Hi: ceiling}, allowed)
	if likely := m.Question.AtRank(m.ends(0, 1<<Guessed|counted)); m.guessing && likely < ceiling {
		m.Scouting = append(m.Scouting, Window{interval.Interval{Lo: math.Inf(-1), Hi: likely}, max(allowed, m.allowsNear(likely))})
	}
}

// allowsNear is a width that the accuracy allows any interval which holds v.
func (g Goal) allowsNear(v float64) float64 {
	width := g.allows(interval.Point(v))
	return g.allows(interval.Interval{Lo: v - width, Hi: v + width})
}

func (m *aiming) aimAtQuantile() {
	outer, taken := m.ranked(m.Order, m.open|m.fixed), m.taken(m.Order, m.open, m.fixed)
	if m.guessing {
		taken = m.taken(m.Order, 1<<Guessed, m.fixed)
	}
	if !m.refusedBy(taken) {
		window, width := m.reachIn(m.Order, m.open|m.fixed), m.allows(outer)
		// A blocker within the window may take any part of the accuracy.
		if m.Question.Decision != nil || m.ends(m.fixed, 0).UpTo(math.Nextafter(window.Hi, math.Inf(-1))) > m.ends(0, m.fixed).UpTo(window.Lo) {
			width = 0
		}
		if !m.addBars(m.fixed, m.fixed, 0, 1) {
			m.addWindow(window, width)
		}
		return
	}
	reachable := m.ranked(m.Order, m.open)
	if !m.MetBy(reachable) && !m.addBars(0, 0, 0, 1) {
		m.addWindow(m.reachIn(m.Order, m.open), m.allows(reachable))
	}
	if m.Question.Decision == nil {
		m.tightenEnds(m.allows(reachable))
	}
}

// A quantile's slack is cut into slackParts, to be shared between its two sides. Each gets at least fewestParts, since the value between them is only a guess.
// The parts must be finer than the room that shaped bands leave, or the bars could miss the places where most bands end.
const slackParts, fewestParts = 50, 5

// addBars brings a quantile to a share of its accuracy, beside some fixed sensors. Those in lowBelow stand at their lower ends in its lower bound,
// and those in lowAbove in its upper. It takes the bars that need the fewest probes, and reports whether they are safe enough to need no window.
func (m *aiming) addBars(fixed, lowBelow, lowAbove Classes, share float64) (safe bool) {
	if !m.guessing && !m.wary || m.Question.Aggregate.Lists() {
		return false
	}
	lows, highs := m.ends(m.open|lowBelow, fixed&^lowBelow), m.ends(lowAbove, m.open|fixed&^lowAbove)
	place := m.Question.Place(lows.Len())
	// The guesses always have the late sensors, even where the bounds leave those out.
	fixed, lowBelow, lowAbove = fixed&^(1<<Late), lowBelow&^(1<<Late), lowAbove&^(1<<Late)
	lowGuesses, highGuesses := m.ends(1<<Guessed|lowBelow, fixed&^lowBelow), m.ends(lowAbove, 1<<Guessed|fixed&^lowAbove)
	among := rank.Place{Index: min(m.Question.Place(lowGuesses.Len()).Index, lowGuesses.Len()-1-place.Last()+place.Index), Past: place.Past}
	lower, upper := among.Around(lowGuesses), among.Around(highGuesses)
	likely := interval.Interval{Lo: place.Between(lower), Hi: place.Between(upper)}
	barsAt := func(under, over float64) (bars [4]rank.Bar, need int) {
		bars = [...]rank.Bar{
			{At: lower.Lo - under, Need: lows.Len() - place.Index}, {At: upper.Hi + over, Upper: true, Need: place.Last() + 1},
			{At: lower.Hi - under, Need: lows.Len() - place.Last()}, {At: upper.Lo + over, Upper: true, Need: place.Index + 1},
		}
		for i, ends := range [...]rank.Lists{lows, highs, lows, highs} {
			bars[i].Need -= bars[i].Within(ends)
			need += max(0, bars[i].Need)
		}
		return bars, need
	}
	const rounding = 1e-9
	var best [4]rank.Bar
	switch d := m.Question.Decision; {
	case d == nil:
		slack, least := max(0, share*m.allowsNear(likely.Mid())*(1-rounding)-likely.Width()), math.MaxInt
		for i := range slackParts - 2*fewestParts + 1 {
			split := 0.5 + float64((i+1)/2*(i%2*2-1))/slackParts // from the middle outward
			if bars, need := barsAt(split*slack, (1-split)*slack); need < least {
				best, least = bars, need
			}
		}
	case d.Limit < likely.Lo:
		best, _ = barsAt((likely.Lo-d.Limit)*(1-rounding), math.Inf(1))
	case d.Limit > likely.Hi:
		best, _ = barsAt(math.Inf(1), (d.Limit-likely.Hi)*(1-rounding))
	default:
		best, _ = barsAt(0, 0)
	}
	needed := slices.DeleteFunc(best[:], func(b rank.Bar) bool { return b.Need <= 0 })
	safe = len(needed) > 0 && !m.doubting && !slices.ContainsFunc(needed, func(b rank.Bar) bool { return m.Likely(b) < withSpares(b.Need) })
	for _, b := range needed {
		if m.wary {
			b.Need = withSpares(b.Need)
		}
		if (safe || m.guessing) && !slices.Contains(m.Bars, b) {
			m.Bars = append(m.Bars, b)
		}
	}
	return safe
}

// withSpares is enough sensors to meet a need, even if some are late or were guessed wrongly.
func withSpares(need int) int { return need + need/4 + 3 }

// Level is where the question's value most likely is, among the sensors that can be heard.
func (g Goal) Level(t *Total) float64 {
	lows, highs := t.Order.ends(1<<Guessed, 0), t.Order.ends(0, 1<<Guessed)
	if len(lows) == 0 {
		return g.ranked(t.Order, known).Mid()
	} else if g.spreads() {
		return g.spreadOf(t.Order, 1<<Guessed).Mid()
	}
	return interval.Interval{Lo: g.Question.AtRank(lows), Hi: g.Question.AtRank(highs)}.Mid()
}

// rankWanted is Wanted for a question that ranks.
func (g Goal) rankWanted(t *Total) float64 {
	if d := g.Question.Decision; d != nil && g.spreads() {
		return decisionShare / 2 * math.Abs(g.Level(t)-d.Limit) // As for a max, the width may be all on one side.
	} else if d != nil {
		return decisionShare * math.Abs(g.Level(t)-d.Limit)
	}
	return g.allowsNear(g.Level(t))
}

// InTheWay catches the blockers that keep the query from an answer.
func (g Goal) InTheWay(t *Total) Window {
	if g.spreads() {
		return Window{Everywhere, g.rankWanted(t) / 2}
	}
	doubt := Window{g.reachIn(t.Order, expected), g.rankWanted(t)}
	if g.Question.Aggregate.Lists() {
		doubt.Lo = math.Inf(-1)
	}
	return doubt
}

// rankTarget is the width that the sensors near a boundary may take.
func (g Goal) rankTarget(t *Total) float64 {
	if g.metIn(t.Order, expected, false) {
		return math.Inf(1)
	}
	if d := g.Question.Decision; d != nil {
		return math.Abs(g.Level(t) - d.Limit)
	}
	return g.rankWanted(t)
}

// spentWidth is how much the spent sensors are likely to add.
func (g Goal) spentWidth(o *Order) float64 {
	const others = 1<<Guessed | 1<<Stuck
	if g.spreads() {
		return max(0, g.spreadOf(o, others|1<<Spent).Width()-g.spreadOf(o, others).Width())
	}
	at := func(lows, highs Classes) float64 { return g.Question.AtRank(o.ends(lows, highs)) }
	if g.Question.Aggregate.Lists() {
		return o.spread(1<<Spent, at(0, others|1<<Spent)).Width()
	}
	return max(at(others, 1<<Spent)-at(others|1<<Spent, 0), at(0, others|1<<Spent)-at(1<<Spent, others))
}

// A focus reaches one margin past what it must hold. It is drawn again once it is sharpen margins wide.
const sharpen = 8

// Strictest is the goal that needs the narrowest width of a question that ranks.
func Strictest(goals []Goal, t *Total) Goal {
	return slices.MinFunc(goals, func(x, y Goal) int { return cmp.Compare(x.rankWanted(t), y.rankWanted(t)) })
}

// Refocus returns the focus that a quantile's order needs for some goals, and reports whether its own will not do.
// A refusal must be exact, and also needs to tell apart what is only awaited.
func Refocus(goals []Goal, t *Total, refusing bool) (focus interval.Interval, needed bool) {
	if goals[0].Question.Aggregate != query.Quantile {
		return Everywhere, false
	}
	g, o := Strictest(goals, t), t.Order
	focus = g.inQuestion(t)
	margin := max(focus.Width(), g.rankWanted(t))
	if refusing {
		focus, margin = g.holding(focus, o, known, 1<<Settled), 0
	}
	return interval.Interval{Lo: focus.Lo - margin, Hi: focus.Hi + margin}, focus.Meet(o.Focus) != focus || o.Rough > sharpen*margin
}

// NextFocus is the one that the next round of a quantile should begin with, if it wants a width.
func (g Goal) NextFocus(t *Total, wanted float64) interval.Interval {
	focus, _ := Refocus([]Goal{{g.Question, api.Within(wanted)}}, t, false)
	return focus
}

// inQuestion holds the bounds that a quantile expects, both with its blockers and without them.
func (g Goal) inQuestion(t *Total) interval.Interval {
	if t.Blockers == 0 {
		return g.reachIn(t.Order, expected)
	}
	return g.holding(g.reachIn(t.Order, expected), t.Order, 1<<Settled|1<<Coming, 1<<Settled|1<<Hoped)
}

func (g Goal) holding(v interval.Interval, o *Order, each ...Classes) interval.Interval {
	for _, of := range each {
		if len(o.ends(of, 0)) > 0 {
			v = v.Hull(g.reachIn(o, of))
		}
	}
	return v
}

// AimAlone brings some of a question's sensors to a width that will do whatever the others read.
func (a Arithmetic) AimAlone(t *Total, width float64) *Aim {
	w := Window{Everywhere, width}
	if a.Question.Aggregate.Lists() {
		w.Hi = t.Order.ends(0, expected).At(a.Question.Rank.K - 1)
	} else if a.Question.Aggregate == query.Spread {
		w.Width /= 2
	}
	return &Aim{Windows: []Window{w}}
}
