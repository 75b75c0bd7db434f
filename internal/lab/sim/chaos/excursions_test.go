package chaos

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

// edit gives every server a new inventory at once.
func (s scene) edit(change func(*inventory.Sensor)) { s.editAt(s.servers, change) }

// editAt leaves it to the test when the other servers build the new inventory.
func (s scene) editAt(servers []*server, change func(*inventory.Sensor)) {
	sensors := slices.Clone(s.catalog.Inventory().List())
	for i := range sensors {
		change(&sensors[i])
	}
	s.superseded = append(s.superseded, s.catalog)
	s.catalog, s.version = query.NewCatalog(testtool.MustGet(inventory.New(sensors, nil))), s.version+1
	s.catalog.Version = s.version
	for _, server := range servers {
		server.life.build(s.catalog)
	}
}

// withHotMeter has a meter that is known to read 150, at a station that has since been cut off.
func withHotMeter(t *testing.T) scene {
	s := newScene(t, meter{id: "hot", station: "s", reads: steady(150)}, meter{id: "other", station: "s", reads: steady(30)})
	s.RunUntil(4 * time.Second)
	s.strike(100, workload.Fault{Kind: workload.Cut, Stations: []string{"s"}})
	s.RunUntil(12 * time.Second)
	return s
}

func (s scene) expectHotOnEveryServer() {
	s.t.Helper()
	for range 5 * s.Servers {
		s.expectOutOfRange("count(load > 120) > 0", 1, "hot")
	}
}

func TestRefusalWithoutARoundHoldsAReadingOutsideTheLimits(t *testing.T) {
	reply := withHotMeter(t).request(api.Request{Query: "max(load)", Accuracy: api.Within(1), SampledAfter: "now", List: true})
	if reply.High != 150 || !slices.Equal(reply.OutOfRange, []string{"hot"}) || reply.Unreachable != 2 || len(reply.Possible) != 2 {
		t.Errorf("got %+v", reply)
	}
}

func TestReadingOutsideTheLimitsOutlastsAnEditOfItsStation(t *testing.T) {
	s := withHotMeter(t)
	s.edit(func(row *inventory.Sensor) { row.Unit = "kW" })
	s.wait(0.5)
	s.expectHotOnEveryServer()
}

func TestReadingOutsideTheLimitsOutlastsEveryServer(t *testing.T) {
	for name, together := range map[string][][]int{"in turn": {{1}, {2}, {3}}, "a majority at once": {{1, 2}}} {
		t.Run(name, func(t *testing.T) {
			s := withHotMeter(t)
			s.edit(func(row *inventory.Sensor) { row.Unit = "kW" }) // The station is now out of step, so no copy has its evidence.
			for _, servers := range together {
				s.wait(1)
				for _, server := range servers {
					s.strike(1, workload.Fault{Kind: workload.Kill, Server: server})
				}
				s.wait(15)
			}
			s.expectHotOnEveryServer()
		})
	}
}

// The server catches up from the streams after a short absence, and by a copy after a long one.
func TestServerThatWasAwayAcrossAnEditLearnsOfAReadingOutsideTheLimits(t *testing.T) {
	for _, servers := range []int{3, 5} {
		for _, back := range []float64{7, 14} {
			for _, buildsAfter := range []float64{0, 0.02, 0.5} {
				s := sceneWith(t, *firstSeed, servers, 1, []meter{{id: "hot", station: "s", reads: turns(50, 5, 150)}, {id: "other", station: "s", reads: steady(30)}})
				s.RunUntil(3 * time.Second)
				s.strike(back-3, workload.Fault{Kind: workload.Isolate, Server: 1})
				s.wait(1)
				s.editAt(s.servers[1:], func(row *inventory.Sensor) { row.Unit = "kW" })
				s.RunUntil(6 * time.Second)
				s.strike(100, workload.Fault{Kind: KillField})
				s.wait(back - 6)
				s.after(time.Duration(buildsAfter*float64(time.Second)), func() { s.servers[0].life.build(s.catalog) })
				var tickets []uint64
				for range 300 {
					tickets = append(tickets, s.Send(1, api.Request{Query: "max(load)", Accuracy: api.Within(1000), DeadlineMs: 1000}))
					s.wait(0.004)
				}
				s.wait(1)
				for i, ticket := range tickets {
					if reply := s.Record(ticket).Reply; reply.High < 150 || i == len(tickets)-1 && reply.Status != api.Answer {
						t.Fatalf("%d servers, back at %g s, built %g s later: %+v", servers, back, buildsAfter, reply)
					}
				}
			}
		}
	}
}

