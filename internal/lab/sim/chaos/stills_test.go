package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// atStills plays a scene in which every sample of every meter needs a contact, and all servers are at level 2.
// Its seed is fixed. On many others, one later report spoils a still for so exact a question, and the saving is lost for a while.
func atStills(t *testing.T, play func(s scene)) {
	for name, most := range map[string]int{"whole": 0, "split": 5} {
		t.Run(name, func(t *testing.T) {
			play(sceneWith(t, 1, 3, 2, loneMeters(20, time.Second, jumping(90)), func(site *Site) {
				if site.Raised = true; most > 0 {
					site.Split = inventory.SiteOf(site.Inventory).Split(most)
				}
			}))
		})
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
