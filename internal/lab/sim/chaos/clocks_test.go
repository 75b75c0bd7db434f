package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

func counting(second int) float64 { return float64(second) }

func TestServerWhoseClockLostTimeTakesNoOldSampleForTheCurrentOne(t *testing.T) {
	for _, loss := range []float64{0.01, 0.09, 0.7, 8} {
		s := newScene(t, meter{id: "a", station: "s", reads: counting})
		s.keepAsking("max(load)", 0, 5, api.Answer)
		s.RunUntil(15*time.Second - time.Duration(loss*float64(time.Second)))
		s.ask("max(load)", 0)
		s.strike(loss, workload.Fault{Kind: Suspend, Server: 1})
		s.wait(loss)
		if refused := s.pester(1, 1); len(refused) > 0 {
			t.Errorf("after a loss of %g s, queries were refused at %v", loss, refused)
		}
	}
}

func TestIdleStationWhoseClockLostTimeAnswersItsFirstProbe(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: counting})
	s.strike(6, workload.Fault{Kind: SuspendField})
	s.RunUntil(15500 * time.Millisecond)
	s.keepAsking("max(load)", 0, 17, api.Answer)
}
