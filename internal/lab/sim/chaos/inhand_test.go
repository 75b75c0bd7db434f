package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/model/inventory"
)

func TestSampleInHandIsAnsweredWhileItsLineReadsOthers(t *testing.T) {
	const read = 800 * time.Millisecond
	for _, text := range []string{`sum(load{id="s0"})`, `min(load{id="s0"})`, `count(load{id="s0"} > 80)`} {
		meters := line("s", 8, 10*time.Second, read, counting)
		for i := range meters {
			meters[i].declare = func(s *inventory.Sensor) { s.Period, s.Latency = 10*time.Second, time.Second }
			for k, asked := 0, time.Duration(i)*read; k < len(meters[i].timed); k++ {
				meters[i].timed[k] = sim.Read{Asked: asked, Taken: asked + read/2, Answered: asked + read}
			}
		}
		s := sceneWith(t, *firstSeed, 3, 1, meters)
		s.RunUntil(32500 * time.Millisecond)
		if refused := s.askThroughout(2, api.Request{Query: text, Accuracy: api.Within(0), DeadlineMs: 500}); refused > 0 {
			t.Errorf("%s was refused %d times", text, refused)
		}
	}
}
