package main

import (
	"fmt"
	"math"
	"regexp"
	"strings"
)

var (
	queryPattern   = regexp.MustCompile(`^(count|sum|min|max|avg)\((\w+)(?:\{(.*)\})?(?: *([<>]=?) *([^ )]+))?\)(?: by \((\w+)\))?(?: *([<>]=?) *(\S+))?$`)
	matcherPattern = regexp.MustCompile(`^ *(\w+)(!?=)"([^"]*)" *$`)
)

// A comparison with no operator is absent.
type comparison struct {
	operator string
	limit    float64
}

func (c comparison) passes(v float64) bool {
	if v == c.limit {
		return len(c.operator) == 2
	}
	return (v > c.limit) == (c.operator[0] == '>')
}

// outcome is 1 where all of v passes, 0 where none does, and otherwise both.
func (c comparison) outcome(v span) span {
	switch low, high := c.passes(v.low), c.passes(v.high); {
	case low && high:
		return span{1, 1}
	case low || high:
		return span{0, 1}
	}
	return span{}
}

func (c comparison) verdict(v span) string {
	return map[span]string{{1, 1}: "yes", {0, 0}: "no", {0, 1}: "unknown"}[c.outcome(v)]
}

type question struct {
	key, aggregate, by string // questions with the same key have the same true value
	test, decision     comparison
	members            []*sensor
	groups             map[string]*question
}

// parse understands the forms that workloads use.
func (g *grid) parse(text string) (*question, error) {
	if q := g.questions[text]; q != nil {
		return q, nil
	}
	m := queryPattern.FindStringSubmatch(text)
	if m == nil {
		return nil, fmt.Errorf("cannot read the query %s", text)
	}
	q := &question{
		key: strings.Join(m[1:6], " "), aggregate: m[1], by: m[6], members: g.byQuantity[m[2]],
		test:     comparison{m[4], numberOr(m[5], math.NaN())},
		decision: comparison{m[7], numberOr(m[8], math.NaN())},
	}
	for _, matcher := range splitList(m[3]) {
		parts := matcherPattern.FindStringSubmatch(matcher)
		if parts == nil {
			return nil, fmt.Errorf("cannot read the matcher %s", matcher)
		}
		q.members = filter(q.members, func(s *sensor) bool { return (s.cells[parts[1]] == parts[3]) == (parts[2] == "=") })
	}
	if len(q.members) == 0 || (q.aggregate == "count") != (q.test.operator != "") {
		return nil, fmt.Errorf("the query %s is a mistake", text)
	}
	if q.by != "" {
		q.groups = map[string]*question{}
		for _, s := range q.members {
			value := s.cells[q.by]
			if q.groups[value] == nil {
				q.groups[value] = q.over(q.by+"="+value, nil)
			}
			q.groups[value].members = append(q.groups[value].members, s)
		}
	}
	g.questions[text] = q
	return q, nil
}

// over is the same question of a named part of its sensors.
func (q *question) over(name string, members []*sensor) *question {
	return &question{key: q.key + " " + name, aggregate: q.aggregate, test: q.test, decision: q.decision, members: members}
}

func filter[T any](all []T, keep func(T) bool) (kept []T) {
	for _, item := range all {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

// term is what a sensor in v contributes.
func (q *question) term(v span) span {
	if q.aggregate == "count" {
		return q.test.outcome(v)
	}
	return v
}

func (q *question) join(a, b span) span {
	switch q.aggregate {
	case "min":
		return span{min(a.low, b.low), min(a.high, b.high)}
	case "max":
		return span{max(a.low, b.low), max(a.high, b.high)}
	}
	return span{a.low + b.low, a.high + b.high}
}

// finish turns all the joined terms into the aggregate.
func (q *question) finish(v span) span {
	if n := float64(len(q.members)); q.aggregate == "avg" {
		return span{v.low / n, v.high / n}
	}
	return v
}

func (q *question) evaluate(value func(*sensor) span) span {
	total := q.term(value(q.members[0]))
	for _, s := range q.members[1:] {
		total = q.join(total, q.term(value(s)))
	}
	return q.finish(total)
}

// tolerance is how far a bound may err: 10^-12 of the terms' sizes, which their limits stand in for.
func (q *question) tolerance() float64 {
	if q.aggregate == "count" {
		return 0
	}
	return 1e-12 * q.evaluate(func(s *sensor) span { return span{0, max(-s.limits.low, s.limits.high)} }).high
}
