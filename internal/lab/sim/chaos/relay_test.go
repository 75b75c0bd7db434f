package chaos

import (
	"fmt"
	"testing"
	"time"
)

func TestBusyProcessLeavesAPartedLeaderWithinATenthOfASecond(t *testing.T) {
	var meters []meter
	for i := range 100 {
		meters = append(meters, meter{id: fmt.Sprint("m", i), station: fmt.Sprint("s", i), reads: func(second int) float64 { return float64(second * (7 + i) % 50) }})
	}
	for _, outwards := range []bool{false, true} {
		s := sceneOf(t, 1, meters...)
		s.pester(1, 30)
		cut := route{s.processes[0].machine, s.leader()}
		if outwards {
			cut.from, cut.to = cut.to, cut.from
		}
		snapshots := s.countSnapshots()
		s.sever([]route{cut})
		if refused := s.pester(1, 5); time.Duration(len(refused))*4*time.Millisecond > 100*time.Millisecond || *snapshots != len(meters) {
			t.Errorf("with %v cut there were %d snapshots, and refusals at %v", cut, *snapshots, refused)
		}
	}
}
