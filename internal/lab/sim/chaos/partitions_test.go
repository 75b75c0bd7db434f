package chaos

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPromisesHoldAcrossPartitions(t *testing.T) {
	for _, family := range []uint64{0, OnDemandSeeds, SecondTrySeeds, LateReadSeeds, StandstillSeeds, LoneSeeds, AnyStopSeeds} {
		count := (*seeds + 74) / 75
		if family == LoneSeeds { // Only about one in four stops the clock while a query spans partitions.
			count = (*seeds + 9) / 10
		}
		t.Run(fmt.Sprint(family), func(t *testing.T) { runTrials(t, PartitionSeeds+family+*firstSeed, count) })
		t.Run(fmt.Sprint(family+EditSeeds), func(t *testing.T) { runTrials(t, PartitionSeeds+family+EditSeeds+*firstSeed, (*seeds+149)/150) })
	}
}

func TestPromisesHoldWhenNodesTurnInPulses(t *testing.T) {
	for _, family := range []uint64{0, EditSeeds, OnDemandSeeds, AnyStopSeeds, HealingSeeds} {
		t.Run(fmt.Sprint(family), func(t *testing.T) { runTrials(t, PulseSeeds+PartitionSeeds+family+*firstSeed, (*seeds+149)/150) })
	}
}

// stationsApart gives each station a partition of its own. Of five servers, the first is on 1, 2 and 3, and the second on 1, 4 and 5.
func stationsApart(site *Site) {
	moves := map[string]uint64{}
	for i, station := range site.Inventory.Stations {
		moves[station.Name] = uint64(i + 1)
	}
	site.Split = testtool.MustGet(inventory.SiteOf(site.Inventory).Moved(moves))
}

const inFirst, inSecond = `sum(load{station="s0"})`, `sum(load{station="s1"})`

// splitScene has two stations, which share a field process.
func splitScene(t *testing.T, servers int, reads func(i, second int) float64, changes ...func(*Site)) scene {
	return sceneWith(t, *firstSeed, servers, 1, loneMeters(2, time.Second, reads), append(changes, stationsApart)...)
}

func (s scene) move(station string, partition uint64) {
	s.publish(testtool.MustGet(s.catalog.Site().Moved(map[string]uint64{station: partition})))
}

func (s scene) markSecond(reason string) {
	s.publish(testtool.MustGet(s.catalog.Site().WithOutOfService("m1", reason)))
}

// snapshotsByStation counts those of each station from now on.
func (s scene) snapshotsByStation() map[string]int {
	counts := map[string]int{}
	s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
		for _, f := range up.Frames {
			if f.Snapshot {
				counts[f.Station]++
			}
		}
		return 0
	}
	return counts
}

func TestLostPartitionStandsAtItsLimitsAndThenRenewsAlone(t *testing.T) {
	s := splitScene(t, 5, twenty)
	before, snapshots := s.keepAsking("sum(load)", 0, 3, api.Answer), s.snapshotsByStation()
	s.strike(9, workload.Fault{Kind: workload.Kill, Server: 4})
	s.strike(9, workload.Fault{Kind: workload.Kill, Server: 5})
	s.Servers = 3 // Only these are asked.
	s.wait(0.1)
	if reply := s.keepAsking("sum(load)", 0, 11, api.Refusal); reply.Reason != api.Unreachable || reply.Unreachable != 1 || reply.High-reply.Low > 100.001 {
		t.Errorf("with the partition lost, got %+v", reply)
	}
	s.keepAsking(inFirst, 0, 15, api.Answer)
	if after := s.keepAsking("sum(load)", 0, 16, api.Answer); after.Version != before.Version || snapshots["s0"] != 0 || snapshots["s1"] == 0 {
		t.Errorf("the version went from %d to %d, with the snapshots %v", before.Version, after.Version, snapshots)
	}
}

func TestReplicaThatIsCutOffRenewsNothing(t *testing.T) {
	s := splitScene(t, 5, twenty)
	snapshots := s.snapshotsByStation()
	for _, cut := range [][3]int{{1, 4, 5}, {4, 5, 1}, {2, 3, 1}} {
		mend := s.sever([]route{{cut[1], cut[0]}, {cut[2], cut[0]}})
		s.wait(4)
		mend()
		s.wait(2)
	}
	if len(snapshots) > 0 {
		t.Errorf("there were snapshots: %v", snapshots)
	}
}

