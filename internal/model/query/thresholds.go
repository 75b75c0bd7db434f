package query

import (
	"math"

	"halden.example/bracket/internal/model/interval"
)

// Thresholds is a count's test where that depends on each sensor's own numbers. It is solved for the reading, so that
// load / rating > 1.2 becomes load > 480 for a rating of 400, and testing a reading involves no rounding.
type Thresholds struct {
	cuts perSensor[Cuts]
	// HasUpper and HasLower say that some sensor can pass on that side.
	HasUpper, HasLower bool
	factor             factor
	// Tests has the one or two that were written.
	Tests []OwnTest
}

// Cuts says that a reading passes if it is above Upper, or not above Lower. Lower is never the greater, and either may be infinite.
type Cuts struct{ Lower, Upper float64 }

// OwnTest is a comparison as it was written. A sensor's threshold is its limit times that sensor's Scale.
type OwnTest struct {
	Comparison
	// Form is equal for tests that differ only in their comparison. It is empty if every scale is 1.
	Form   string
	number *number
	factor factor
}

// Scale is not finite for a sensor whose reading is multiplied by zero.
func (t *OwnTest) Scale(sensor int32) float64 {
	return t.number.of(sensor) * t.factor.over.of(sensor) / t.factor.times.of(sensor)
}

func (c *Catalog) thresholds(o *operand, sets []*Set, m *meter) (t *Thresholds, err error) {
	t = new(Thresholds)
	if t.factor, err = c.factor(o.scaling, sets, m); err != nil {
		return nil, err
	}
	numbers := []*number{t.factor.times, t.factor.over}
	for _, w := range o.tests() {
		test := OwnTest{Comparison: w.Comparison, factor: t.factor}
		if test.number, err = c.number(w.number, sets, false, m); err != nil {
			return nil, err
		}
		if test.number != nil || t.factor != (factor{}) {
			test.Form = test.number.String() + " * " + t.factor.over.String() + " / " + t.factor.times.String()
		}
		t.Tests, numbers = append(t.Tests, test), append(numbers, test.number)
	}
	keyOf := func(sensor int32) (values [4]float64) {
		for i, n := range numbers {
			values[i] = n.of(sensor)
		}
		return values
	}
	t.cuts, err = tabulate(c.codesOf(numbers...), sets, m, keyOf, t.solve)
	return t, err
}

func (t *Thresholds) solve(sensor int32) (cuts Cuts, steps int) {
	cuts = Cuts{math.Inf(-1), math.Inf(1)}
	times, over := t.factor.times.of(sensor), t.factor.over.of(sensor)
	for _, test := range t.Tests {
		if times == 0 {
			if test.scaled(test.number.of(sensor), 1, 1).Holds(0) {
				cuts.Upper = math.Inf(-1)
			}
			continue
		}
		if times*over < 0 {
			test.Operator ^= Below
		}
		own := test.scaled(test.number.of(sensor), over, times)
		if own.Operator < Below {
			cuts.Upper = min(cuts.Upper, own.Cut())
		} else {
			cuts.Lower = max(cuts.Lower, own.Cut())
		}
		if steps += lightVisits; own.exact != nil {
			steps += exactSteps
		}
	}
	cuts.Lower = min(cuts.Lower, cuts.Upper)
	t.HasUpper, t.HasLower = t.HasUpper || cuts.Upper < math.Inf(1), t.HasLower || cuts.Lower > math.Inf(-1)
	return cuts, steps
}

// Of takes one of the question's members.
func (t *Thresholds) Of(sensor int32) Cuts { return *t.cuts.of(sensor) }

// Table gives each sensor's code, and the cuts of the codes from first on. Callers must not change either.
func (t *Thresholds) Table() (codes []int32, first int32, byCode []Cuts) {
	return t.cuts.codes, t.cuts.first, t.cuts.entries
}

// Term is [0,0], [0,1] or [1,1].
func (t *Thresholds) Term(sensor int32, v interval.Interval) (term interval.Interval) {
	cuts := t.cuts.of(sensor)
	if v.Lo > cuts.Upper || v.Hi <= cuts.Lower || cuts.Lower == cuts.Upper { // The last leaves no reading that fails.
		term.Lo = 1
	}
	if v.Hi > cuts.Upper || v.Lo <= cuts.Lower {
		term.Hi = 1
	}
	return term
}

// asWritten is a sensor's value after any factor, and the tests that it is then put to.
func (t *Thresholds) asWritten(sensor int32, have interval.Interval, tests []Comparison) (interval.Interval, []Comparison) {
	for _, test := range t.Tests {
		limit, _ := Rounded(test.Limit * test.number.of(sensor))
		tests = append(tests, Comparison{Operator: test.Operator, Limit: limit})
	}
	if t.factor != (factor{}) {
		have = outward(t.factor.apply(sensor, have))
	}
	return have, tests
}
