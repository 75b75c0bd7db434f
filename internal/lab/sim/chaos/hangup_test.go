package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// The queries wait for a rare sample in a lane, or for a slow probe in a round. Of five servers, some must pass them on.
func TestQueryIsChargedUntilTheEngineLetsGoSoonAfterItsCallerHangsUp(t *testing.T) {
	const each = 5
	for name, c := range map[string]struct {
		declare func(*inventory.Sensor)
		request api.Request
	}{
		"a rare sample": {func(s *inventory.Sensor) { s.Period = 20 * time.Second }, api.Request{Accuracy: api.Within(1), SampledAfter: "now"}},
		"a slow probe":  {func(s *inventory.Sensor) { s.Latency = 3 * time.Second }, api.Request{Accuracy: api.Within(0)}},
	} {
		for site, divide := range map[string]func(*Site){"whole": func(*Site) {}, "divided": stationsApart} {
			for _, text := range []string{inFirst, "sum(load)"} {
				t.Run(name+", "+site+", "+text, func(t *testing.T) {
					meters := loneMeters(2, 0, jumping(90))
					meters[0].declare = c.declare
					s, request := sceneWith(t, *firstSeed, each, 2, meters, divide), c.request
					request.Query, request.DeadlineMs = text, api.MaxDeadlineMs
					s.RunUntil(21 * time.Second)
					for server := 1; server <= each; server++ {
						s.SendAndHangUp(Client{Name: "careless"}, server, request, 300*time.Millisecond)
					}
					s.wait(0.25)
					if charged, _ := s.InHand(); charged != each {
						t.Fatalf("only %d queries wait", charged)
					}
					for end := s.Now() + 500*time.Millisecond; s.Now() < end; s.RunUntil(s.Now() + step) {
						if charged, planned := s.InHand(); planned > charged && s.Split == nil {
							t.Fatalf("at %v the planners hold %d queries, and %d are charged for", s.Now(), planned, charged)
						}
					}
					if charged, planned := s.InHand(); charged+planned > 0 {
						t.Errorf("%d queries are still charged for, and the planners hold %d", charged, planned)
					}
				})
			}
		}
	}
}

func TestQueryThatSharesARoundIsAnsweredAfterTheOthersHangUp(t *testing.T) {
	for _, divide := range []func(*Site){func(*Site) {}, stationsApart} {
		meters := loneMeters(2, 0, jumping(90))
		meters[0].declare = func(s *inventory.Sensor) { s.Latency = time.Second }
		s, request := sceneWith(t, *firstSeed, 3, 2, meters, divide), api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 10_000}
		s.wait(5)
		s.SendAndHangUp(Client{Name: "careless"}, 1, request, 50*time.Millisecond)
		kept := s.Send(1, request)
		s.SendAndHangUp(Client{Name: "careless"}, 1, request, 200*time.Millisecond)
		if s.wait(10); s.Record(kept).Reply == nil || s.Record(kept).Reply.Status != api.Answer {
			t.Errorf("it got %+v", s.Record(kept).Reply)
		}
	}
}
