package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/cover"
)

func TestPlanFromTheBargainsIsAsCheapAsOneFromAllSensors(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	p, judged, all := newPlant(random, utility(random, 12*(manyParts+100)), Config{}), 0, 0
	defer p.Close()
	for i := range 60 {
		if p.run(time.Duration(random.IntN(200)) * ms); i%10 == 0 {
			p.ask(request("sum(temperature)", 1200, 1000))
		}
		text := []string{"sum(temperature)", "count(temperature > 70)", "sum(load) - 0.3 * sum(temperature)"}[i%3]
		r, g := p.someRound(text)
		ch, need := p.tightener.chooser, g.total.Expected.Width()*random.Float64()*random.Float64()
		costOf := func(sought float64, candidates *int) (cost float64) {
			ch.reset()
			ch.findCandidates(p.now, r, g, sought)
			chosen, _ := cover.Cheapest(ch.candidates, need)
			for _, c := range chosen {
				cost += c.Cost
			}
			*candidates += len(ch.candidates)
			return cost
		}
		if got, want := costOf(need, &judged), costOf(2*g.total.Expected.Width(), &all); got > 1.005*want || got < 0.995*want {
			t.Errorf("%s: a gain of %g costs %g, and from all sensors %g", text, need, got, want)
		}
	}
	if judged > all/2 {
		t.Errorf("%d of %d sensors were judged", judged, all)
	}
}