func TestHugeReadingLeavesTheOtherEndOfASumTight(t *testing.T) {
	s := newScene(t, meter{id: "wild", station: "s", reads: steady(9.9e37)}, meter{id: "other", station: "s", reads: steady(30)})
	s.RunUntil(4300 * time.Millisecond)
	if reply := s.ask("sum(load)", 1); reply.Low < 29 || reply.Low > 30 || reply.High < 9.9e37 {
		t.Errorf("got %+v", reply)
	}
}

func TestExcursionThatEndedUnseenIsCheckedUnasked(t *testing.T) {
	s := newScene(t, meter{id: "hot", station: "s", reads: turns(150, 8, 40)})
	s.RunUntil(5 * time.Second)
	s.strike(5, workload.Fault{Kind: KillField})
	s.RunUntil(16 * time.Second)
	for _, server := range s.servers {
		if known := server.life.Node.Stretched().Excursions(); known != nil {
			t.Errorf("server %d still has %v", server.number, known)
		}
	}
}

func TestStationKeepsAnUnsentExcursionThroughBadReadings(t *testing.T) {
	hot := func(second int) float64 {
		if second >= 9 {
			return math.NaN()
		}
		return turns(50, 6, 150)(second)
	}
	s := newScene(t, meter{id: "hot", station: "s", reads: hot}, meter{id: "other", station: "s", reads: steady(30)})
	s.keepAsking("sum(load)", 4, 4, api.Answer)
	mend := s.sever([]route{{-1, 1}, {-1, 2}, {-1, 3}})
	s.RunUntil(14 * time.Second)
	mend()
	s.RunUntil(18 * time.Second)
	s.expectHotOnEveryServer()
}

// Server 1 comes back after the station's snapshot, and the station cannot hear its request for another.
func TestServerThatIsOutOfStepWithAStationTakesItsReadingOutsideTheLimits(t *testing.T) {
	s := newScene(t, meter{id: "hot", station: "s", reads: turns(50, 7, 150)}, meter{id: "other", station: "s", reads: steady(30)})
	s.RunUntil(3 * time.Second)
	s.strike(2.5, workload.Fault{Kind: workload.Isolate, Server: 1})
	s.wait(1)
	s.editAt(s.servers[1:], func(row *inventory.Sensor) { row.Unit = "kW" })
	s.RunUntil(5400 * time.Millisecond)
	s.sever([]route{{1, -1}, {2, -1}, {3, -1}})
	s.RunUntil(6 * time.Second)
	s.servers[0].life.build(s.catalog)
	s.RunUntil(8 * time.Second)
	for _, server := range s.servers {
		if known := server.life.Node.Stretched().Excursions(); len(known) != 1 {
			t.Errorf("server %d has %v", server.number, known)
		}
	}
}

func TestEditThatSplitsTheSiteAndNarrowsALimitDeniesNoReading(t *testing.T) {
	s := sceneWith(t, *firstSeed, 5, 1, loneMeters(3, time.Second, func(_, _ int) float64 { return 80 }))
	s.keepAsking("sum(load)", 0, 3, api.Answer)
	s.strike(100, workload.Fault{Kind: KillField})
	s.wait(10)
	rows := slices.Clone(s.Inventory.List())
	rows[2].Limits.Hi = 60
	narrowed := Site{Inventory: testtool.MustGet(inventory.New(rows, nil))}
	stationsApart(&narrowed)
	s.publish(narrowed.Split)
	first := len(s.Records)
	for i := range 2000 {
		s.Send(1+i%5, api.Request{Query: `max(load{id="m2"}) > 70`, DeadlineMs: 200})
		s.wait(0.004)
	}
	s.wait(1)
	for _, r := range s.Records[first:] {
		if r.Reply.High < 80 {
			t.Fatalf("at %v: got %+v", r.Sent, r.Reply)
		}
	}
	if last := s.Records[len(s.Records)-1].Reply; last.High != 100 || last.OutOfRange != nil {
		t.Errorf("in the end it gives %+v", last)
	}
}

func TestSensorThatMovesToALostPartitionKeepsItsFormerLimits(t *testing.T) {
	s := sceneWith(t, *firstSeed, 5, 1, loneMeters(2, time.Second, func(_, _ int) float64 { return 80 }), stationsApart)
	s.keepAsking("sum(load)", 0, 3, api.Answer)
	s.pauseSecondPartition(20)
	s.move("s0", 2)
	s.wait(2)
	rows := slices.Clone(s.Inventory.List())
	rows[0].Limits.Hi = 60
	s.publishWhole(testtool.MustGet(inventory.New(rows, nil)), nil, 0)
	s.wait(2)
	ticket := s.Send(2, api.Request{Query: `max(load{id="m0"}) > 70`, DeadlineMs: 200})
	if s.wait(1); s.Record(ticket).Reply.High != 100 {
		t.Errorf("got %+v", s.Record(ticket).Reply)
	}
}
