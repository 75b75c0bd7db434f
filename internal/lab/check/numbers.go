package check

import (
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"halden.example/bracket/internal/model/inventory"
)

// ownTerms is what a group's sensors' own numbers make of their values. Its lists run parallel to the sensors.
type ownTerms struct {
	weights []*big.Rat
	// tests is nil unless the question is a count.
	tests [][]comparison
}

// parseLimit reads a constant, a number's name, or their product.
func parseLimit(text string) (constant float64, number string, err error) {
	constant = 1
	for part := range strings.SplitSeq(text, "*") {
		part = strings.TrimSpace(part)
		name, negated := strings.CutPrefix(part, "-")
		if strings.IndexFunc(name, unicode.IsLetter) == 0 {
			if number, part = name, "1"; negated {
				part = "-1"
			}
		}
		v, err := strconv.ParseFloat(part, 64)
		if constant *= v; err != nil {
			return 0, "", err
		}
	}
	return constant, number, nil
}

func (q *question) scaled() bool {
	return slices.ContainsFunc(q.operands, func(o operand) bool { return o.number != "" })
}

func (q *question) hasOwnTerms() bool { return q.scaled() || q.test.number+q.otherSide.number != "" }

// number is 1 for no name. A sensor that lacks it is given one that no server could have used.
func (x *index) number(sensor int32, name string) *big.Rat {
	if name == "" {
		return big.NewRat(1, 1)
	}
	if v, ok := new(big.Rat).SetString(x.inventory.Label(sensor, inventory.NumberMark+name)); ok {
		return v
	}
	return decimal(1e99)
}

// against gives a comparison one sensor's limit.
func (x *index) against(c comparison, sensor int32) comparison {
	if c.number != "" {
		c.exact = new(big.Rat).Mul(decimal(c.limit), x.number(sensor, c.number))
		c.limit, _ = c.exact.Float64()
	}
	return c
}

func (h hearing) decisionFor(in *instantSearch, t *track) comparison {
	return h.index.against(in.question.decision, t.sensors[0])
}

func (c comparison) holdsExactly(v *big.Rat) bool {
	if c.exact == nil {
		c.exact = decimal(c.limit)
	}
	return comparison{operator: c.operator}.holds(float64(v.Cmp(c.exact)))
}

// weighExactly keeps the sensors whose weights are zero.
func (x *index) weighExactly(q *question, skipOutOfService bool) map[int32]*big.Rat {
	weights := map[int32]*big.Rat{}
	for i, o := range q.operands {
		for _, sensor := range x.matching(&q.operands[i], skipOutOfService) {
			weight := x.number(sensor, o.number)
			if o.divides && weight.Sign() != 0 {
				weight.Inv(weight)
			}
			if weight.Mul(weight, decimal(o.factor)); weights[sensor] != nil {
				weight.Add(weight, weights[sensor])
			}
			weights[sensor] = weight
		}
	}
	return weights
}

// addOwn takes the group's latest sensor.
func (g *group) addOwn(x *index, q *question, sensor int32, exact *big.Rat) {
	weight, _ := exact.Float64()
	g.weights, g.own.weights = append(g.weights, weight), append(g.own.weights, exact)
	if q.aggregate != "count" {
		return
	}
	tests := []comparison{x.against(q.test, sensor)}
	if q.otherSide.operator != "" {
		tests = append(tests, x.against(q.otherSide, sensor))
	}
	g.own.tests = append(g.own.tests, tests)
}

// ownCount is what a sensor in a span adds to a count.
func (g *group) ownCount(place int, v span) (term span) {
	for _, test := range g.own.tests[place] {
		passes := func(v float64) bool {
			if scaled := v * g.weights[place]; math.Abs(scaled-test.limit) > allowance*math.Abs(test.limit) {
				return test.holds(scaled)
			}
			return test.holdsExactly(g.exactTerm(place, v))
		}
		low, high := passes(v.low), passes(v.high)
		if low && high {
			term.low = 1
		}
		if low || high {
			term.high = 1
		}
	}
	return term
}

func (g *group) exactTerm(place int, v float64) *big.Rat {
	term := decimal(v)
	if g.own.weights != nil {
		return term.Mul(term, g.own.weights[place])
	} else if g.weights != nil {
		return term.Mul(term, decimal(g.weights[place]))
	}
	return term
}

// sameNumbers compares a sensor in two inventories, by the numbers that a question uses.
func (q *question) sameNumbers(v *inventory.Inventory, x int32, other *inventory.Inventory, y int32) bool {
	return !slices.ContainsFunc([]string{q.test.number, q.otherSide.number, q.decision.number}, func(name string) bool {
		return name != "" && v.Label(x, inventory.NumberMark+name) != other.Label(y, inventory.NumberMark+name)
	})
}
