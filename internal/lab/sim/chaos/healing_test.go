package chaos

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPromisesHoldWhileASiteHeals(t *testing.T) {
	for family, oneIn := range map[uint64]uint64{0: 40, CutSeeds: 40, CutSeeds + EditSeeds: 150, SecondTrySeeds: 150, LateReadSeeds + EditSeeds: 150, StandstillSeeds: 300} {
		t.Run(fmt.Sprint(family), func(t *testing.T) {
			runTrials(t, HealingSeeds+PartitionSeeds+family+*firstSeed, (*seeds+oneIn-1)/oneIn)
		})
	}
}

var briefPatience = placement.Patience{Lost: time.Second, Absent: 3 * time.Second, Back: 6 * time.Second}

// healingScene has five servers, and is asked only at the first three. Its meters declare a rate, so that old evidence would be of use.
// The first partition is on 1, 2 and 3, and the second on 1, 4 and 5.
func healingScene(t *testing.T, partitions int, changes ...func(*Site)) scene {
	meters := loneMeters(partitions, time.Second, func(i, second int) float64 { return 50 + 20*math.Sin(float64(i+second)/40) })
	for i := range meters {
		meters[i].declare = func(s *inventory.Sensor) { s.MaxRate = 1 }
	}
	s := sceneWith(t, *firstSeed, 5, 2, meters, append(changes, stationsApart, func(site *Site) { site.Healing.Patience = briefPatience })...)
	s.Servers = 3
	s.keepAsking("sum(load)", 0, 3, api.Answer)
	return s
}

func (s scene) table() *placement.Table { return s.servers[0].life.table }

func (s scene) expectOn(partition uint64, want ...int) {
	s.t.Helper()
	if got := s.table().Partitions[partition-1].Servers(); !slices.Equal(got, want) {
		s.t.Errorf("at %v: partition %d is on %v, not %v", s.Now(), partition, got, want)
	}
}

func (s scene) lose(servers ...int) {
	for _, server := range servers {
		s.servers[server-1].member = false
		s.servers[server-1].kill()
	}
}

func (s scene) keepAnswering(seconds float64) {
	s.t.Helper()
	s.keepAsking("sum(load)", 0, s.Now().Seconds()+seconds, api.Answer)
}

func TestLostServersCopiesMoveWithoutARefusalAndReturnOnceItIsWell(t *testing.T) {
	s := healingScene(t, 5)
	before, snapshots := s.table(), s.snapshotsByStation()
	s.lose(4)
	if s.keepAnswering(2.5); s.table() != before {
		t.Errorf("too soon: %+v", s.table())
	}
	s.keepAnswering(3)
	testtool.Must(t, s.demandPlacement())
	if table := s.table(); !slices.Equal(table.Absent, []int{4}) || table.History.Moves != 3 || len(s.servers[0].life.member.Applied().Servers) != 5 {
		t.Errorf("got %+v", table)
	}
	s.servers[3].revive()
	if s.keepAnswering(5); s.table().History.Moves != 3 {
		t.Errorf("too soon: %+v", s.table())
	}
	s.keepAnswering(6)
	for i := range before.Partitions {
		s.expectOn(uint64(i+1), before.Partitions[i].Servers()...)
	}
	if len(snapshots) > 0 {
		t.Errorf("there were snapshots: %v", snapshots)
	}
}

func TestServerThatOnlyTheLeaderMissesIsNotAbsent(t *testing.T) {
	s := healingScene(t, 2)
	before, leader := s.table(), s.raftLeader().number
	other := 1 + leader%5
	s.sever([]route{{other, leader}})
	if s.wait(6); s.table() != before {
		t.Errorf("got %+v", s.table())
	}
}

func TestPartitionThatLosesTwoServersIsRebuiltFromSnapshots(t *testing.T) {
	s := healingScene(t, 2)
	before, snapshots := s.ask("sum(load)", 0), s.snapshotsByStation()
	s.lose(4, 5)
	s.keepAsking(inFirst, 0, s.Now().Seconds()+3, api.Answer)
	s.expectOn(2, 1, 2, 3)
	if after := s.keepAsking("sum(load)", 0, s.Now().Seconds()+2, api.Answer); after.Version != before.Version || snapshots["s0"] != 0 || snapshots["s1"] == 0 {
		t.Errorf("the version went from %d to %d, with the snapshots %v", before.Version, after.Version, snapshots)
	}
}

