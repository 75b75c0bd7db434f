package tally

import (
	"math"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/rank"
)

//msgp:vartuple Order Class
//msgp:ignore Classes

// Order is the tally of a question that ranks. No two numbers could stand for that, so it keeps the ends of the terms, in order.
// It stays small: a topk needs only its first few, and a quantile only counts those outside a focus. It is never changed once it is made.
type Order struct {
	Classes [classes]Class
	// A quantile's ends are told apart only within Focus. Rough is zero if they are exact there, and otherwise the width that was cut into buckets.
	Focus interval.Interval
	Rough float64
}

// Class is the terms of some sensors. Leaders is for a topk: the k with the lowest upper ends, and the k+1 with the lowest lower ends.
// The Ends of all the others then stand at +Inf. A spread has one leader from each partition, which is its outermost term.
type Class struct {
	Ends    rank.Ends
	Leaders []Contender
}

// Each sensor's term is in one of the first five classes. The others prove nothing.
const (
	// Settled sensors neither block nor await anything.
	Settled = iota
	Awaited
	// Late, Stuck and Spent sensors block. The late ones may yet be heard.
	Late
	Stuck
	Spent
	// Coming has what the awaited terms will be.
	Coming
	// Hoped has the same, and the late ones too, if each probe and each late sensor reads what is likeliest.
	Hoped
	// Guessed has where the settled, awaited and late sensors most likely are.
	Guessed
	classes
)

// Classes has a bit for each of some classes.
type Classes uint8

const (
	blockers Classes = 1<<Late | 1<<Stuck | 1<<Spent
	known            = 1<<Settled | 1<<Awaited | blockers
	expected         = 1<<Settled | 1<<Coming | blockers
)

// Everywhere is the focus that leaves nothing out.
var Everywhere = interval.Interval{Lo: math.Inf(-1), Hi: math.Inf(1)}

// join takes nil for no sensors.
func (o *Order) join(other *Order) *Order {
	if o == nil {
		return other
	}
	joined := &Order{Focus: o.Focus.Meet(other.Focus), Rough: max(o.Rough, other.Rough)}
	for i := range joined.Classes {
		joined.Classes[i] = o.Classes[i].join(&other.Classes[i])
	}
	return joined
}

func (c *Class) join(other *Class) Class {
	return Class{c.Ends.Join(other.Ends), slices.Concat(c.Leaders, other.Leaders)}
}

// Stuck is the order of the same sensors, once nothing more can be learned of them.
func (o *Order) Stuck() *Order {
	if o == nil {
		return nil
	}
	stuck := &Order{Focus: Everywhere} // No other focus can be had.
	for i := range o.Classes {
		if known>>i&1 == 1 {
			stuck.Classes[Stuck] = stuck.Classes[Stuck].join(&o.Classes[i])
		}
	}
	return stuck
}

// ends lists the lower ends of some classes with the upper ends of others.
func (o *Order) ends(lows, highs Classes) rank.Lists {
	lists := make(rank.Lists, 0, classes)
	for i := range o.Classes {
		if ends := &o.Classes[i].Ends; lows>>i&1 == 1 && len(ends.Lows) > 0 {
			lists = append(lists, ends.Lows)
		} else if highs>>i&1 == 1 && len(ends.Highs) > 0 {
			lists = append(lists, ends.Highs)
		}
	}
	return lists
}

// ranked bounds the question's value among the terms of some classes.
func (g Goal) ranked(o *Order, of Classes) interval.Interval {
	if g.spreads() {
		return g.spreadOf(o, of)
	}
	return g.Question.RankBounds(o.ends(of, 0), o.ends(0, of))
}

// leaders visits those of some classes.
func (o *Order) leaders(of Classes) func(func(*Contender) bool) {
	return func(yield func(*Contender) bool) {
		for i := range o.Classes {
			for j := 0; j < len(o.Classes[i].Leaders) && of>>i&1 == 1; j++ {
				if !yield(&o.Classes[i].Leaders[j]) {
					return
				}
			}
		}
	}
}

// spread is the most that any term of a topk has below a ceiling. Under the k-th lowest upper end, that is the greater of
// the widest listed term and the most by which one that is left out may beat a listed one. No other choice of k would do better.
func (o *Order) spread(of Classes, ceiling float64) (widest interval.Interval) {
	for c := range o.leaders(of) {
		if below := (interval.Interval{Lo: c.Term.Lo, Hi: min(c.Term.Hi, ceiling)}); below.Width() > widest.Width() {
			widest = below
		}
	}
	return widest
}