func TestLostPartitionKeepsItsReadingOutsideTheLimits(t *testing.T) {
	meters := loneMeters(2, time.Second, twenty)
	meters[1].reads, meters[1].truth = steady(150), steady(100)
	s := sceneWith(t, *firstSeed, 5, 1, meters, stationsApart)
	s.wait(2)
	s.strike(100, workload.Fault{Kind: workload.Kill, Server: 4})
	s.strike(100, workload.Fault{Kind: workload.Kill, Server: 5})
	s.Servers = 3
	for s.wait(1); s.Now() < 15*time.Second; {
		for _, query := range []string{"max(load)", inSecond} {
			if reply := s.ask(query, 0); reply.High < 150 || !slices.Contains(reply.OutOfRange, "m1") {
				t.Fatalf("at %v: %s gave %+v", s.Now(), query, reply)
			}
		}
	}
}

func TestPartitionTakesAnEditOrABreachOnlyAfterTheSite(t *testing.T) {
	meters := loneMeters(2, time.Second, twenty)
	meters[0].reads, meters[0].truth = turns(100, 3, 150), steady(100)
	s := sceneWith(t, *firstSeed, 3, 1, meters, stationsApart)
	s.markSecond("repair")
	for _, stalled := range []int{1, 0} {
		for _, server := range s.servers {
			server.life.siteLoop.stalled = stalled
		}
		s.wait(3)
		n := s.servers[0].life.host.Runners()[1].Node
		if edited, named := n.Grid.Version == 1, !n.Stretched().Excursions()[0].Unnamed; edited != (stalled == 0) || named != (stalled == 0) {
			t.Errorf("with the site's nodes stalled %d times, the partition has the edit: %t, and names the reading: %t", stalled, edited, named)
		}
	}
}

func TestEditLeavesOtherPartitionsUndisturbed(t *testing.T) {
	var spent [2]float64
	for edits := range spent {
		s := splitScene(t, 3, twenty)
		s.keepAsking(inFirst, 10, 20, api.Answer)
		before, snapshots := s.Totals().SensorCost, s.snapshotsByStation()
		for second := range 10 {
			if edits > 0 {
				s.markSecond(fmt.Sprint("repair ", second))
			}
			s.keepAsking(inFirst, 10, float64(21+second), api.Answer)
		}
		if spent[edits] = s.Totals().SensorCost - before; snapshots["s0"] > 0 {
			t.Errorf("there were snapshots: %v", snapshots)
		}
	}
	if spent[1] > spent[0] {
		t.Errorf("the sensors cost %g with edits, and %g without", spent[1], spent[0])
	}
}

// Its new partition has never heard of it, and has the lower generation. The station has forgotten its incarnation too.
func TestStationThatMovesWhileItIsDownNeverGoesBackwards(t *testing.T) {
	s := splitScene(t, 5, jumping(100))
	s.strike(1, workload.Fault{Kind: workload.Kill, Server: 4})
	s.strike(1, workload.Fault{Kind: workload.Kill, Server: 5})
	s.wait(6)
	for _, partition := range []uint64{1, 2, 3, 1} {
		for range 2 {
			s.strike(0.1, workload.Fault{Kind: KillField})
			s.wait(2)
			s.keepAsking("sum(load)", 0, s.Now().Seconds()+1, api.Answer)
		}
		s.strike(1, workload.Fault{Kind: KillField})
		s.move("s1", partition)
		s.wait(3)
		s.keepAsking("sum(load)", 0, s.Now().Seconds()+1, api.Answer)
	}
}

func TestReplicasMoveWithoutARefusalOrASnapshot(t *testing.T) {
	s := splitScene(t, 3, jumping(100), func(site *Site) { site.Spares = 2 })
	snapshots := s.snapshotsByStation()
	for _, c := range []struct {
		kind   workload.Kind
		server int
		second []int
	}{{Add, 4, []int{1, 2, 4}}, {Add, 5, []int{1, 4, 5}}, {Remove, 4, []int{1, 2, 5}}, {Remove, 5, []int{1, 2, 3}}} {
		s.strike(0, workload.Fault{Kind: c.kind, Server: c.server})
		s.keepAsking("sum(load)", 0, s.Now().Seconds()+6, api.Answer)
		if got := s.servers[0].life.host.Servers(2); !slices.Equal(got, c.second) {
			t.Errorf("after %s %d, the second partition is on %v, not %v", c.kind, c.server, got, c.second)
		}
		if nodes := len(s.servers[2].life.host.Runners()); slices.Contains(c.second, 3) != (nodes == 3) {
			t.Errorf("after %s %d, server 3 has %d nodes", c.kind, c.server, nodes)
		}
		testtool.Must(t, s.demandPlacement())
	}
	if len(snapshots) > 0 {
		t.Errorf("there were snapshots: %v", snapshots)
	}
}

