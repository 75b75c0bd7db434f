package check

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// question is a parsed query.
type question struct {
	aggregate string
	// selector is the text that picks the sensors, and says what each adds if that is not plain.
	selector string
	operands []operand
	// rank is the first argument of a topk, a bottomk or a quantile.
	rank float64
	// by is labels, separated by commas.
	by string
	// test is a count's comparison of each sensor, and otherSide its second one. decision is the comparison of the aggregate.
	test, otherSide, decision comparison
}

// operand is one of the sums that are added up, or the whole of any other question.
type operand struct {
	factor   float64
	quantity string
	matchers []matcher
	// number, unless it is empty, is each sensor's own factor or divisor.
	number  string
	divides bool
}

func (q *question) weighted() bool { return len(q.operands) > 1 || q.operands[0].factor != 1 }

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
	// number, unless it is empty, multiplies the limit. exact is nil until that has been done for some sensor.
	number string
	exact  *big.Rat
}

func (c comparison) holds(v float64) bool {
	if c.exact != nil && v == c.limit {
		return c.holdsExactly(decimal(v))
	}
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
	numberPattern     = `([-+]?[\d.]+(?:[eE][-+]?\d+)?)`
	byPattern         = `(?:by\s*\(([^)]+)\)\s*)?`
	comparisonPattern = `(?:([<>]=?)\s*([^\s)*]+(?:\s*\*\s*[^\s)]+)?)\s*)?`
	scalingPattern    = `(?:([*/])\s*(\w+)\s*)?`
)

var (
	operandPattern = regexp.MustCompile(`^\s*([-+]?)\s*(?:` + numberPattern + `\s*\*\s*)?(count|sum|avg|min|max|topk|bottomk|quantile|spread)\s*` + byPattern +
		`\(\s*(` + namePattern + `)\s*(?:\{((?:[^"}]|` + quotedPattern + `)*)\}\s*)?` + scalingPattern + comparisonPattern + `(?:or\s*` + comparisonPattern + `)?\)\s*` +
		byPattern + `(?:\*\s*` + numberPattern + `\s*)?` + byPattern)
	rankPattern     = regexp.MustCompile(`^(\s*(?:topk|bottomk|quantile)\s*` + byPattern + `\()\s*` + numberPattern + `\s*,`)
	decisionPattern = regexp.MustCompile(`^` + comparisonPattern + `$`)
	matcherPattern  = regexp.MustCompile(`^\s*(` + namePattern + `)\s*(=~|!~|!=|=)\s*(` + quotedPattern + `)\s*,?\s*`)
)

func parse(text string) (*question, error) {
	q := new(question)
	if m := rankPattern.FindStringSubmatch(text); m != nil {
		q.rank, _ = strconv.ParseFloat(m[3], 64)
		q.selector, text = m[3], m[1]+text[len(m[0]):]
	}
	for m := operandPattern.FindStringSubmatch(text); m != nil; m = operandPattern.FindStringSubmatch(text) {
		if err := q.addOperand(m); err != nil {
			return nil, err
		}
		text = text[len(m[0]):]
	}
	m := decisionPattern.FindStringSubmatch(text)
	if m == nil || q.operands == nil {
		return nil, errors.New("it is not an aggregate of a selector")
	}
	if (q.aggregate == "count") != (q.test.operator != "") {
		return nil, errors.New("a count, and only a count, compares each sensor")
	}
	var err error
	q.decision, err = parseComparison(m[1], m[2])
	q.selector += q.decision.number
	return q, err
}

// addOperand takes a match of operandPattern.
func (q *question) addOperand(m []string) error {
	o := operand{quantity: m[5], number: m[8], divides: m[7] == "/"}
	q.selector += m[7] + m[8]
	m = slices.Delete(slices.Clone(m), 7, 9)
	var bad [4]error
	if o.factor, bad[0] = strconv.ParseFloat(cmp.Or(m[2]+m[12], "1"), 64); m[1] == "-" {
		o.factor = -o.factor
	}
	o.matchers, bad[1] = parseMatchers(m[6])
	q.test, bad[2] = parseComparison(m[7], m[8])
	if q.otherSide, bad[3] = parseComparison(m[9], m[10]); m[9]+o.number+q.test.number != "" {
		q.selector += fmt.Sprint(q.test, q.otherSide)
	}
	q.operands, q.selector = append(q.operands, o), q.selector+fmt.Sprint(" ", o.factor, m[5], "{", m[6], "}")
	if q.weighted() && (m[3] != "sum" || cmp.Or(q.aggregate, "sum") != "sum") {
		return errors.New("only sums are added up")
	}
	q.aggregate, q.by = m[3], strings.Join(strings.Fields(m[4]+m[11]+m[13]), "")
	return errors.Join(bad[:]...)
}

func parseComparison(operator, limit string) (comparison, error) {
	if operator == "" {
		return comparison{}, nil
	}
	value, number, err := parseLimit(limit)
	return comparison{operator: operator, limit: value, number: number}, err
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
