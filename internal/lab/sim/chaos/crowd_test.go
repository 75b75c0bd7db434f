package chaos

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// Each of 300 processes has sensors whose replies come at different times, and a server's network carries 14,000 messages a second.
func TestColdStartOfManyProcessesDoesNotFillAServersNetwork(t *testing.T) {
	const stations, each = 300, 40
	var meters []meter
	for i := range stations * each {
		meters = append(meters, meter{
			id: fmt.Sprint("m", i), station: fmt.Sprint("s", i%stations), reads: steady(20),
			declare: func(s *inventory.Sensor) { s.Latency = time.Duration(5+8*(i/stations)) * time.Millisecond },
		})
	}
	s := newScene(t, meters...)
	s.Weather.Passage = 70 * time.Microsecond
	ticket, longest := s.Send(1, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 2000}), time.Duration(0)
	for end := s.Now() + 2*time.Second; s.Now() < end && s.Record(ticket).Reply == nil; s.RunUntil(s.Now() + step) {
		for _, server := range s.servers {
			longest = max(longest, server.networkFreeAt-s.Now())
		}
	}
	if reply := s.Record(ticket).Reply; reply == nil || reply.Status != api.Answer || longest > 40*time.Millisecond {
		t.Errorf("messages queued for up to %v, and the reply was %+v", longest, reply)
	}
}
