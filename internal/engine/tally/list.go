package tally

import (
	"cmp"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// Contender is a sensor that may pass a count's test, or hold the extreme.
type Contender struct {
	Sensor string
	Term   interval.Interval
	// Value is what a list says of it. Past is how far that surely is beyond a count's threshold, or towards the extreme.
	Value interval.Interval
	Past  float64
}

// Contender describes a sensor that is known to lie in have.
func (a Arithmetic) Contender(sensor int32, id string, have interval.Interval) Contender {
	term := a.Term(sensor, have)
	if a.Question.Aggregate != query.Count {
		return a.contenderAt(id, term)
	}
	value, past := a.Question.Past(sensor, have)
	return Contender{id, term, value, past}
}

func (a Arithmetic) contenderAt(id string, term interval.Interval) Contender {
	value := a.Question.Outward(a.Mirror(term))
	return Contender{id, term, value, -a.Mirror(value).Hi}
}

// BestFirst is the order of a list.
func BestFirst(x, y Contender) int {
	if x.Past != y.Past {
		return cmp.Compare(y.Past, x.Past)
	}
	return cmp.Compare(x.Sensor, y.Sensor)
}

// Listed is the contender as a client is told it.
func (c Contender) Listed() api.Listed {
	return api.Listed{ID: c.Sensor, Low: c.Value.Lo, High: c.Value.Hi}
}

// Contends reports whether a term may be listed. whole joins the terms of its set, or of any share of that.
func (a Arithmetic) Contends(term, whole interval.Interval) bool {
	if a.Extreme {
		return a.Question.Blurred(term).Lo <= a.Question.Blurred(whole).Hi
	}
	return term.Hi == 1
}

// Lists makes a reply's lists of sensors, set by set.
type Lists struct {
	Arithmetic
	Reply *api.Reply
	// kept has all that may yet be listed with their values. Once it has been cut, bar is the last that had room.
	kept []place
	bar  *place
}

// place is a contender's claim to be listed. The sensor that leads each group of a min or a max has room before any other.
type place struct {
	Contender
	set   int
	leads bool
}

func strongestFirst(x, y place) int {
	switch {
	case x.leads == y.leads:
		return BestFirst(x.Contender, y.Contender)
	case x.leads:
		return -1
	}
	return 1
}

// keep takes little time for most of a long list, since a planner cannot pause here.
func (l *Lists) keep(p place) {
	if l.bar != nil && strongestFirst(p, *l.bar) > 0 {
		return
	}
	if l.kept = append(l.kept, p); len(l.kept) == 2*api.MaxListed {
		l.cut()
	}
}

func (l *Lists) cut() {
	if len(l.kept) > api.MaxListed {
		slices.SortFunc(l.kept, strongestFirst)
		l.kept, l.bar = l.kept[:api.MaxListed], new(l.kept[api.MaxListed-1])
	}
}

// Finish gives the reply the values of the best sensors that were added, and every listed sensor the labels that are to be shown.
func (l *Lists) Finish(show []string) {
	l.cut()
	slices.SortFunc(l.kept, func(x, y place) int { return BestFirst(x.Contender, y.Contender) })
	for _, p := range l.kept {
		listed := p.Listed()
		listed.Group = l.Question.Sets[p.set].Value
		l.Reply.Listed = append(l.Reply.Listed, listed)
	}
	l.Question.Show(l.Reply, show)
}

// Add takes one set's sensors. whole joins the set's terms, and all that contend must be given.
func (l *Lists) Add(set int, contenders []Contender, whole interval.Interval) {
	a, reply, leader := l.Arithmetic, l.Reply, ""
	if a.Ranked {
		l.addLeaders(contenders)
		return
	}
	if a.Extreme && len(contenders) > 0 {
		leader = slices.MinFunc(contenders, BestFirst).Sensor
	}
	certain, possible := len(reply.Certain), len(reply.Possible)
	if a.Question.Aggregate == query.Count {
		reply.Certain = slices.Grow(reply.Certain, max(0, min(int(whole.Lo), len(contenders))))
	}
	for _, c := range contenders {
		switch {
		case a.Extreme && a.Question.Blurred(c.Term).Hi <= a.Question.Blurred(whole).Lo, !a.Extreme && c.Term.Lo == 1:
			reply.Certain = append(reply.Certain, c.Sensor)
		case a.Contends(c.Term, whole):
			reply.Possible = append(reply.Possible, c.Sensor)
		default:
			continue
		}
		l.keep(place{c, set, c.Sensor == leader})
	}
	if a.Extreme && len(reply.Certain) == certain && len(reply.Possible) == possible+1 { // the only contender
		reply.Certain, reply.Possible = append(reply.Certain, reply.Possible[possible]), reply.Possible[:possible]
	}
}