func TestPartitionReturnsOnceItsDeadServersAreRemoved(t *testing.T) {
	s := splitScene(t, 5, jumping(100))
	s.Servers = 3
	for _, server := range []int{4, 5} {
		s.strike(100, workload.Fault{Kind: workload.Kill, Server: server})
		s.strike(0, workload.Fault{Kind: Remove, Server: server})
	}
	s.wait(8)
	s.keepAsking("sum(load)", 0, 11, api.Answer)
}

func TestStationsReturnToASiteThatIsNoLongerSplit(t *testing.T) {
	s := splitScene(t, 3, jumping(100))
	s.keepAsking("sum(load)", 0, 3, api.Answer)
	s.strike(1, workload.Fault{Kind: workload.Blackout})
	s.wait(0.5)
	s.publish(inventory.SiteOf(s.Inventory))
	s.wait(4)
	s.keepAsking("sum(load)", 0, 9, api.Answer)
}

func TestStalledReplicaCausesNoRefusal(t *testing.T) {
	s := splitScene(t, 3, jumping(100))
	for _, server := range s.servers {
		loop := server.life.loops[0]
		loop.stalled++
		s.keepAsking("sum(load)", 0, s.Now().Seconds()+2, api.Answer)
		s.keepAsking(inFirst, 0, s.Now().Seconds()+1, api.Answer)
		s.keepAsking(inSecond, 0, s.Now().Seconds()+1, api.Answer)
		loop.stalled--
		s.wait(2)
	}
}

// An operator restarts the next server as soon as this one says so.
func TestRestartedServerIsReadyOnlyOnceItsReplicasAre(t *testing.T) {
	s := splitScene(t, 3, twenty)
	snapshots := s.snapshotsByStation()
	for _, server := range s.servers {
		server.kill()
		for server.revive(); len(server.life.loops) == 0; {
			s.Step(nil)
		}
		slow := server.life.loops[0]
		slow.stalled++
		s.after(4*time.Second, func() { slow.stalled-- })
		for !server.life.Status().Answering {
			s.Step(nil)
		}
	}
	if s.keepAsking("sum(load)", 0, s.Now().Seconds()+1, api.Answer); len(snapshots) > 0 {
		t.Errorf("there were snapshots: %v", snapshots)
	}
}

func TestServerBecomesReadyBesideALostPartition(t *testing.T) {
	s := splitScene(t, 5, twenty)
	s.strike(100, workload.Fault{Kind: workload.Kill, Server: 4})
	s.strike(100, workload.Fault{Kind: workload.Kill, Server: 5})
	s.strike(0, workload.Fault{Kind: workload.Blackout})
	if s.wait(9); !s.servers[0].life.Status().Answering {
		t.Error("server 1 is not ready")
	}
}

func TestManyPartitionsLogTheirBreachesAtOnce(t *testing.T) {
	meters := loneMeters(16, 0, twenty)
	for i := range meters {
		meters[i].reads, meters[i].truth = turns(100, 3, 150), steady(100)
	}
	s := sceneWith(t, *firstSeed, 3, 1, meters, stationsApart)
	s.RunUntil(3150 * time.Millisecond)
	if reply := s.request(api.Request{Query: "max(load)", Accuracy: api.Within(0), DeadlineMs: 50}); len(reply.OutOfRange) != min(len(meters), api.MaxBlockers) || reply.High != 150 {
		t.Errorf("got %+v", reply)
	}
}

// The only process of the first partition stands still with the server.
func TestLoneServersPartitionsShareTheWitnessOnAnotherMachine(t *testing.T) {
	s := sceneWith(t, *firstSeed, 1, 2, loneMeters(2, time.Second, twenty), stationsApart, func(site *Site) { site.SharedMachine = true })
	s.keepAsking("sum(load)", 0, 4, api.Answer)
	s.strike(2, workload.Fault{Kind: Suspend, Server: 1})
	s.wait(2.01)
	s.ask("sum(load)", 0)
	for _, r := range s.servers[0].life.host.Runners() {
		if lost := r.Status().Lost; lost < 1900*time.Millisecond {
			t.Errorf("partition %d knows of a stop of %v", r.Partition, lost)
		}
	}
}

