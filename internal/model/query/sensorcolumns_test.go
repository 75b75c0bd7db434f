package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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

func TestFewSensorsThatAreLeftOutAreExactlyThose(t *testing.T) {
	random, c := rand.New(rand.NewPCG(3, 4)), gridCatalog(t, 6000, risingLimits)
	for trial := range 100 {
		// The first and the last are among them at times, and so are neighbours and sensors of another station that is left out.
		ids, station := []string{"s0", "s5999", "s1", "s26"}[:trial%5], fmt.Sprint("st", random.IntN(3))
		ids = append(slices.Clone(ids), fmt.Sprint("s", random.IntN(6000)), fmt.Sprint("s", random.IntN(6000)))
		var want []int32
		for i, row := range c.Inventory().List() {
			if row.Station != station && !slices.Contains(ids, row.ID) {
				want = append(want, int32(i))
			}
		}
		if q := mustResolve(t, c, fmt.Sprintf(`sum(q{station!=%q,id!~%q})`, station, strings.Join(ids, "|"))); !slices.Equal(q.Sets[0].Members, want) {
			t.Fatalf("%s has %d sensors, want %d", q.Key, len(q.Sets[0].Members), len(want))
		}
	}
}