// The other two acknowledge reports that the survivor never hears of. The station is gone by the time that they are.
func TestSurvivorsEvidenceIsNotUsed(t *testing.T) {
	s := healingScene(t, 2)
	s.sever([]route{{1, 4}, {4, 1}, {1, 5}, {5, 1}, {1, -2}, {-2, 1}})
	s.Servers = 2
	for range 8 {
		s.Send(4, api.Request{Query: inSecond, Accuracy: api.Within(0), DeadlineMs: 300})
		s.wait(0.3)
	}
	s.strike(100, workload.Fault{Kind: KillField, Server: 1})
	s.lose(4, 5)
	for end := s.Now() + 4*time.Second; s.Now() < end; s.wait(0.05) {
		s.expectAtLimits(s.ask(inSecond, 50), "m1")
	}
	s.expectOn(2, 1, 2, 3)
}

// They hear the others again before their logs tell them that they have been replaced.
func TestServersThatWereCutOffOrPausedGiveNoStaleReport(t *testing.T) {
	for name, strike := range map[string]func(scene) func(){
		"cut off": func(s scene) func() { return s.sunder([]int{4, 5}) },
		"paused": func(s scene) func() {
			s.servers[3].paused, s.servers[4].paused = 1, 1
			return func() { s.servers[3].paused, s.servers[4].paused = 0, 0 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := healingScene(t, 2)
			s.servers[3].holdLog()
			s.servers[4].holdLog()
			mend := strike(s)
			s.wait(2.2)
			s.keepAsking(inSecond, 0, s.Now().Seconds()+1, api.Answer)
			mend()
			answers := 0
			for i := range 40 {
				ticket := s.Send(4+i%2, api.Request{Query: []string{inSecond, "sum(load)"}[i/2%2], Accuracy: api.Within(50), DeadlineMs: 200})
				if s.wait(0.05); s.Record(ticket).Reply != nil && s.Record(ticket).Reply.Status == api.Answer {
					answers++
				}
			}
			if s.wait(0.2); answers == 0 {
				t.Error("they answered nothing")
			}
		})
	}
}

// The new process reaches the site's majority only long enough to learn its partition.
func TestVoidGenerationWelcomesNoStation(t *testing.T) {
	s := healingScene(t, 2)
	s.sunder([]int{4, 5})
	s.wait(2.2)
	s.keepAsking(inSecond, 0, s.Now().Seconds()+0.5, api.Answer)
	s.strike(0.05, workload.Fault{Kind: KillField, Server: 1})
	s.wait(0.01)
	acknowledged := len(s.Acks)
	for _, server := range s.servers[:3] {
		for _, loop := range server.life.loops {
			loop.stalled++
		}
	}
	s.wait(2)
	for _, ack := range s.Acks[acknowledged:] {
		t.Errorf("acknowledged: %+v", ack)
	}
	if !s.servers[3].life.loops[0].runner.Status().Ready {
		t.Error("the void generation has stopped, so this shows nothing")
	}
}

func TestHoldPutsOffHealingUntilItEnds(t *testing.T) {
	s := healingScene(t, 2, func(site *Site) { site.Healing.HeldUntil = 9 * time.Second })
	before := s.table()
	s.lose(4, 5)
	if s.RunUntil(8900 * time.Millisecond); s.table() != before {
		t.Errorf("got %+v", s.table())
	}
	s.wait(2)
	s.keepAnswering(1)
	testtool.Must(t, s.demandPlacement())
}

func TestBusyServerIsGivenNoCopy(t *testing.T) {
	s := healingScene(t, 2, func(site *Site) { site.Healing.Load = map[int]float64{2: 0.5, 3: 0.5} })
	s.lose(4)
	s.wait(12)
	s.expectOn(2, 1, 4, 5)
}

func TestPartitionsReturnFromABlackoutWithoutTwoServers(t *testing.T) {
	s := healingScene(t, 5)
	s.lose(4, 5)
	s.strike(0.5, workload.Fault{Kind: workload.Blackout})
	s.wait(10)
	s.keepAnswering(1)
	testtool.Must(t, s.demandPlacement())
}
