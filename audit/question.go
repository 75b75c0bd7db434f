package main

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strings"
)

var (
	queryPattern   = regexp.MustCompile(`^(.*?\))(?: by \(([\w, ]+)\))?(?: *([<>]=?) *([^ )]+(?: \* \w+)?))?$`)
	operandPattern = regexp.MustCompile(`^ *(-?)\+? *(?:([\d.e-]+) \* )?(count|sum|min|max|avg|topk|bottomk|quantile)\((\w+)(?:\{([^}]*)\})?(?: ([*/] \w+))?(?: *([<>]=?) *([^ )]+(?: \* \w+)?))?(?: or ([<>]=?) *([^ )]+(?: \* \w+)?))?\)`)
	rankPattern    = regexp.MustCompile(`^((?:topk|bottomk|quantile)\()([\d.e-]+), *(.*)`)
	matcherPattern = regexp.MustCompile(`^ *(\w+)(!?=)"([^"]*)" *$`)
)

// A comparison with no operator is absent.
type comparison struct {
	operator string
	limit    float64
	// number, unless it is empty, has yet to multiply the limit. exact is nil unless one has.
	number string
	exact  *big.Rat
}

func (c comparison) passes(v float64) bool {
	if v == c.limit && c.exact != nil {
		return comparison{operator: c.operator}.passes(c.side(decimal(v)))
	}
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
	// A sensor counts if it passes test or otherSide.
	test, otherSide, decision comparison
	// rank is the first argument of a topk, a bottomk or a quantile.
	rank float64
	// weights is nil unless sums are added up or scaled, or the terms use each sensor's own numbers. scaled says that those are factors.
	weights      map[*sensor]float64
	exactWeights map[*sensor]*big.Rat
	ownTests     map[*sensor][]comparison
	scaled       bool
	members      []*sensor
	groups       map[string]*question
}

// parse understands the forms that workloads use.
func (g *grid) parse(text string, skipOutOfService bool) (*question, error) {
	name := fmt.Sprint(text, skipOutOfService)
	if q := g.questions[name]; q != nil {
		return q, nil
	}
	m := queryPattern.FindStringSubmatch(text)
	if m == nil {
		return nil, fmt.Errorf("cannot read the query %s", text)
	}
	q := &question{key: m[1], by: m[2], decision: readComparison(m[3], m[4])}
	if skipOutOfService {
		q.key += " in service"
	}
	if r := rankPattern.FindStringSubmatch(m[1]); r != nil {
		q.rank, m[1] = numberOr(r[2], math.NaN()), r[1]+r[3]
	}
	for rest := m[1]; rest != ""; {
		o := operandPattern.FindStringSubmatch(rest)
		if o == nil {
			return nil, fmt.Errorf("cannot read %s", rest)
		}
		if plain := o[0] == m[1] && strings.HasPrefix(text, o[3]) && o[6]+readComparison(o[7], o[8]).number+readComparison(o[9], o[10]).number == ""; !plain && q.weights == nil {
			q.weights, q.exactWeights, q.ownTests = map[*sensor]float64{}, map[*sensor]*big.Rat{}, map[*sensor][]comparison{}
		}
		if err := q.add(g, o, skipOutOfService); err != nil {
			return nil, err
		}
		rest = rest[len(o[0]):]
	}
	q.members = filter(q.members, func(s *sensor) bool { return q.weights == nil || q.scaled || q.weights[s] != 0 })
	if len(q.members) == 0 || (q.aggregate == "count") != (q.test.operator != "") || q.weights != nil && q.aggregate != "sum" && !q.scaled && len(q.ownTests) == 0 {
		return nil, fmt.Errorf("the query %s is a mistake", text)
	}
	if q.by != "" {
		q.groups = map[string]*question{}
		for _, s := range q.members {
			value := s.group(strings.Split(q.by, ","))
			if q.groups[value] == nil {
				q.groups[value] = q.over(q.by+"="+value, nil)
				q.groups[value].decision = q.decision.of(s)
			}
			q.groups[value].members = append(q.groups[value].members, s)
		}
	}
	q.decision = q.decision.of(q.members[0])
	g.questions[name] = q
	return q, nil
}

// add takes a match of operandPattern.
func (q *question) add(g *grid, m []string, skipOutOfService bool) error {
	q.aggregate, q.test, q.otherSide = m[3], readComparison(m[7], m[8]), readComparison(m[9], m[10])
	members, factor := g.byQuantity[m[4]], numberOr(m[1]+cmp.Or(m[2], "1"), 1)
	for _, matcher := range splitList(m[5]) {
		parts := matcherPattern.FindStringSubmatch(matcher)
		if parts == nil {
			return fmt.Errorf("cannot read the matcher %s", matcher)
		}
		members = filter(members, func(s *sensor) bool { return (s.cells[parts[1]] == parts[3]) == (parts[2] == "=") })
	}
	if members = filter(members, func(s *sensor) bool { return !skipOutOfService || !s.outOfService }); q.weights == nil {
		q.members = members
		return nil
	}
	for _, s := range members {
		if err := q.weigh(s, factor, m[6]); err != nil {
			return err
		}
	}
	return nil
}

// group joins the sensor's values of several labels as CSV does.
func (s *sensor) group(labels []string) string {
	var values []string
	for _, label := range labels {
		value := s.cells[strings.TrimSpace(label)]
		if len(labels) > 1 && strings.ContainsAny(value, `,"`) {
			value = `"` + strings.ReplaceAll(value, `"`, `""`) + `"`
		}
		values = append(values, value)
	}
	return strings.Join(values, ",")
}

// over is the same question of a named part of its sensors.
func (q *question) over(name string, members []*sensor) *question {
	part := *q
	part.key, part.members, part.by, part.groups = q.key+" "+name, members, "", nil
	return &part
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
func (q *question) term(s *sensor, v span) span {
	switch {
	case len(q.ownTests) > 0:
		return q.ownOutcome(s, v)
	case q.otherSide.operator != "":
		one, other := q.test.outcome(v), q.otherSide.outcome(v)
		return span{max(one.low, other.low), max(one.high, other.high)}
	case q.aggregate == "count":
		return q.test.outcome(v)
	}
	return q.weighted(s, v)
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
	if q.ranks() {
		return q.valueIn(q.rankingOf(func(s *sensor) span { return q.term(s, value(s)) }))
	}
	total := q.term(q.members[0], value(q.members[0]))
	for _, s := range q.members[1:] {
		total = q.join(total, q.term(s, value(s)))
	}
	return q.finish(total)
}

// tolerance is how far a bound may err: 10^-12 of the terms' sizes, which their limits stand in for.
func (q *question) tolerance() float64 {
	if q.aggregate == "count" {
		return 0
	}
	return 1e-12 * q.evaluate(func(s *sensor) span {
		return span{min(s.limits.low, -s.limits.high), max(-s.limits.low, s.limits.high)}
	}).high
}
