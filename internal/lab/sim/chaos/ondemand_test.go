package chaos

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// onDemandMeters read 20, 21 and so on, and may move by 1 in a second.
func onDemandMeters(n int, latency time.Duration) []meter {
	meters := loneMeters(n, time.Second, func(i, _ int) float64 { return float64(20 + i) })
	for i := range meters {
		meters[i].declare = func(s *inventory.Sensor) { s.Read, s.MaxRate, s.Latency = inventory.OnDemand, 1, latency }
	}
	return meters
}

func (s scene) contacts() (probes, signals uint64) {
	for _, p := range s.processes {
		totals := p.field.Totals()
		probes, signals = probes+totals.Probes+totals.Pushes, signals+totals.Signals
	}
	return probes, signals
}

func TestOnDemandSensorWidensByWholeSamplesForAsLongAsNobodyAsks(t *testing.T) {
	s := newScene(t, onDemandMeters(1, 20*time.Millisecond)...)
	s.wait(10.5)
	s.expectSensor(s.ask("sum(load)", 0), "m0", 20, 20, 0)
	s.wait(15)
	reply := s.ask("sum(load)", 50)
	s.expectSensor(reply, "m0", 5, 35, 30.001)
	if probes, signals := s.contacts(); probes != 1 || signals > 0 || reply.SampleAgeMs < 15_000 || reply.SampleAgeMs > 16_000 {
		t.Errorf("%d contacts and %d signals gave %+v", probes, signals, reply)
	}
}

func TestReadingAheadOutlivesAnyServer(t *testing.T) {
	for lost := 1; lost <= 3; lost++ {
		s := newScene(t, onDemandMeters(5, 600*time.Millisecond)...)
		for second := range 40 {
			if second == 15 {
				s.strike(30, workload.Fault{Kind: workload.Kill, Server: lost})
			}
			request := api.Request{Query: "avg(load)", Accuracy: api.Within(8), DeadlineMs: 100}
			server := 1 + second%3
			if server == lost && second >= 15 {
				server = 1 + lost%3
			}
			ticket := s.Send(server, request)
			if s.wait(1); second > 3 && s.Record(ticket).Reply.Status != api.Answer {
				t.Errorf("server %d lost, second %d: %+v", lost, second, s.Record(ticket).Reply)
			}
		}
		if probes, _ := s.contacts(); probes > 5*40/3 {
			t.Errorf("server %d lost: %d reads", lost, probes)
		}
	}
}

func TestReplyGivesTheAgeOfASlowSensorsSample(t *testing.T) {
	s := newScene(t, meter{id: "m", station: "s", reads: steady(20), declare: func(s *inventory.Sensor) { s.Period = time.Minute }})
	s.RunUntil(100 * time.Second)
	for _, query := range []string{"avg(load)", "count(load > 50)", "count(load > 50)", "count(load > 50)", "avg(load)"} {
		if reply, age := s.ask(query, 0), s.Now()-time.Minute; (time.Duration(reply.SampleAgeMs)*time.Millisecond - age).Abs() > 200*time.Millisecond {
			t.Errorf("the sample is %v old, but %s gave %+v", age, query, reply)
		}
	}
}

// The station shares its process with another, so the process's link says nothing of it.
func TestCutStationIsOverdueFromTheCutAndNotFromALaterQuestion(t *testing.T) {
	s := sceneOf(t, 1, onDemandMeters(2, 20*time.Millisecond)...)
	s.ask("sum(load)", 0)
	s.strike(30, workload.Fault{Kind: workload.Cut, Stations: []string{"s0"}})
	s.wait(2.5)
	s.ask("sum(load)", 0)
	s.RunUntil(8200 * time.Millisecond)
	s.expectAtLimits(s.ask("sum(load)", 200), "m0")
}

func TestOnDemandSensorThatWasSlowWhenLastReadIsAnsweredFromOnceItHasRecovered(t *testing.T) {
	s := newScene(t, onDemandMeters(1, 20*time.Millisecond)...)
	s.strike(5, workload.Fault{Kind: workload.Slow, Sensors: []string{"m0"}, Latency: 3 * time.Second})
	s.wait(0.1)
	s.ask("sum(load)", 0)
	s.wait(20)
	if reply := s.ask("sum(load)", 0); reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}

func TestOnDemandSensorIsTriedAgainSoonAfterItsSlowReply(t *testing.T) {
	s := newScene(t, onDemandMeters(1, 20*time.Millisecond)...)
	s.strike(2, workload.Fault{Kind: workload.Slow, Sensors: []string{"m0"}, Latency: 4 * time.Second})
	s.wait(0.1)
	s.ask("sum(load)", 0)
	s.wait(6)
	if reply := s.ask("sum(load)", 0); reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}

// The highest of the others is probed first, and meanwhile the rest stand at the same limit as the bad one.
func TestOnDemandSensorThatWasBadWhenLastReadIsReadAgainForAnExtreme(t *testing.T) {
	meters := loneMeters(3, time.Second, func(i, second int) float64 {
		switch {
		case second >= 12:
			return 20
		case i == 0:
			return math.NaN()
		default:
			return float64(40 * i)
		}
	})
	meters[0].declare = func(s *inventory.Sensor) { s.Read, s.MaxRate = inventory.OnDemand, 1 }
	meters[0].truth = steady(20)
	s := newScene(t, meters...)
	s.ask("sum(load)", 0)
	s.wait(20.5)
	if reply := s.request(api.Request{Query: "max(load) < 50"}); reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}