func TestPartitionPassesAGenerationThatOnlyTheFieldRemembers(t *testing.T) {
	s := splitScene(t, 5, twenty)
	process, highest := s.processes[0], s.servers[0].life.table.Highest
	process.receive(0, &wire.Down{Partition: 2, Server: 1, Serving: true, Generation: highest + 1000})
	s.wait(5)
	s.keepAsking("sum(load)", 0, 8, api.Answer)
}

func TestIdleStationFollowsAMoveThatOnlyItsSecondCopyHeardOf(t *testing.T) {
	s := splitScene(t, 3, func(i, second int) float64 { return float64((1 - i) * second % 100) })
	s.move("s1", 1)
	s.wait(2)
	s.strike(1, workload.Fault{Kind: SecondCopy})
	s.wait(1)
	s.strike(0.1, workload.Fault{Kind: workload.Restart, Stations: []string{"s0"}}) // So this one is not missed.
	s.move("s1", 2)
	for range 100 { // The process is never idle, and so sends no ping.
		s.ask(inFirst, 0)
		s.wait(0.1)
	}
	s.keepAsking("sum(load)", 0, s.Now().Seconds()+1, api.Answer)
}

// The newcomer knows only the list of the founder, and the other has yet to list the newcomer.
func TestPartitionRenewsIfItsFounderDiesAsAThirdServerJoins(t *testing.T) {
	s := splitScene(t, 1, twenty, func(site *Site) { site.Spares = 2 })
	s.strike(0, workload.Fault{Kind: Add, Server: 2})
	s.wait(4)
	s.strike(0, workload.Fault{Kind: Add, Server: 3})
	for len(s.servers[0].life.table.Partitions[0].Seats) < 3 {
		s.Step(nil)
	}
	s.servers[0].kill()
	s.wait(8)
	ticket := s.Send(2, api.Request{Query: inFirst, Accuracy: api.Within(0), DeadlineMs: 500})
	if s.wait(0.5); s.Record(ticket).Reply.Status != api.Answer {
		t.Errorf("got %+v", s.Record(ticket).Reply)
	}
}

// The disks are full until the move is over, and the station is gone by then.
func TestBreachThatIsNotYetLoggedSurvivesAMove(t *testing.T) {
	for name, changes := range map[string][]func(*Site){"the first split": nil, "a later move": {stationsApart}} {
		meters := loneMeters(2, time.Second, twenty)
		meters[1].reads, meters[1].truth = turns(100, 3, 150), steady(100)
		s := sceneWith(t, *firstSeed, 3, 1, meters, changes...)
		setFull := func(full bool) {
			for _, server := range s.servers {
				server.disk.SetFull(full)
			}
		}
		setFull(true)
		s.wait(3)
		s.strike(100, workload.Fault{Kind: KillField})
		s.publish(testtool.MustGet(s.catalog.Site().Moved(map[string]uint64{"s0": 1, "s1": 1})))
		s.wait(10)
		setFull(false)
		s.wait(5)
		if reply := s.ask("max(load)", 0); reply.High != 150 || !slices.Contains(reply.OutOfRange, "m1") {
			t.Errorf("after %s, got %+v", name, reply)
		}
	}
}

func TestReturningServerCopiesTwoPartitionsAtATime(t *testing.T) {
	const partitions = 10
	s := sceneWith(t, *firstSeed, 3, 1, loneMeters(partitions, time.Second, twenty), stationsApart)
	s.strike(1, workload.Fault{Kind: workload.Kill, Server: 3})
	s.wait(1)
	ended := map[uint64]time.Duration{}
	for end := s.Now() + 5*time.Second; s.Now() < end; s.wait(0.001) {
		if s.servers[2].life == nil {
			continue
		}
		for _, r := range s.servers[2].life.host.Runners()[1:] {
			if r.Status().Copying {
				ended[r.Partition] = s.Now()
			}
		}
	}
	for p := uint64(3); p <= partitions; p++ {
		if ended[p] <= min(ended[p-1], ended[p-2]) {
			t.Errorf("partition %d did not wait for its turn: the copies ended at %v", p, ended)
		}
	}
	if !s.servers[2].life.Status().Answering {
		t.Error("the server has not caught up")
	}
}
