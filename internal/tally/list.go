package tally

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// Contender is a sensor that may pass a count's test, or hold the extreme.
type Contender struct {
	Sensor string
	Term   interval.Interval
}

// Contends reports whether a term may be listed. whole joins the terms of its set, or of any share of that.
func (a Arithmetic) Contends(term, whole interval.Interval) bool {
	if a.Extreme {
		return term.Lo <= whole.Hi
	}
	return term.Hi == 1
}

// List adds one set's sensors to a reply's lists. whole joins the set's terms, and all that contend must be given.
func (a Arithmetic) List(reply *api.Reply, contenders []Contender, whole interval.Interval) {
	certain, possible := len(reply.Certain), len(reply.Possible)
	if a.Question.Aggregate == query.Count {
		reply.Certain = slices.Grow(reply.Certain, max(0, min(int(whole.Lo), len(contenders))))
	}
	for _, c := range contenders {
		switch {
		case a.Extreme && c.Term.Hi <= whole.Lo, !a.Extreme && c.Term.Lo == 1:
			reply.Certain = append(reply.Certain, c.Sensor)
		case a.Contends(c.Term, whole):
			reply.Possible = append(reply.Possible, c.Sensor)
		}
	}
	if a.Extreme && len(reply.Certain) == certain && len(reply.Possible) == possible+1 { // the only contender
		reply.Certain, reply.Possible = append(reply.Certain, reply.Possible[possible]), reply.Possible[:possible]
	}
}
