package chaos

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// eachWayOfEditing runs a test with and without partitions, and with edits that the log takes with their former limits or without.
func eachWayOfEditing(t *testing.T, meters []meter, test func(*testing.T, scene)) {
	for _, logged := range []bool{true, false} {
		for _, divided := range []bool{false, true} {
			t.Run(fmt.Sprint("logged ", logged, ", divided ", divided), func(t *testing.T) {
				t.Parallel()
				s := sceneWith(t, *firstSeed, 3, 1, meters, func(site *Site) {
					if site.LoggedEdits = logged; divided {
						stationsApart(site)
					}
				})
				s.wait(2)
				s.ask("sum(load)", 5)
				test(t, s)
			})
		}
	}
}

func (s scene) setEveryMax(limit float64) {
	rows := slices.Clone(s.whole.List())
	for i := range rows {
		rows[i].Limits.Hi = limit
	}
	s.publishWhole(testtool.MustGet(inventory.New(rows, nil)).Following(s.whole), nil, 0)
}

func TestSilentSensorKeepsItsFormerLimitsThroughABlackout(t *testing.T) {
	eachWayOfEditing(t, loneMeters(2, time.Second, func(_, _ int) float64 { return 80 }), func(t *testing.T, s scene) {
		s.strike(100, workload.Fault{Kind: KillField})
		for _, limit := range []float64{70, 60} {
			s.wait(1)
			s.setEveryMax(limit)
		}
		s.wait(2)
		for server := 1; server <= 3; server++ {
			s.strike(0.4, workload.Fault{Kind: workload.Kill, Server: server})
		}
		s.wait(10)
		if r := s.request(api.Request{Query: "max(load) > 75"}); r.InventoryVersion != 2 || r.High != 100 || r.OutOfRange != nil {
			t.Errorf("got %+v", r)
		}
	})
}

func TestLiveSensorTakesItsNarrowedLimitsUnasked(t *testing.T) {
	asked := readOnDemand("asked", 20, 0.2)
	asked.station = "s2"
	eachWayOfEditing(t, append(loneMeters(2, time.Second, twenty), asked), func(t *testing.T, s scene) {
		s.setEveryMax(60)
		s.wait(6)
		s.strike(100, workload.Fault{Kind: KillField})
		s.wait(15)
		ticket := s.Send(1, api.Request{Query: "max(load)", Accuracy: api.Within(0), DeadlineMs: 500})
		s.wait(1)
		if r := s.Record(ticket).Reply; r.InventoryVersion != 1 || r.High != 60 || r.OutOfRange != nil {
			t.Errorf("got %+v", r)
		}
	})
}

func TestLoggedEditNeitherOpensALimitNorNamesASoundSensor(t *testing.T) {
	eachWayOfEditing(t, loneMeters(2, time.Second, twenty), func(t *testing.T, s scene) {
		first := len(s.Records)
		s.setEveryMax(60)
		for i := range 300 {
			s.Send(1+i%3, api.Request{Query: "max(load)", Accuracy: api.Within(math.MaxFloat32), DeadlineMs: 200})
			s.wait(0.004)
		}
		s.wait(1)
		for _, r := range s.Records[first:] {
			if r.Reply.OutOfRange != nil || s.LoggedEdits && r.Reply.Version != 0 && r.Reply.High > 100 {
				t.Fatalf("at %v: got %+v", r.Sent, r.Reply)
			}
		}
	})
}
