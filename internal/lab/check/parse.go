package check

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
)

// question is a parsed query.
type question struct {
	aggregate string
	// selector is the text that picks the sensors.
	selector string
	quantity string
	matchers []matcher
	by       string
	// test is a count's comparison of each sensor, and decision the comparison of the aggregate.
	test, decision comparison
}

type matcher struct {
	label string
	// equals is set for a matcher that accepts only that value.
	equals  string
	accepts func(value string) bool
}

// comparison is absent if its operator is empty.
type comparison struct {
	operator string
	limit    float64
}

func (c comparison) holds(v float64) bool {
	switch c.operator {
	case ">":
		return v > c.limit
	case ">=":
		return v >= c.limit
	case "<":
		return v < c.limit
	default:
		return v <= c.limit
	}
}

// verdict is what an interval proves about the comparison.
func (c comparison) verdict(low, high float64) string {
	switch atLow := c.holds(low); {
	case atLow != c.holds(high):
		return "unknown"
	case atLow:
		return "yes"
	default:
		return "no"
	}
}

const (
	namePattern       = `[^\s(){}<>=!~,"]+`
	quotedPattern     = `"(?:[^"\\]|\\.)*"`
	byPattern         = `(?:by\s*\(\s*(` + namePattern + `)\s*\)\s*)?`
	comparisonPattern = `(?:([<>]=?)\s*([^\s)]+)\s*)?`
)

var (
	queryPattern = regexp.MustCompile(`^\s*(count|sum|avg|min|max)\s*` + byPattern +
		`\(\s*(` + namePattern + `)\s*(?:\{((?:[^"}]|` + quotedPattern + `)*)\}\s*)?` + comparisonPattern + `\)\s*` +
		byPattern + comparisonPattern + `$`)
	matcherPattern = regexp.MustCompile(`^\s*(` + namePattern + `)\s*(=~|!~|!=|=)\s*(` + quotedPattern + `)\s*,?\s*`)
)

func parse(text string) (*question, error) {
	m := queryPattern.FindStringSubmatch(text)
	if m == nil {
		return nil, errors.New("it is not an aggregate of a selector")
	}
	q := &question{aggregate: m[1], by: m[2] + m[7], quantity: m[3], selector: m[3] + "{" + m[4] + "}"}
	var bad [3]error
	q.matchers, bad[0] = parseMatchers(m[4])
	q.test, bad[1] = parseComparison(m[5], m[6])
	q.decision, bad[2] = parseComparison(m[8], m[9])
	if err := errors.Join(bad[:]...); err != nil {
		return nil, err
	}
	if (q.aggregate == "count") != (q.test.operator != "") {
		return nil, errors.New("a count, and only a count, compares each sensor")
	}
	return q, nil
}

func parseComparison(operator, limit string) (comparison, error) {
	if operator == "" {
		return comparison{}, nil
	}
	value, err := strconv.ParseFloat(limit, 64)
	return comparison{operator, value}, err
}

func parseMatchers(text string) ([]matcher, error) {
	var matchers []matcher
	for text != "" {
		m := matcherPattern.FindStringSubmatch(text)
		if m == nil {
			return nil, fmt.Errorf("%q is not a label matcher", text)
		}
		next, err := newMatcher(m[1], m[2], m[3])
		if err != nil {
			return nil, err
		}
		matchers, text = append(matchers, next), text[len(m[0]):]
	}
	return matchers, nil
}

func newMatcher(label, operator, quoted string) (matcher, error) {
	want, err := strconv.Unquote(quoted)
	if err != nil {
		return matcher{}, fmt.Errorf("label value %s: %w", quoted, err)
	}
	switch operator {
	case "=":
		return matcher{label, want, func(v string) bool { return v == want }}, nil
	case "!=":
		return matcher{label, "", func(v string) bool { return v != want }}, nil
	}
	whole, err := regexp.Compile(`^(?s:` + want + `)$`)
	return matcher{label, "", func(v string) bool { return whole.MatchString(v) == (operator == "=~") }}, err
}
