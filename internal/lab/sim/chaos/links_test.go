package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/wire"
)

func TestBusyProcessLeavesAPartedServerWithinATenthOfASecond(t *testing.T) {
	meters := loneMeters(100, 0, jumping(50))
	for _, outwards := range []bool{false, true} {
		s := sceneOf(t, 1, meters...)
		snapshots := s.countSnapshots()
		s.pester(1, 30)
		cut := route{s.processes[0].machine.number, s.leader()}
		if outwards {
			cut.from, cut.to = cut.to, cut.from
		}
		*snapshots = 0
		s.sever([]route{cut})
		if refused := s.pester(1, 5); time.Duration(len(refused))*4*time.Millisecond > 100*time.Millisecond || *snapshots > 0 {
			t.Errorf("with %v cut there were %d snapshots, and refusals at %v", cut, *snapshots, refused)
		}
	}
}

func TestUnevenLinksDoNotKeepAPartedProcessOffItsSpare(t *testing.T) {
	// On all but the first, a query was once refused.
	for _, seed := range []uint64{*firstSeed, 20, 30, 75} {
		partUnevenLinks(t, seed)
	}
}

func partUnevenLinks(t *testing.T, seed uint64) {
	meters := loneMeters(300, time.Second, jumping(11))
	s := seededScene(t, seed, 30, meters...)
	s.Seams.Up = func(*wire.Up, func(*wire.Down)) time.Duration { return s.upTo(300 * time.Millisecond) }
	request := api.Request{Query: "sum(load)", Accuracy: api.Within(600), DeadlineMs: 1500}
	for s.Now() < 20*time.Second {
		s.request(request)
	}
	for _, p := range s.processes[:5] {
		s.sever([]route{{p.machine.number, s.leader()}, {s.leader(), p.machine.number}})
	}
	for s.Now() < 30*time.Second {
		if reply := s.request(request); reply.Status != api.Answer {
			t.Fatalf("seed %d, at %v: refused as %s", seed, s.Now(), reply.Reason)
		}
	}
}

func TestProcessesReachTheirSparesAlthoughTheFieldHasJustSlowed(t *testing.T) {
	meters := loneMeters(300, time.Second, twenty)
	s := sceneOf(t, 6, meters...)
	request := api.Request{Query: "sum(load)", Accuracy: api.Within(50), DeadlineMs: 500}
	for s.Now() < 20*time.Second {
		s.request(request)
	}
	s.Seams.Up = func(*wire.Up, func(*wire.Down)) time.Duration { return 20 * time.Millisecond }
	snapshots := s.countSnapshots()
	s.wait(0.1)
	for _, p := range s.processes {
		s.sever([]route{{s.leader(), p.machine.number}})
	}
	s.wait(0.3)
	if reply := s.request(request); reply.Status != api.Answer || *snapshots > 0 {
		t.Errorf("after %d snapshots, a query of every station got %+v", *snapshots, reply.Reason)
	}
}

func TestProcessReturnsFromItsSpareWithNoSnapshotAndNoRefusal(t *testing.T) {
	for _, linkEnds := range []bool{false, true} {
		s := sceneOf(t, 1, loneMeters(100, 0, jumping(50))...)
		s.pester(1, 30)
		p, leader, snapshots := s.processes[0], s.leader(), s.countSnapshots()
		mend := s.sever([]route{{p.machine.number, leader}, {leader, p.machine.number}})
		if s.pester(1, 3); linkEnds {
			p.hangUp(leader-1, 0)
		}
		mend()
		refused := s.pester(1, 4)
		// With the spares cut off, only a process that has returned goes on without a pause.
		for server := 1; server <= s.Servers; server++ {
			if server != leader {
				s.sever([]route{{p.machine.number, server}, {server, p.machine.number}})
			}
		}
		if refused = append(refused, s.pester(1, 2)...); len(refused) > 0 || *snapshots > 0 {
			t.Errorf("if the link ends (%v), there are %d snapshots, and refusals at %v", linkEnds, *snapshots, refused)
		}
	}
}

func TestIdleStationOfABusyProcessRecoversFromASecondCopy(t *testing.T) {
	s := sceneOf(t, 1, meter{id: "busy", station: "a", reads: counting}, meter{id: "idle", station: "b", reads: steady(40)})
	s.strike(0.3, workload.Fault{Kind: workload.Cut, Stations: []string{"a"}}) // So the copy takes only the other's name.
	s.strike(0.2, workload.Fault{Kind: SecondCopy})
	s.wait(0.4)
	for ; s.Now() < 10*time.Second; s.wait(0.2) {
		s.ask(`sum(load{station="a"})`, 0)
	}
	s.keepAsking("sum(load)", 0, 11, api.Answer)
}

func TestServerThatIsFarFromTheOthersGivesUpItsLinksUntilItIsNearAgain(t *testing.T) {
	s := newScene(t, loneMeters(12, time.Second, twenty)...)
	linksAt := func(server int) int {
		l := s.servers[0].life
		return l.Node.Report(l.now()).StationsAt[server]
	}
	held := linksAt(3)
	s.Weather.Far, s.Weather.FarBy = 3, 120*time.Millisecond
	if s.wait(4); held == 0 || linksAt(3) > 0 {
		t.Fatalf("the far server had %d links, and has %d", held, linksAt(3))
	}
	if s.wait(30); linksAt(3) > 0 {
		t.Fatalf("%d links went back to it", linksAt(3))
	}
	s.Weather = Calm
	if s.wait(40); linksAt(3) != held {
		t.Errorf("it had %d links, and has %d again", held, linksAt(3))
	}
}
