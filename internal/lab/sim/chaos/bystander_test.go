package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

// neighbours is two meters that share a station, and a third on another station of the same field process.
// All have been given promises by questions with the given deadline.
func neighbours(t *testing.T, deadlineMs int) scene {
	s := sceneOf(t, 1,
		meter{id: "sound", station: "shared", reads: steady(40)},
		meter{id: "faulty", station: "shared", reads: steady(40)},
		meter{id: "far", station: "other", reads: steady(40)})
	for ; s.Now() < 10*time.Second; s.wait(0.1) {
		s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(6), DeadlineMs: deadlineMs})
	}
	return s
}

func (s scene) expectSoundIn200ms() {
	s.t.Helper()
	s.expectSensor(s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(6), DeadlineMs: 200}), "sound", 40, 40, 6)
}

func TestCutSensorDoesNotHoldItsNeighbourPastADeadlineThatIsNewToTheirStation(t *testing.T) {
	s := neighbours(t, 2000)
	s.RunUntil(10500 * time.Millisecond)
	s.strike(5, workload.Fault{Kind: workload.Cut, Sensors: []string{"faulty"}})
	s.RunUntil(11050 * time.Millisecond)
	s.expectSoundIn200ms()
}

func TestSnapshotDoesNotLeaveASensorWaitingForItsSlowNeighbour(t *testing.T) {
	s := neighbours(t, 200)
	s.strike(20, workload.Fault{Kind: workload.Slow, Sensors: []string{"faulty"}, Latency: 1600 * time.Millisecond})
	// When a station is back, its whole process sends snapshots. These leave after a sample and before its signals.
	s.Inject(workload.Fault{Kind: workload.Restart, Stations: []string{"other"}, At: 15 * time.Second, For: 998 * time.Millisecond})
	for s.Now() < 15700*time.Millisecond {
		s.expectSoundIn200ms()
		s.wait(0.05)
	}
	s.RunUntil(16020 * time.Millisecond)
	s.expectSoundIn200ms()
}
