package chaos

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

func TestPromisesHoldWhileEveryColumnIsEdited(t *testing.T) {
	for _, family := range []uint64{0, OnDemandSeeds, SecondTrySeeds, LateReadSeeds, StandstillSeeds, LoneSeeds, AnyStopSeeds} {
		t.Run(fmt.Sprint(family), func(t *testing.T) { runTrials(t, family+EditSeeds+*firstSeed, *seeds/15) })
	}
}

func TestEditorKnowsEveryColumn(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[row]()) {
		// Another ID is another sensor, which retirements and returns cover.
		if !field.Anonymous && field.Name != "ID" && !slices.ContainsFunc(columnEdits, func(e columnEdit) bool { return e.field == field.Name }) {
			t.Errorf("columnEdits never changes %s", field.Name)
		}
	}
}

// A new sample just then may still be refused, since its probe must wait for the station's snapshot.
func TestEditOfOneSensorRefusesNothingAboutItsNeighbour(t *testing.T) {
	for name, reads := range map[string]func(int) float64{"steady": steady(10), "moving": wobbling} {
		s := newScene(t, meter{id: "a", station: "s", reads: reads}, meter{id: "b", station: "s", reads: steady(20), declare: func(row *inventory.Sensor) { row.Quantity = "level" }})
		s.Weather.Reach = 20 * time.Millisecond
		request := api.Request{Query: "sum(load)", Accuracy: api.Within(1), DeadlineMs: 150}
		s.askThroughout(5, request)
		var tickets []uint64
		for second := range 16 {
			s.RunUntil(time.Duration(8+second)*time.Second + 200*time.Millisecond)
			for i := range 71 {
				if tickets = append(tickets, s.Send(1+i%s.Servers, request)); i == 40 {
					s.edit(func(row *inventory.Sensor) {
						if row.ID == "b" {
							row.Limits.Hi++
						}
					})
				}
				s.wait(0.006)
			}
		}
		s.wait(1)
		var refused []time.Duration
		for _, ticket := range tickets {
			if r := s.Record(ticket); r.Reply.Status != api.Answer {
				refused = append(refused, r.Sent)
			}
		}
		if len(refused) > 0 {
			t.Errorf("%s: %d were refused, at %v", name, len(refused), refused)
		}
	}
}

func TestEditBringsBackNothingThatIsSilent(t *testing.T) {
	for name, fault := range map[string]workload.Fault{
		"process": {Kind: KillField},
		"station": {Kind: workload.Cut, Stations: []string{"s"}},
		"sensors": {Kind: workload.Cut, Sensors: []string{"a", "b"}},
	} {
		s := newScene(t, meter{id: "a", station: "s", reads: steady(10)}, meter{id: "b", station: "s", reads: steady(20)})
		s.Weather.Reach = 20 * time.Millisecond
		s.strike(30, fault)
		s.askThroughout(12, exactSum)
		for range 3 {
			s.edit(func(row *inventory.Sensor) {
				if row.ID == "b" {
					row.Limits.Hi++
				}
			})
			for end := s.Now() + 2*time.Second; s.Now() < end; s.wait(0.01) {
				if reply := s.ask("sum(load)", 1000); reply.Unreachable != 2 {
					t.Fatalf("%s: at %v, %d are unreachable", name, s.Now(), reply.Unreachable)
				}
			}
		}
		s.RunUntil(35 * time.Second)
		if reply := s.request(exactSum); reply.Status != api.Answer || reply.Unreachable != 0 {
			t.Errorf("%s: once it is back, %+v", name, reply)
		}
	}
}

// In this seed the servers carry a sensor's silence across an edit, except for the one that has restarted and gets its station's link.
func TestSilenceEndsAlthoughTheServerWithTheLinkNeverKnewOfIt(t *testing.T) {
	if _, err := survive(EditSeeds+20636, nil); err != nil {
		t.Error(err)
	}
}

// In this seed an old report strays in just after its sensor has returned to service.
func TestLateReportIsNotUsedAfterAReturnToService(t *testing.T) { runTrials(t, 500710578, 1) }
