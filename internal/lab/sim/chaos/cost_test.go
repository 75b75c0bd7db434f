package chaos

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

// wandering is 120 meters in ten stations, each of which moves by about 0.2 a second.
func wandering(t *testing.T) scene { return wanderingUntil(t, sceneSeconds) }

func wanderingUntil(t *testing.T, lastSecond int) scene {
	random := rand.New(rand.NewPCG(1, 1))
	var meters []meter
	for i := range 120 {
		values := []float64{20 + 60*random.Float64()}
		for len(values) < sceneSeconds {
			values = append(values, values[len(values)-1]+0.2*random.NormFloat64())
		}
		meters = append(meters, meter{id: fmt.Sprint("m", i), station: fmt.Sprint("s", i/12), reads: func(second int) float64 { return values[min(second, lastSecond)] }})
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
				billed += shared.requestAs(Client{Name: "greedy", Budget: budget}, request).Cost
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

func TestSumMakesUpOnlyForTheBlockerThatItKnowsWhileAnotherIsAboutToShow(t *testing.T) {
	s := wanderingUntil(t, 23) // A later sample's push would narrow the reply too, with no probe.
	ask := func() *api.Reply {
		return s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(150), DeadlineMs: 1000, Explain: true})
	}
	// A sensor whose promise had lapsed would be probed in any case. This question needs no probes, and prevents that.
	keepPushing := func() {
		s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(1000), DeadlineMs: 1000, Hurry: true})
	}
	for ; s.Now() < 20*time.Second; s.wait(0.1) {
		ask()
		keepPushing()
	}
	// The first is known to be silent by the time that the second misses a signal, which holds up its station's vouch.
	s.Inject(workload.Fault{Kind: workload.Cut, Sensors: []string{"m0"}, At: 20500 * time.Millisecond, For: time.Minute})
	s.Inject(workload.Fault{Kind: workload.Cut, Sensors: []string{"m60"}, At: 22500 * time.Millisecond, For: time.Minute})
	for ; s.Now() < 22400*time.Millisecond; s.wait(0.1) {
		keepPushing()
	}
	s.RunUntil(23050 * time.Millisecond)
	reply := ask()
	if reply.Status != api.Refusal || len(reply.Blockers) != 2 {
		t.Fatalf("got %s with blockers %v", reply.Status, reply.Blockers)
	}
	// The others leave room for the first blocker and for the band of the overdue one, but not a whole band more.
	band := 0.0
	for _, x := range reply.Explain {
		if x.Why == api.WhyTightEnough {
			band = max(band, x.High-x.Low)
		}
	}
	if width := reply.Reachable.High - reply.Reachable.Low; width > 150 || reply.Probed > 0 && width < 150-100-2*band || band > 5 {
		t.Errorf("%d probes narrowed the others to %g, with bands up to %g", reply.Probed, width, band)
	}
}