// looseness is as wide as the accuracy that the terms of some classes give.
func (g Goal) looseness(o *Order, of Classes) interval.Interval {
	if g.Question.Aggregate.Lists() {
		return o.spread(of, g.ranked(o, of).Hi)
	}
	return g.ranked(o, of)
}

// metIn reports whether the terms of some classes would answer the query. If it is over, rounding alone does not refuse it.
func (g Goal) metIn(o *Order, of Classes, over bool) bool {
	bounds := g.ranked(o, of)
	if !g.Question.Aggregate.Lists() {
		return g.MetBy(bounds)
	}
	spread, accuracy := o.spread(of, bounds.Hi), api.Within(g.allows(bounds))
	if !over || spread.Width() <= accuracy.Value {
		return spread.Width() <= accuracy.Value
	}
	// Rounding allows a term less the nearer it is to zero, so each one that is listed must fit by itself.
	return g.Question.Trim(spread, accuracy).Width() <= accuracy.Value &&
		!slices.ContainsFunc(g.best(o, of), func(x api.Listed) bool { return x.High-x.Low > accuracy.Value })
}

func (g Goal) allows(v interval.Interval) float64 { return g.Accuracy.Allows(v.Lo, v.Hi) }

// ListIsLoose reports whether a topk must be refused for its list, whatever its bounds are.
func (g Goal) ListIsLoose(t *Total, over bool) bool {
	return g.Question.Aggregate.Lists() && !g.metIn(t.Order, known, over)
}

// Expects reports whether the evidence that is on its way is likely to answer the query.
func (g Goal) Expects(a Arithmetic, t *Total) bool {
	if a.Ranked {
		return g.metIn(t.Order, expected, false)
	}
	return g.MetBy(t.ExpectedBounds(a))
}

// best is the list of a topk among some classes.
func (g Goal) best(o *Order, of Classes) []api.Listed {
	var all []Contender
	for c := range o.leaders(of) {
		all = append(all, *c)
	}
	slices.SortFunc(all, BestFirst)
	all = all[:min(len(all), g.Question.Rank.K)]
	accuracy, listed := api.Within(g.allows(g.ranked(o, of))), make([]api.Listed, len(all))
	for i, c := range all {
		// Only the end that plays no part in the order gives way to rounding.
		if a := ArithmeticOf(g.Question); g.Question.Trim(c.Value, accuracy) != c.Value {
			c.Value = a.Mirror(query.Narrowed(a.Mirror(c.Value).Negate(), accuracy.Value).Negate())
		}
		listed[i] = c.Listed()
	}
	return listed
}

// AddList gives the set that was last added to a reply its list, if the question is a topk.
func (g Goal) AddList(reply *api.Reply, t *Total) {
	switch {
	case !g.Question.Aggregate.Lists():
	case g.Question.Grouped:
		reply.Groups[len(reply.Groups)-1].Listed = g.best(t.Order, known)
	default:
		reply.Listed = g.best(t.Order, known)
	}
}

// addLeaders lists the sensors that are surely among the first k, however ties are broken in their favour, and those that may be.
// Any that is not given must lie wholly past k that are.
func (l *Lists) addLeaders(contenders []Contender) {
	lows, highs := make([]float64, len(contenders)), make([]float64, len(contenders))
	for i, c := range contenders {
		c.Term = l.Question.Blurred(c.Term)
		lows[i], highs[i] = c.Term.Lo, c.Term.Hi
	}
	slices.Sort(lows)
	slices.Sort(highs)
	for _, c := range contenders {
		c.Term = l.Question.Blurred(c.Term)
		mayBeat, _ := slices.BinarySearch(lows, c.Term.Hi)
		if c.Term.Lo < c.Term.Hi {
			mayBeat--
		}
		if beat, _ := slices.BinarySearch(highs, c.Term.Lo); mayBeat < l.Question.Rank.K {
			l.Reply.Certain = append(l.Reply.Certain, c.Sensor)
		} else if beat < l.Question.Rank.K {
			l.Reply.Possible = append(l.Reply.Possible, c.Sensor)
		}
	}
}

// withList gives the reachable part of a topk its list. It returns nil if that is too loose.
func (g Goal) withList(part *api.Reachable, t *Total) *api.Reachable {
	if !g.Question.Aggregate.Lists() {
		return part
	} else if !g.metIn(t.Order, 1<<Settled, true) {
		return nil
	}
	part.Listed = g.best(t.Order, 1<<Settled)
	return part
}
