package prospect

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

func TestChanceOfArrivalFallsTheLongerItIsUnheard(t *testing.T) {
	at := func(ms int) clock.Time { return clock.Time(time.Duration(ms) * time.Millisecond) }
	for _, c := range []struct {
		unheard, by int
		lo, hi      float64
	}{{0, 0, 0, 0}, {0, 100, 0.49, 0.51}, {0, 1000, 0.99, 0.999}, {150, 1000, 0.95, 0.99}, {400, 1000, 0.05, 0.2}, {400, 300, 0, 0}, {400, 1e6, 0.3, 0.5}} {
		a := Arrival{UnheardAt: at(c.unheard), Usual: 100 * time.Millisecond}
		if chance := a.ChanceBy(at(c.by)); chance < c.lo || chance > c.hi {
			t.Errorf("%+v: the chance is %g", c, chance)
		}
	}
}

func TestForecastAgreesWithDrawingLots(t *testing.T) {
	const draws, least, most = 4000, 10, 100
	random := rand.New(rand.NewPCG(1, 1))
	for _, n := range []int{1, 2, 5, 20, 100} {
		f, drawn := NewForecast(least, most), make([]float64, draws)
		for range n {
			width, chance := 300*random.Float64()/float64(n), random.Float64()
			f.Add(width, chance)
			for i := range drawn {
				if random.Float64() >= chance {
					drawn[i] += width
				}
			}
		}
		want, got := 0.0, 0.0
		for _, width := range drawn {
			if least+width <= most {
				want += 1.0 / draws
			}
		}
		for _, o := range f.Outcomes {
			got += o.Chance
		}
		if math.Abs(got-want) > 0.1 {
			t.Errorf("%d blockers fit with a chance of %.3f, and the forecast is %.3f", n, want, got)
		}
	}
}

func TestShortfallOfManyProbesIsFarUnderTheirGain(t *testing.T) {
	var s Shortfall
	for range 100 {
		s.Add(1, 0.1)
	}
	if most := s.AtMost(); most < 17 || most > 20 || s.ChanceWithin(most) < 0.99 || s.ChanceWithin(3) > 0.02 {
		t.Errorf("it is at most %g, and within 3 with a chance of %g", most, s.ChanceWithin(3))
	}
}

func TestForecastOfManyNarrowBlockersIsNotThatAllAreMissing(t *testing.T) {
	f := NewForecast(0, 100)
	for range 200 {
		f.Add(0.5, 0.8) // They will take 20, give or take 3.
	}
	within := 0.0
	for _, o := range f.Outcomes {
		if width := o.Width(); width > 20 && width < 30 {
			within += o.Chance
		}
	}
	if within < 0.9 {
		t.Errorf("got %+v", f.Outcomes)
	}
}
