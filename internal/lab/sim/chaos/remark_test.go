package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

func TestSensorThatReturnsToServiceJustAfterAProbeIsProbedAgain(t *testing.T) {
	s := newScene(t, meter{id: "m", station: "s", reads: steady(20), declare: func(s *inventory.Sensor) { s.Period = 10 * time.Second }})
	s.wait(3)
	for turn := range 2 { // The first return brings the probe.
		for _, reason := range []string{"repair", ""} {
			s.edit(func(sensor *inventory.Sensor) { sensor.OutOfService = reason })
			s.wait(0.03)
		}
		if reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 2000}); reply.Status != api.Answer {
			t.Errorf("return %d: %+v", turn+1, reply)
		}
	}
}
