package query

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"halden.example/bracket/internal/model/interval"
)

func TestLimitsOfASelectionAreThoseOfItsSensors(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, distinct := range []int{1, 5, 10_000} {
		c := gridCatalog(t, 3000, func(int) interval.Interval {
			return interval.Interval{Lo: -float64(random.IntN(distinct)), Hi: float64(random.IntN(distinct))}
		})
		for _, form := range []string{"sum(q%s)", "min(q%s)", "max(q%s)", "count(q%s > 2)", "count(q%s <= -3)"} {
			for _, matchers := range []string{`{id!="s7"}`, `{station="st3"}`, `{id=~".*1"}`} {
				q := mustResolve(t, c, fmt.Sprintf(form, matchers))
				var lows, highs []float64
				for _, i := range q.Sets[0].Members {
					limits := c.Inventory().List()[i].Limits
					lows, highs = append(lows, limits.Lo), append(highs, limits.Hi)
				}
				if want := interval.Point(q.Of(lows)).Hull(interval.Point(q.Of(highs))); q.Limits[0] != want {
					t.Errorf("%s has limits %v, want %v", q.Key, q.Limits[0], want)
				}
			}
		}
	}
}
