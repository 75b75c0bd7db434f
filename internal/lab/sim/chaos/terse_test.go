package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// terseScene has steady meters, so that all their frames are routine.
func terseScene(t *testing.T) scene {
	return sceneWith(t, *firstSeed, 3, 12, loneMeters(12, 0, twenty), func(site *Site) { site.ManyLinks = 1 })
}

func TestTerseLinkThatIsPartedIsLeftAfterItsNextFrame(t *testing.T) {
	s := terseScene(t)
	var slowest time.Duration
	newest := map[string]uint64{}
	s.watchFrames(func(_ *wire.Up, f *wire.Frame) {
		if f.Vouch != nil && f.Seq > newest[f.Station] { // A move sends again some that had arrived.
			slowest = max(slowest, f.Sampling.Sub(f.Vouch.Through))
		}
		newest[f.Station] = max(newest[f.Station], f.Seq)
	})
	s.pester(1, 15)
	slowest = 0
	snapshots, parted := s.countSnapshots(), s.leader()
	for _, p := range s.processes {
		s.sever([]route{{p.machine.number, parted}, {parted, p.machine.number}})
	}
	if s.wait(1.2); slowest == 0 || slowest > 120*time.Millisecond || *snapshots > 0 {
		t.Errorf("the slowest vouch came %v into its sample, and there were %d snapshots", slowest, *snapshots)
	}
	if first := s.servers[0]; first.life.Node.Report(first.now()).StationsAt[parted] > 0 {
		t.Error("some stations have not moved")
	}
}

func TestTerseLinksThatFallIdleAreNeverOverdue(t *testing.T) {
	s, heard := terseScene(t), map[uint64]time.Duration{}
	s.pester(1, 15)
	s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
		if last := heard[up.Process]; last > 0 && s.Now()-last > wire.IdlePing+100*time.Millisecond {
			t.Errorf("a process was silent for %v", s.Now()-last)
		}
		heard[up.Process] = s.Now()
		return 0
	}
	if s.wait(20); len(heard) != len(s.processes) {
		t.Errorf("%d processes were heard", len(heard))
	}
}

func TestPushWaitsForNoVouchThatItHasMadeNeedless(t *testing.T) {
	s := sceneWith(t, *firstSeed, 3, 3, loneMeters(3, 0, jumping(50)), func(site *Site) { site.ManyLinks = 1 })
	s.pester(1, 5)
	if refused := s.pester(1, 15); len(refused) > 0 {
		t.Errorf("queries were refused at %v", refused)
	}
}
