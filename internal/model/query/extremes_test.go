package query

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/base/contain"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	extremeNumbers = []string{"400", "0.5", "-3", "0.000000001", "1000000000000000", "-1000000000000000"}
	extremeLimits  = []float64{1e308, -1e308, math.MaxFloat64, -math.MaxFloat64, 1e300, 5e-324, -5e-324, 1e-310, 0}
)

func extremeSite() *inventory.Site {
	return siteWith(map[string][]string{"number:rating": extremeNumbers, "number:share": {"0", "1", "", "-1", "0.1", "7"}, "feeder": {"1", "1", "2", "2", "3", ""}})
}

func TestLimitThatIsScaledPastEveryFloatKeepsItsVerdict(t *testing.T) {
	catalog := NewSiteCatalog(extremeSite(), 1, nil)
	for _, limit := range extremeLimits {
		for o := range AtMost + 1 {
			for symbol, scale := range map[string]func(z, x, y *big.Rat) *big.Rat{"*": (*big.Rat).Mul, "/": (*big.Rat).Quo} {
				q := mustResolve(t, catalog, fmt.Sprintf("count(load %s rating %v %v) > 0", symbol, o, limit))
				for sensor, number := range extremeNumbers {
					for _, reading := range append([]float64{90, -90}, extremeLimits...) {
						side := scale(new(big.Rat), decimalOf(reading), decimalOf(inventory.NumberIn(number))).Cmp(decimalOf(limit))
						if got := q.TermOf(int32(sensor), interval.Point(reading)); got.Lo != got.Hi || (got.Lo == 1) != (Comparison{Operator: o}).Holds(float64(side)) {
							t.Fatalf("%v %s %s %v %v counts as %v", reading, symbol, number, o, limit, got)
						}
					}
				}
			}
		}
	}
}

func TestPanicWhileResolvingIsAnErrorAndIsNotRemembered(t *testing.T) {
	catalog := gridCatalog(t, 2*stepsBetweenPauses, risingLimits)
	request := &api.Request{Query: "sum(q) > 1", DeadlineMs: 1000}
	if _, err := catalog.CheckPausing(request, func(time.Duration) error { panic("planted") }); !errors.Is(err, contain.ErrBug) {
		t.Fatalf("got %v", err)
	}
	testtool.MustGet(catalog.Check(request))
}

// Any text gives a mistake, or a question with finite limits, whether or not the site is divided.
func FuzzResolveWithNumbers(f *testing.F) {
	for _, limit := range extremeLimits {
		for _, form := range []string{
			"count(load / rating > %v) > 0", "count(load * rating <= %v or > 1e9 * rating) by (feeder)", "max(load / rating) >= %v", "topk(2, load * rating) %v",
			"quantile(0.3, load * rating) by (id) < %v * rating", `1e9 * sum(load / rating) - sum(load{share!=""} * share) > %v`, `avg(load{rating=~"400|%v"} / rating)`,
		} {
			f.Add(fmt.Sprintf(form, limit))
		}
	}
	catalogs := []*Catalog{NewSiteCatalog(extremeSite(), 1, nil), NewSiteCatalog(extremeSite().Split(1), 1, nil)}
	f.Fuzz(func(t *testing.T, text string) {
		for _, c := range catalogs {
			q, err := c.Resolve(text, false)
			if _, mistaken := errors.AsType[*api.Error](err); mistaken {
				continue
			}
			testtool.Must(t, err)
			for _, limits := range q.Limits {
				if width := limits.Width(); !(width >= 0) || math.IsInf(width, 0) {
					t.Fatalf("the limits are %v", limits)
				}
			}
		}
	})
}

func TestQuantileBetweenOppositeSignsIsNotLostInTheirRounding(t *testing.T) {
	catalog := NewSiteCatalog(siteWith(map[string][]string{"number:rating": {"3", "3"}}), 1, nil)
	for _, c := range []struct {
		text       string
		a, b, want float64
	}{{"quantile(0.5, load)", -5000.1, 5000.2, 0.05}, {"quantile(0.25, load)", -0.1, 0.3, 0}, {"quantile(0.5, load * rating)", -5000.1, 5000.2, 0.15}} {
		q := mustResolve(t, catalog, c.text)
		if got := q.Of([]float64{q.TermOf(0, interval.Point(c.a)).Lo, q.TermOf(1, interval.Point(c.b)).Lo}); got != c.want {
			t.Errorf("%s of %v and %v is %v, want %v", c.text, c.a, c.b, got, c.want)
		}
	}
}

func TestTermThatUnderflowsKeepsItsSign(t *testing.T) {
	catalog := NewSiteCatalog(extremeSite(), 1, nil)
	for _, text := range []string{"sum(load / rating) > 0", "avg(load / rating) > 0", "0.001 * sum(load) > 0", "-0.1 * sum(load / rating) < 0"} {
		q := mustResolve(t, catalog, text)
		term := q.TermOf(0, interval.Point(5e-324))
		if q.Decision.Decide(q.Total(term, math.Abs(term.Lo), 1)) == api.No {
			t.Errorf("%s says no for the least reading above zero", text)
		}
	}
}
