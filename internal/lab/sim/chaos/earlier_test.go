package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// inEachLayout plays a scene with two meters.
func inEachLayout(t *testing.T, first func(int) float64, play func(s scene)) {
	for name, change := range map[string]func(*Site){
		"whole": func(*Site) {},
		"split": func(site *Site) { site.Split = inventory.SiteOf(site.Inventory).Split(1) },
	} {
		t.Run(name, func(t *testing.T) {
			s := sceneWith(t, *firstSeed, 3, 2, []meter{{id: "a", station: "s", reads: first, declare: func(s *inventory.Sensor) { s.MaxRate = 10 }}, {id: "b", station: "t", reads: steady(10)}}, change)
			s.RunUntil(10300 * time.Millisecond)
			play(s)
		})
	}
}

func (s scene) askAged(accuracy float64, maxAgeMs int) *api.Reply {
	s.t.Helper()
	return s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(accuracy), MaxAgeMs: maxAgeMs})
}

// askEverywhere leaves each server with an exact answer about this instant.
func (s scene) askEverywhere() {
	for server := range s.Servers {
		s.Send(server+1, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 500, MaxAgeMs: 1})
	}
	s.wait(0.5)
}

func TestEarlierInstantAnswersAtOnceAndForNothing(t *testing.T) {
	inEachLayout(t, turns(20, 11, 30), func(s scene) {
		s.askEverywhere()
		s.wait(2)
		began, before := s.Now(), s.Totals()
		if r := s.askAged(0, 4000); r.Low != 30 || r.InstantAgeMs < 1800 || r.InstantAgeMs > 2600 || s.Now()-began > 20*time.Millisecond {
			s.t.Errorf("after %v: %+v", s.Now()-began, r)
		}
		if s.wait(0.2); s.Totals().Probes != before.Probes {
			s.t.Error("it probed")
		}
		if r := s.askAged(0, 1500); r.Low != 40 || r.InstantAgeMs > 500 {
			s.t.Errorf("a shorter age got %+v", r)
		}
	})
}

func TestLaterReportWidensAnEarlierInstant(t *testing.T) {
	inEachLayout(t, turns(20, 11, 30), func(s scene) {
		s.askEverywhere()
		s.wait(2)
		s.ask(`sum(load{id="a"})`, 0)
		s.expectSensor(s.askAged(10, 4000), "a", 30, 30, 10)
		if r := s.askAged(5, 4000); r.Status != api.Answer || r.Low > 40 || r.High < 40 {
			s.t.Errorf("got %+v", r)
		}
	})
}

func TestNoAgeHidesALostSensor(t *testing.T) {
	inEachLayout(t, steady(20), func(s scene) {
		s.askEverywhere()
		s.strike(30, workload.Fault{Kind: workload.Cut, Stations: []string{"s"}})
		for range 20 {
			s.askAged(95, api.MostAgeMs)
			s.wait(0.4)
		}
		r := s.askAged(95, api.MostAgeMs)
		if s.expectAtLimits(r, "a"); r.Status != api.Refusal {
			s.t.Errorf("got %+v", r)
		}
	})
}

func TestCutOffServerHasNoEarlierAnswerEither(t *testing.T) {
	inEachLayout(t, steady(20), func(s scene) {
		s.askEverywhere()
		s.strike(3, workload.Fault{Kind: workload.Isolate, Server: 1})
		s.wait(0.01)
		ticket := s.Send(1, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 500, MaxAgeMs: 5000})
		if s.wait(0.6); s.Record(ticket).Reply == nil || s.Record(ticket).Reply.Reason != api.NoQuorum {
			s.t.Errorf("got %+v", s.Record(ticket).Reply)
		}
	})
}

func TestEditEndsEveryEarlierInstant(t *testing.T) {
	inEachLayout(t, turns(20, 11, 30), func(s scene) {
		s.askEverywhere()
		s.wait(1)
		s.reload(nil, 0)
		s.wait(1)
		if r := s.askAged(0, 5000); r.InventoryVersion != 1 || r.Low != 40 {
			s.t.Errorf("got %+v", r)
		}
	})
}
