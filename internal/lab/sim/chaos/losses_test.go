package chaos

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// restless has a meter on each of three stations, which moves every second.
func restless(t *testing.T) scene {
	meters := loneMeters(3, 0, jumping(50))
	return newScene(t, meters...)
}

// pester asks a server every 4 ms, with a deadline that leaves no time to start again, and returns when each refused query was sent.
func (s scene) pester(server int, seconds float64) (refused []time.Duration) {
	var tickets []uint64
	for end := s.Now().Seconds() + seconds; s.Now().Seconds() < end; s.wait(0.004) {
		tickets = append(tickets, s.Send(server, api.Request{Query: "sum(load)", Accuracy: api.Within(110), DeadlineMs: 100}))
	}
	s.wait(0.1)
	for _, ticket := range tickets {
		if r := s.Record(ticket); r.Reply == nil || r.Reply.Status != api.Answer {
			refused = append(refused, r.Sent)
		}
	}
	return refused
}

func (s scene) leader() int { return s.server(workload.Leader).number }

// watchFrames shows see every frame that reaches a server, and keeps any delay that has been set.
func (s scene) watchFrames(see func(*wire.Up, *wire.Frame)) {
	hold := s.Seams.Up
	s.Seams.Up = func(up *wire.Up, reply func(*wire.Down)) time.Duration {
		for i := range up.Frames {
			see(up, &up.Frames[i])
		}
		if hold == nil {
			return 0
		}
		return hold(up, reply)
	}
}

func (s scene) countSnapshots() *int {
	snapshots := new(int)
	s.watchFrames(func(_ *wire.Up, frame *wire.Frame) {
		if frame.Snapshot {
			*snapshots++
		}
	})
	return snapshots
}

func TestRollingRestartRefusesNothingAndNeedsNoSnapshot(t *testing.T) {
	s := restless(t)
	s.pester(1, 5)
	snapshots := s.countSnapshots()
	for i := range 6 {
		old := 1 + i%s.Servers
		s.strike(3, workload.Fault{Kind: workload.Drain, Server: old})
		if refused := s.pester(old%s.Servers+1, 4.37); len(refused) > 0 {
			t.Fatalf("server %d restarted, and queries were refused at %v", old, refused)
		}
	}
	if *snapshots > 0 {
		t.Errorf("the stations sent %d snapshots", *snapshots)
	}
}

func TestNewInventoryRefusesNothing(t *testing.T) {
	s := restless(t)
	s.pester(1, 5)
	for range 6 {
		s.strike(0, workload.Fault{Kind: Reload, Server: workload.Leader})
		if refused := s.pester(1, 2.37); len(refused) > 0 {
			t.Fatalf("queries were refused at %v", refused)
		}
	}
}

// Each query needs a probe of its own, whose round trip can take most of the deadline.
func TestNewInventoryLosesNoProbeAndNoRound(t *testing.T) {
	var meters []meter
	for i := range 3000 {
		meters = append(meters, meter{
			id: fmt.Sprint("m", i), station: fmt.Sprint("s", i%12), reads: func(second int) float64 { return float64(40 + second%7) },
			declare: func(s *inventory.Sensor) { s.Latency = 230 * time.Millisecond },
		})
	}
	s := newScene(t, meters...)
	s.wait(3)
	var tickets []uint64
	for i, m := range meters {
		if i%300 == 0 {
			s.strike(0, workload.Fault{Kind: Reload, Server: workload.Leader})
		}
		tickets = append(tickets, s.Send(1+i%s.Servers, api.Request{Query: fmt.Sprintf("sum(load{id=%q})", m.id), Accuracy: api.Within(0), DeadlineMs: 560}))
		s.wait(0.002)
	}
	s.wait(1)
	for _, ticket := range tickets {
		if r := s.Record(ticket); r.Reply == nil || r.Reply.Status != api.Answer {
			t.Errorf("at %v got %+v", r.Sent, r.Reply)
		}
	}
}

func TestFieldThatIsPartedFromItsServerMoves(t *testing.T) {
	s := restless(t)
	s.pester(1, 5)
	parted := s.leader()
	for _, p := range s.processes {
		s.sever([]route{{p.machine.number, parted}, {parted, p.machine.number}})
	}
	if refused := s.pester(1, 5); len(refused) > 0 && refused[len(refused)-1]-refused[0] > 400*time.Millisecond {
		t.Errorf("queries were refused at %v", refused)
	}
	// The question can spare one meter, so its answers do not show that all have moved.
	first := s.servers[0]
	if report := first.life.Node.Report(first.now()); report.StationsSynced != report.Stations || report.StationsAt[parted] > 0 {
		t.Errorf("parted from server %d, the %d stations are at %v", parted, report.Stations, report.StationsAt)
	}
}

func TestVersionRisesAfterEveryDiskIsLost(t *testing.T) {
	for _, earlierBlackouts := range []int{0, 3} {
		s := restless(t)
		s.blackouts(earlierBlackouts)
		before := s.keepAsking("sum(load)", 10, s.Now().Seconds()+10, api.Answer)
		s.loseEveryDisk(-time.Hour)
		s.wait(2)
		if after := s.ask("sum(load)", 10); after.Status != api.Answer || after.Version <= before.Version {
			t.Errorf("after %d blackouts and version %d: %+v", earlierBlackouts, before.Version, after)
		}
	}
}

func TestIdleFieldIsFoundAgainAfterItsSpareLinkIsReplaced(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: steady(40)})
	p := s.processes[0]
	s.sever([]route{{p.machine.number, s.leader()}, {s.leader(), p.machine.number}})
	s.wait(10)
	s.reconnectEverything()
	s.wait(5)
	s.keepAsking("sum(load)", 4, s.Now().Seconds()+1, api.Answer)
}

// As with the client libraries, there is no time to ask another server, but this one has sent an interim refusal.
func TestCallerKeepsARefusalFromAServerThatStopsJustBeforeItsReply(t *testing.T) {
	s := newScene(t, meter{id: "m", station: "s", reads: steady(20), declare: func(s *inventory.Sensor) { s.Latency = 300 * time.Millisecond }})
	s.wait(3)
	s.strike(5, workload.Fault{Kind: workload.Slow, Sensors: []string{"m"}, Latency: 3 * time.Second})
	ticket := s.Ask(api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 500})
	if s.wait(0.44); s.Record(ticket).Reply != nil {
		t.Fatalf("it had replied %+v", s.Record(ticket).Reply)
	}
	for server := range s.Servers {
		s.strike(1, workload.Fault{Kind: workload.Pause, Server: server + 1})
	}
	if s.wait(0.1); s.Record(ticket).Reply == nil || s.Record(ticket).Reply.Reason == api.NoServer {
		t.Errorf("got %+v", s.Record(ticket).Reply)
	}
}

func TestCallerKeepsItsRefusalFromEvidenceIfASecondTryIsShed(t *testing.T) {
	s := newScene(t, meter{id: "m", station: "s", reads: steady(20), declare: func(s *inventory.Sensor) { s.Latency = 300 * time.Millisecond }},
		meter{id: "quick", station: "s", reads: steady(20)})
	s.wait(3)
	s.strike(5, workload.Fault{Kind: workload.Slow, Sensors: []string{"m"}, Latency: 3 * time.Second})
	ticket := s.Ask(api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 500})
	s.wait(0.41)
	s.strike(1, workload.Fault{Kind: workload.Isolate, Server: s.turn + 1})
	if s.wait(0.1); s.Record(ticket).Reply == nil || s.Record(ticket).Reply.High > 120.1 {
		t.Errorf("got %+v", s.Record(ticket).Reply)
	}
}
