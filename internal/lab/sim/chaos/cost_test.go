package chaos

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
)

// wandering is 120 meters in ten stations, each of which moves by about 0.2 a second.
func wandering(t *testing.T) scene {
	random := rand.New(rand.NewPCG(1, 1))
	var meters []meter
	for i := range 120 {
		values := []float64{20 + 60*random.Float64()}
		for len(values) < sceneSeconds {
			values = append(values, values[len(values)-1]+0.2*random.NormFloat64())
		}
		meters = append(meters, meter{id: fmt.Sprint("m", i), station: fmt.Sprint("s", i/12), reads: func(second int) float64 { return values[second] }})
	}
	return newScene(t, meters...)
}

func TestGreedyClientSpendsOnlyItsBudgetAndStarvesNobody(t *testing.T) {
	const budget, saved, seconds = 15, 10, 60
	for _, greedy := range []string{"sum(load)", "min(load)", "count(load > %d)"} {
		t.Run(greedy, func(t *testing.T) {
			alone, shared := wandering(t), wandering(t)
			alone.keepAsking("sum(load)", 300, seconds, api.Answer)
			billed := 0.0
			for i := 0; shared.Now() < seconds*time.Second; i++ {
				request := api.Request{Query: greedy, Accuracy: api.Within(0)}
				if greedy[0] == 'c' {
					request.Query = fmt.Sprintf(greedy, 20+i%60)
				}
				billed += shared.requestAs(Client{"greedy", budget}, request).Cost
				shared.keepAsking("sum(load)", 300, shared.Now().Seconds()+0.05, api.Answer)
			}
			if allowed := float64(budget * (saved + seconds)); billed == 0 || billed > allowed || shared.spent() > alone.spent()+allowed {
				t.Errorf("it was billed %g of %g, and the field cost rose from %g to %g", billed, allowed, alone.spent(), shared.spent())
			}
		})
	}
}

func TestPromisesLapseAtNoCostOnceDemandHasEnded(t *testing.T) {
	s := wandering(t)
	for _, query := range []string{"sum(load)", "min(load)", "count(load > 50)"} {
		s.keepAsking(query, 2, s.Now().Seconds()+10, api.Answer)
	}
	s.RunUntil(100 * time.Second)
	before := s.spent()
	// An idle process still checks its link, at most once in three seconds.
	if s.wait(60); s.spent()-before > float64(len(s.processes)*60/3) {
		t.Errorf("a minute without questions cost %g", s.spent()-before)
	}
	s.keepAsking("sum(load)", 2, 162, api.Answer)
}

func TestEndlessAccuracyDoesNotSpoilThePromisesOfOthers(t *testing.T) {
	cost := func(first float64) float64 {
		s := wandering(t)
		for s.Now() < 8*time.Second {
			s.ask("avg(load)", first)
			s.ask(`avg(load{station=~"s[0-4]"})`, 0)
			s.wait(0.3)
		}
		s.keepAsking("sum(load)", 100, 30, api.Answer)
		before := s.spent()
		s.keepAsking("sum(load)", 100, 90, api.Answer)
		return s.spent() - before
	}
	if loose, endless := cost(100), cost(1e308); endless > 1.1*loose {
		t.Errorf("the sum cost %g after a loose question, and %g after an endless one", loose, endless)
	}
}
