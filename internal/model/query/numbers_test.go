package query

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// siteWith has one sensor, on a station of its own, for each cell of the columns.
func siteWith(columns map[string][]string) *inventory.Site {
	var sensors []inventory.Sensor
	for i := range columns["number:rating"] {
		s := inventory.Defaults
		s.ID, s.Station, s.Quantity, s.Unit, s.Limits = fmt.Sprint("t", i), fmt.Sprintf("s%05d", i), "load", "kW", interval.Interval{Hi: 1000}
		sensors = append(sensors, s)
	}
	return inventory.SiteOf(testtool.MustGet(inventory.New(sensors, columns)))
}

func ratedCatalogs() []*Catalog {
	site := siteWith(map[string][]string{
		"feeder": {"1", "1", "2", "2"}, "number:rating": {"400", "250", "800", "2000"}, "number:share": {"0.5", "0", "-1", "0.1"},
		"number:capacity": {"900", "900", "700", "700"}, "number:age": {"3", "4", "", "5"},
	})
	return []*Catalog{NewSiteCatalog(site, 1, nil), NewSiteCatalog(site.Split(1), 1, nil)}
}

func TestMistakesAboutNumbersNameTheirCause(t *testing.T) {
	for _, c := range []struct{ text, code, says string }{
		{"count(load > age)", CodeMissingNumber, `"t2" has no age`},
		{"sum(load * age) by (feeder)", CodeMissingNumber, `"t2"`},
		{`sum(load{feeder="2"}) > age`, CodeMissingNumber, `"t2"`},
		{"max(load / share)", CodeMissingNumber, `"t1" is 0`},
		{"count(load > ratng)", CodeMissingNumber, `did you mean "rating"`},
		{"count(load > feeder)", CodeMissingNumber, "is a label"},
		{"sum(load) > capacity", CodeMixedNumbers, `"t0" has 900, and sensor "t2" has 700`},
		{"sum(load) by (feeder) > rating", CodeMixedNumbers, `group "1"`},
		{"max(load/rating)", CodeUnknownQuantity, "a space on each side"},
		{"max(load /rating)", CodeMalformed, "a space on each side"},
		{"max(load/ rating)", CodeMalformed, "a space on each side"},
		{`max(load{feeder="1"}/rating)`, CodeMalformed, "a space on each side"},
		{`max(load / rating{feeder="1"})`, CodeMalformed, "matchers follow the quantity"},
		{"max(load / rating * 100)", CodeMalformed, "only one factor"},
		{"sum(share * load)", CodeUnknownQuantity, "goes after the quantity"},
		{"sum(load * 2)", CodeMalformed, "the name of a number column"},
		{"count(load > 0 * rating)", CodeMalformed, "the size of a factor"},
	} {
		for _, catalog := range ratedCatalogs() {
			_, err := catalog.Resolve(c.text, false)
			if got, ok := errors.AsType[*api.Error](err); !ok || got.Code != c.code || !strings.Contains(got.Message, c.says) {
				t.Errorf("%s: got %#v, want %s with %q", c.text, err, c.code, c.says)
			}
			if RestsOnInventory(err) == (c.code == CodeMalformed) {
				t.Errorf("%s: whether another inventory might cure %s is misjudged", c.text, c.code)
			}
		}
	}
}

func TestLimitsUnitsAndKeysFollowTheNumbers(t *testing.T) {
	for _, catalog := range ratedCatalogs() {
		keys := map[string]string{}
		for text, want := range map[string]interval.Interval{
			"count(load > 1.2)": {Hi: 4}, "count(load > 1.2 * rating)": {Hi: 3}, "count(load / rating > 1.2)": {Hi: 3},
			"count(load > rating * 1.25)": {Hi: 2}, "count(load >= 1.25 * rating)": {Hi: 3}, "count(load * share <= 0)": {Lo: 2, Hi: 4},
			"count(load < -rating or > 3 * rating)": {Hi: 1}, `count(load{feeder="1"} > age)`: {Hi: 2},
			"count(load > 1.2 * capacity)": {Hi: 2}, "count(load < 1.2 * capacity)": {Lo: 2, Hi: 4},
			"max(load / rating)": {Hi: 4}, "max(load * rating)": {Hi: 2e6}, "min(load * share)": {Lo: -1000},
			"sum(load * share)": {Lo: -1000, Hi: 600}, "avg(load * share)": {Lo: -250, Hi: 150}, "2 * sum(load * share)": {Lo: -2000, Hi: 1200},
			"sum(load) - sum(load * share)": {Hi: 4400},
		} {
			q := testtool.MustGet(catalog.Resolve(text, false))
			if got := q.Limits[0]; got.Lo > want.Lo || got.Hi < want.Hi || got.Width() > want.Width()+1e-9 || q.Unit == "kW" {
				t.Errorf("%s has the limits %v %s, want %v", text, got, q.Unit, want)
			}
			if keys[q.Key] != "" {
				t.Errorf("%s has the key of %s", text, keys[q.Key])
			}
			keys[q.Key] = text
		}
		q := testtool.MustGet(catalog.Resolve("sum(load) by (feeder) > 1.1 * capacity", false))
		if first, second := q.In(0).Decision.Limit, q.In(1).Decision.Limit; first != 990 || second != 770 || q.Unit != "kW" {
			t.Errorf("the groups have the limits %v and %v %s", first, second, q.Unit)
		}
	}
}

