package chaos

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// atStills plays a scene in which every sample of every meter needs a contact, and all servers are at level 2.
func atStills(t *testing.T, play func(s scene)) {
	for name, most := range map[string]int{"whole": 0, "split": 5} {
		for seed := *firstSeed; seed < *firstSeed+testtool.Sample(8); seed++ {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				t.Parallel()
				play(sceneWith(t, seed, 3, 2, loneMeters(20, time.Second, jumping(90)), func(site *Site) {
					if site.Raised = true; most > 0 {
						site.Split = inventory.SiteOf(site.Inventory).Split(most)
					}
				}))
			})
		}
	}
}

// askAround asks the servers in turn, ten times a second. It returns the share of replies that were answers, and that came within 20 ms.
func (s scene) askAround(seconds int) (answered, quick float64) {
	var tickets []uint64
	for i := range 10 * seconds {
		tickets = append(tickets, s.Send(1+i%3, api.Request{Query: "sum(load)", Accuracy: api.Within(1), DeadlineMs: 1000, MaxAgeMs: 5000}))
		s.wait(0.1)
	}
	s.wait(1)
	for _, ticket := range tickets {
		r := s.Record(ticket)
		if r.Reply != nil && r.Reply.Status == api.Answer {
			answered++
		}
		if r.Received-r.Sent <= 20*time.Millisecond {
			quick++
		}
	}
	return answered / float64(len(tickets)), quick / float64(len(tickets))
}

func TestRecurringAgedQuestionReadsEachSensorOnceInAnAge(t *testing.T) {
	atStills(t, func(s scene) {
		s.askAround(15)
		before := s.Totals()
		answered, quick := s.askAround(19)
		if contacts := s.Totals().Probes + s.Totals().Pushes - before.Probes - before.Pushes; contacts > 20*6 || answered < 1 || quick < 0.9 {
			s.t.Errorf("%d contacts in 20 s, with %v answered and %v at once", contacts, answered, quick)
		}
	})
}

func TestRefusalIsNeverAboutAStill(t *testing.T) {
	atStills(t, func(s scene) {
		s.askAround(12)
		s.strike(12, workload.Fault{Kind: workload.Cut, Stations: []string{s.Inventory.Stations[0].Name}})
		if answered, _ := s.askAround(11); answered > 0.5 {
			s.t.Errorf("%v were answered", answered)
		}
		if answered, _ := s.askAround(10); answered < 0.7 {
			s.t.Errorf("after the station's return, %v were answered", answered)
		}
	})
}

// calmAtStills has meters that never move, once they have settled into stills. Each station has two.
func calmAtStills(t *testing.T) scene {
	t.Parallel()
	meters := loneMeters(20, time.Second, twenty)
	for i := range meters {
		meters[i].station, meters[i].phase = meters[i/2].id, meters[i-i%2].phase
	}
	s := sceneWith(t, *firstSeed, 3, 2, meters, func(site *Site) { site.Raised = true })
	s.askAround(25)
	return s
}

func TestStationsVouchUnaskedOnceInAStill(t *testing.T) {
	s := calmAtStills(t)
	before := s.Totals()
	answered, _ := s.askAround(17)
	if after := s.Totals(); answered < 1 || after.Vouches-before.Vouches != 10*4 || after.BareOrders != before.BareOrders {
		t.Errorf("%v were answered, and four stills took the totals from %+v to %+v", answered, before, after)
	}
}

func TestStillsStayWhereTheyAreWhicheverServerRestarts(t *testing.T) {
	s := calmAtStills(t)
	stillAt := func() time.Duration {
		sent := s.Now()
		reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(1), DeadlineMs: 1000, MaxAgeMs: 5000})
		return sent - time.Duration(reply.InstantAgeMs)*time.Millisecond
	}
	// An answer may be about any instant in the samples of a still, which end within 100 ms of it.
	first := stillAt()
	for server := 1; server <= 3; server++ {
		s.strike(2, workload.Fault{Kind: workload.Kill, Server: server})
		s.wait(4)
		s.askAround(14)
		if moved := (stillAt() - first + stills.Every/2) % stills.Every; (moved - stills.Every/2).Abs() > 150*time.Millisecond {
			t.Fatalf("after server %d restarted, stills have moved by %v", server, moved-stills.Every/2)
		}
	}
}

