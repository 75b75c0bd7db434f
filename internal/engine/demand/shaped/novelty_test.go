package shaped

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

func TestNewThresholdsAreExpectedOnTheRoundNumbersThatPeopleUse(t *testing.T) {
	for name, c := range map[string]struct {
		operator query.Operator
		asked    []float64
		// next is near the sensor, and as round as those asked. Nothing finer is expected.
		next, finer float64
	}{
		"fives":             {query.Above, []float64{90, 95, 105}, 85, 86},
		"whole but for one": {query.Above, []float64{91, 97, 88, 102, 93.37}, 86, 86.5},
		"tenths, below":     {query.Below, []float64{61.3, 70.7, 99.9}, 85.3, 85.35},
	} {
		known := thresholds{novelty: novelty{limits: interval.Interval{Lo: -40, Hi: 180}, period: time.Second}}
		for _, limit := range c.asked {
			known.asked(0, query.Comparison{Operator: c.operator, Limit: limit})
		}
		marks, price := known.foresee(0, interval.Point(85.4), time.Second)
		marked := func(limit float64) bool {
			cut := query.Comparison{Operator: c.operator, Limit: limit}.Cut()
			return slices.ContainsFunc(marks, func(m wire.Mark) bool { return m.At == cut && m.Rate > 0 })
		}
		if !marked(c.next) || marked(c.finer) || price <= 0 {
			t.Errorf("%s: got %+v and a price of %g", name, marks, price)
		}
	}
}