func TestReadingsOnTheirOwnLimitsGetTheExactVerdict(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	numbers := []string{"3", "0.1", "0.7", "630", "-1.1", "333.3333333333333", "0.30000000000000004", "999999999999999"}
	catalog := NewSiteCatalog(siteWith(map[string][]string{"number:rating": numbers}), 1, nil)
	for range 5000 {
		sensor, o, limit := r.Int32N(int32(len(numbers))), Operator(r.IntN(4)), pick(r, 1.2, 0.3, -0.9, 1, 1.0/3, r.Float64())
		n, divides := decimalOf(inventory.NumberIn(numbers[sensor])), r.IntN(2) == 0
		weight, symbol := n, "*"
		if divides {
			weight, symbol = new(big.Rat).Inv(n), "/"
		}
		reading, _ := new(big.Rat).Quo(decimalOf(limit), weight).Float64()
		reading = pick(r, reading, math.Nextafter(reading, 0), math.Nextafter(reading, 2*reading))
		holds := func(x, y *big.Rat) bool { return Comparison{Operator: o}.Holds(float64(x.Cmp(y))) }
		ask := func(format string, args ...any) (*Question, interval.Interval) {
			q := testtool.MustGet(catalog.Resolve(fmt.Sprintf(format, args...), false))
			return q, q.TermOf(sensor, interval.Point(reading))
		}
		require := func(q *Question, v interval.Interval, got, want bool) {
			if got != want || v.Lo != v.Hi {
				t.Fatalf("%s %v says %v of the reading %v, with %v for the number %s", q.Key, q.Decision, got, reading, v, numbers[sensor])
			}
		}
		sum := func(q *Question) interval.Interval {
			var sum DecimalSum
			sum.AddSensor(q.Weights, sensor, interval.Point(reading))
			return sum.Result(Sum, q.Decision)
		}

		scaled := holds(new(big.Rat).Mul(decimalOf(reading), weight), decimalOf(limit))
		q, term := ask("count(load %s rating %v %v)", symbol, o, limit)
		require(q, term, term.Lo == 1, scaled)
		q, term = ask("max(load %s rating) %v %v", symbol, o, limit)
		require(q, term, q.Decision.Holds(term.Lo), scaled)
		q, _ = ask("sum(load %s rating) %v %v", symbol, o, limit)
		require(q, sum(q), q.Decision.Holds(sum(q).Lo), scaled)

		own := holds(decimalOf(reading), new(big.Rat).Mul(decimalOf(limit), n))
		q, term = ask("count(load %v %v * rating)", o, limit)
		require(q, term, term.Lo == 1, own)
		q, term = ask("sum(load) by (station) %v %v * rating", o, limit)
		q = q.In(int(sensor))
		require(q, term, q.Decision.Holds(term.Lo), own)
		require(q, sum(q), q.Decision.Holds(sum(q).Lo), own)
	}
}

func TestSumWithVeryManyDivisorsHoldsTheTruthWithinOneFloat(t *testing.T) {
	var ratings []string
	for i := range 3 * mostDenominators {
		ratings = append(ratings, fmt.Sprint(2*i-101))
	}
	q := testtool.MustGet(NewSiteCatalog(siteWith(map[string][]string{"number:rating": ratings}), 1, nil).Resolve("sum(load / rating)", false))
	var sum DecimalSum
	truth := new(big.Rat)
	for _, sensor := range q.Sets[0].Members {
		sum.AddSensor(q.Weights, sensor, interval.Point(0.7))
		truth.Add(truth, big.NewRat(7, 10*int64(2*sensor-101)))
	}
	nearest, _ := truth.Float64()
	if got := sum.Result(Sum, nil); got != interval.Point(nearest) || sum.exact[0].Cmp(truth) >= 0 || sum.exact[1].Cmp(truth) <= 0 {
		t.Errorf("got %v, want %v from ends on either side of it", got, nearest)
	}
}

func TestScaledBoundsLoseTheirNoiseOrRoundOutward(t *testing.T) {
	if got := outward(product(interval.Interval{Lo: 0.1, Hi: 0.3}, 3)); got != (interval.Interval{Lo: 0.3, Hi: 0.9}) {
		t.Errorf("0.1 to 0.3, times 3, is %v", got)
	}
	got := outward(quotient(interval.Interval{Lo: 1, Hi: 2}, 3))
	if decimalOf(got.Lo).Cmp(big.NewRat(1, 3)) > 0 || decimalOf(got.Hi).Cmp(big.NewRat(2, 3)) < 0 {
		t.Errorf("1 to 2, over 3, is %v", got)
	}
}

// BenchmarkNewLimit resolves questions over 48,000 sensors that differ only in their limit.
func BenchmarkNewLimit(b *testing.B) {
	for _, different := range []int{12, 48_000} {
		ratings := make([]string, 48_000)
		for i := range ratings {
			ratings[i] = fmt.Sprint(100 + i%different)
		}
		catalog := NewSiteCatalog(siteWith(map[string][]string{"number:rating": ratings}), 1, nil)
		for _, form := range []string{"count(load > 1.%d)", "count(load > 1.%d * rating)", "count(load * rating > 1.%d)", "max(load / rating) > 1.%d", "quantile(0.%d, load / rating)"} {
			b.Run(fmt.Sprint(different, " ", form), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					testtool.MustGet(catalog.Resolve(fmt.Sprintf(form, i), false))
				}
			})
		}
	}
}