func TestSilentSensorWidensAgedRepliesBeforeTheNextStill(t *testing.T) {
	s := calmAtStills(t)
	aged := api.Request{Query: "sum(load)", Accuracy: api.Within(1), DeadlineMs: 200, MaxAgeMs: 60_000}
	for s.request(aged).InstantAgeMs > 600 {
		s.wait(0.05) // The next still must be far off.
	}
	s.strike(10, workload.Fault{Kind: workload.Cut, Sensors: []string{"m3"}})
	s.wait(1.8) // That is a period, and the time that its station takes to be sure.
	for _, request := range []api.Request{aged, exactLoad(200)} {
		reply := s.request(request)
		if s.expectSensor(reply, "m3", 0, 100, 100); reply.Status != api.Refusal {
			t.Errorf("with an age of %d ms, got %+v", request.MaxAgeMs, reply)
		}
	}
}

// askFeeders asks about each of twelve in turn, over a link whose round trip is nearly half the deadline.
// Each has one periodic meter, and one that is read as the test says.
func askFeeders(t *testing.T, read string, most, maxAgeMs int) (refused, idleReads int) {
	const feeders = 12
	meters := loneMeters(2*feeders, time.Second, jumping(20))
	for i := feeders; i < len(meters); i++ {
		meters[i].declare = func(s *inventory.Sensor) {
			if s.Read = read; read == inventory.OnDemand {
				s.MaxRate = 20
			}
		}
	}
	s := sceneWith(t, *firstSeed, 3, 2, meters, func(site *Site) {
		if site.Raised = true; most > 0 {
			site.Split = inventory.SiteOf(site.Inventory).Split(most)
		}
	})
	s.Weather.Reach = 50 * time.Millisecond
	s.wait(8)
	for n := range 4 * feeders {
		query := fmt.Sprintf(`sum(load{id=~"m%d|m%d"})`, n%feeders, n%feeders+feeders)
		ticket := s.Send(1+n%3, api.Request{Query: query, Accuracy: api.Within(1), DeadlineMs: 300, MaxAgeMs: maxAgeMs})
		if s.wait(0.77); s.Record(ticket).Reply.Status != api.Answer {
			refused++
		}
	}
	before := s.Totals().Probes
	s.wait(10)
	return refused, int(s.Totals().Probes - before)
}

func TestAgeBringsNoRefusalAndNoRead(t *testing.T) {
	for _, read := range []string{inventory.OnDemand, inventory.WhenAsked} {
		for name, most := range map[string]int{"whole": 0, "split": 5} {
			t.Run(read+" "+name, func(t *testing.T) {
				t.Parallel()
				freshRefused, freshReads := askFeeders(t, read, most, 0)
				if refused, reads := askFeeders(t, read, most, 5000); refused > freshRefused+2 || reads > freshReads {
					t.Errorf("%d were refused, and %d reads followed the last query; with no age, %d and %d", refused, reads, freshRefused, freshReads)
				}
			})
		}
	}
}

// Each question is new, so no earlier instant answers it.
func TestHurriedQueryDoesNotWaitForTheNextStill(t *testing.T) {
	atStills(t, func(s scene) {
		s.askAround(5)
		for i := range 20 {
			query := fmt.Sprintf(`max(load{id="m%d"})`, i)
			began := s.Now()
			if s.request(api.Request{Query: query, Accuracy: api.Within(0), DeadlineMs: 4000, MaxAgeMs: 5000, Hurry: true}); s.Now()-began > 150*time.Millisecond {
				s.t.Errorf("%s took %v", query, s.Now()-began)
			}
			s.RunUntil(began + 1250*time.Millisecond)
		}
	})
}
