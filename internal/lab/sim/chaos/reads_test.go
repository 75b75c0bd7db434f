package chaos

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/model/inventory"
)

// line is meters of one station that are read one after another, in an order that changes with each period.
func line(station string, n int, period, each time.Duration, reads func(sample int) float64) (meters []meter) {
	for i := range n {
		m := meter{id: fmt.Sprint(station, i), station: station, reads: reads, declare: func(s *inventory.Sensor) { s.Period = period }}
		for k := range sceneSeconds {
			asked := time.Duration((i+7*k)%n) * each
			m.timed = append(m.timed, sim.Read{Asked: asked, Taken: asked + each/2, Answered: asked + each})
		}
		meters = append(meters, m)
	}
	return meters
}

// askThroughout has queries overlap at all points of the period, and returns how many were refused.
func (s scene) askThroughout(seconds float64, request api.Request) (refused int) {
	var tickets []uint64
	for end := s.Now().Seconds() + seconds; s.Now().Seconds() < end; s.wait(0.13) {
		tickets = append(tickets, s.Send(1+s.random.IntN(s.Servers), request))
	}
	s.wait(float64(request.DeadlineMs) / 1000)
	for _, ticket := range tickets {
		if reply := s.Record(ticket).Reply; reply == nil || reply.Status != api.Answer {
			refused++
		}
	}
	return refused
}

func TestExactSumOfARealDeviceIsAnsweredNearABoundaryOverASlowLink(t *testing.T) {
	for _, servers := range []int{1, 3} {
		s := sceneWith(t, *firstSeed, servers, 1, line("s", 1, time.Second, 2*time.Millisecond, counting))
		s.Weather.Reach = 150 * time.Millisecond
		request := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 500}
		s.askThroughout(10, request)
		if refused := s.askThroughout(39, request); refused > 3 {
			t.Errorf("%d servers refused %d of 300", servers, refused)
		}
	}
}

func TestLateReadIsNotJoinedToAnotherStationsEarlierSample(t *testing.T) {
	north := meter{id: "n", station: "north", phase: 200 * time.Millisecond, reads: func(k int) float64 { return float64(k % 2 * 60) }}
	s := newScene(t, append(line("south", 6, time.Second, 120*time.Millisecond, func(k int) float64 { return float64(k % 2 * 10) }), north)...)
	if refused := s.askThroughout(20, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 2000}); refused > 0 {
		t.Errorf("%d were refused, although each period has an instant with no read under way", refused)
	}
}

func TestSlowLineAnswersWhileItsRoundIsUnderWay(t *testing.T) {
	for _, request := range []api.Request{{Query: "sum(load) > 3000"}, {Query: "sum(load)", Accuracy: api.Within(0)}, {Query: "count(load > 80)", Accuracy: api.Within(0)}} {
		request.DeadlineMs = 1000
		s := newScene(t, line("m", 40, 10*time.Second, 60*time.Millisecond, steady(90))...)
		s.wait(1)
		if refused := s.askThroughout(60, request); refused > 0 {
			t.Errorf("%s was refused %d times", request.Query, refused)
		}
	}
}

func TestFirstQuestionIsAnsweredBeforeTheLineHasBeenRound(t *testing.T) {
	s := newScene(t, line("m", 40, 10*time.Second, 60*time.Millisecond, steady(90))...)
	s.RunUntil(10200 * time.Millisecond)
	if reply := s.ask("sum(load)", 0); reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}

func TestQuickLinesGiveExactSumsOfMovingValues(t *testing.T) {
	moving := func(k int) float64 { return float64(k * 7 % 90) }
	s := newScene(t, append(line("a", 5, time.Second, 2*time.Millisecond, moving), line("b", 5, 250*time.Millisecond, 3*time.Millisecond, moving)...)...)
	if refused := s.askThroughout(30, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 500}); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

func TestSlowMetersSampleInHandIsAnsweredWithinAShortDeadline(t *testing.T) {
	const read = 800 * time.Millisecond
	for _, c := range []struct {
		servers         int
		period, latency time.Duration
	}{{1, 10 * time.Second, 20 * time.Millisecond}, {1, 10 * time.Second, time.Second}, {3, 10 * time.Second, time.Second}, {3, 2 * time.Second, 20 * time.Millisecond}} {
		for _, request := range []api.Request{{Query: "sum(load)", Accuracy: api.Within(0)}, {Query: "min(load)", Accuracy: api.Within(5)}, {Query: "count(load > 80)", Accuracy: api.Within(0)}} {
			meters := line("s", 1, c.period, read, counting)
			meters[0].declare = func(s *inventory.Sensor) { s.Period, s.Latency = c.period, c.latency }
			s, refused := sceneWith(t, *firstSeed, c.servers, 1, meters), 0
			request.DeadlineMs = 500
			for k := range 3 {
				s.RunUntil(30*time.Second + time.Duration(k)*c.period + 1100*time.Millisecond)
				refused += s.askThroughout(min(c.period.Seconds()-1.6, 2), request)
			}
			if refused > 0 {
				t.Errorf("%+v: %s was refused %d times", c, request.Query, refused)
			}
		}
	}
}
