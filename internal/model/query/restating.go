package query

import (
	"errors"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// Inside is the comparison that says no only for values at least margin inside this one's limit.
// It subtracts the decimals that were written, so that 0.3 less 0.1 is 0.2.
func (c Comparison) Inside(margin float64) Comparison {
	inside := Comparison{Operator: Above}
	if c.Operator >= Below {
		inside.Operator, margin = Below, -margin
	}
	limit, _ := new(big.Rat).SetString(shortest(c.Limit)) // Both are finite.
	by, _ := new(big.Rat).SetString(shortest(margin))
	inside.Limit, _ = limit.Sub(limit, by).Float64()
	inside.Limit = min(max(inside.Limit, -math.MaxFloat64), math.MaxFloat64)
	return inside
}

func shortest(v float64) string { return strconv.FormatFloat(v, 'g', -1, 64) }

func (c Comparison) text() string { return c.Operator.String() + " " + shortest(c.Limit) }

// Redecided gives a well-formed query another decision, or none.
func Redecided(text string, decision *Comparison) string {
	p := &parser{scanner: scanner{text: text}}
	for sign := p.sign(1); sign != 0; sign = p.sign(0) {
		p.readOperand(sign)
	}
	words := []string{strings.TrimSpace(text[:p.mark()])}
	if p.comparison(); decision != nil {
		words = append(words, decision.text())
	}
	return strings.TrimSpace(strings.Join(append(words, p.rest()), " "))
}

// Passing turns a decision on whether any sensor passes a test into the count of those that do.
// With a margin, that counts all which are not so far inside the test's limits.
func Passing(text string, margin float64) (string, error) {
	st, err := parse(text)
	if err != nil {
		return "", err
	}
	count, d := st.operands[0], st.decision
	switch {
	case count.aggregate != Count || d == nil || d.number != "" || d.Holds(0) || !d.Holds(1) || d.Operator >= Below:
		return "", errors.New("each needs a decision on whether any sensor passes a test, such as count(temperature > 95) > 0")
	case st.by != nil:
		return "", errors.New("each has an alarm for every sensor, so it takes no by clause")
	case margin == 0:
		return Redecided(text, nil), nil
	case slices.ContainsFunc(count.tests(), func(test written) bool { return test.number != "" }):
		return "", errors.New("with each, clear_margin needs a limit that is a plain number; divide the reading instead, as in count(load / rating > 0.9) > 0")
	}
	tests := count.test.Inside(margin).text()
	if count.under != nil {
		if count.under.Inside(margin).Limit > count.test.Inside(margin).Limit {
			return "", errors.New("clear_margin is over half of the range between the two limits, so no alarm could ever end")
		}
		tests += " or " + count.under.Inside(margin).text()
	}
	p := &parser{scanner: scanner{text: text}}
	p.readAggregate()
	p.require("(")
	p.readSelector()
	return text[:p.mark()] + tests + ")", nil
}
