package bench

import (
	"context"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

type fixedCaller api.Reply

func (fixedCaller) Connect(context.Context) {}

func (c fixedCaller) Ask(context.Context, api.Request) (*api.Reply, error) {
	return (*api.Reply)(&c), nil
}

func TestRefusalOfGroupsIsJudgedAlikeWhetherOrNotItIsSaved(t *testing.T) {
	run := check.Run{
		Inventory: testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max,feeder\na,load,0,100,1\nb,load,0,100,1\n"))),
		Truth:     []workload.Series{{Values: []float64{10}}, {Values: []float64{20}}},
		WarmUp:    time.Hour,
	}
	for _, c := range []struct {
		name      string
		blockers  []string
		reachable float64
		wrong     int
	}{
		{"true", []string{"b"}, 10, 0},
		{"false of the reachable sensor", []string{"b"}, 11, 1},
		{"silent about its blocker", nil, 10, 1},
	} {
		for _, whole := range []bool{false, true} {
			group := api.Group{Value: "1", Status: api.Refusal, Low: 10, High: 110, Sensors: 2, Reachable: &api.Reachable{Sensors: 1, Low: c.reachable, High: c.reachable}}
			load := Load{Zero: time.Now(), Whole: whole, Caller: fixedCaller{
				Status: api.Refusal, Reason: api.TooSlow, Low: 10, High: 110, Sensors: 2, Blockers: c.blockers, Groups: []api.Group{group},
			}}
			run.Records = []check.Record{load.record(t.Context(), api.Request{Query: "sum(load) by (feeder)", Accuracy: api.Within(1), DeadlineMs: 60_000})}
			if result := check.Judge(run); result.Wrong != c.wrong {
				t.Errorf("a refusal that is %s, with Whole %t: %v", c.name, whole, result)
			}
		}
	}
}

func TestReachablePartOfARefusalIsJudgedWhetherOrNotItIsSaved(t *testing.T) {
	run := check.Run{
		Inventory: testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max\na,load,0,100\nb,load,0,100\n"))),
		Truth:     []workload.Series{{Values: []float64{10}}, {Values: []float64{20}}},
		WarmUp:    time.Hour,
	}
	for reachable, wrong := range map[float64]int{10: 0, 11: 1} {
		for _, whole := range []bool{false, true} {
			load := Load{Zero: time.Now(), Whole: whole, Caller: fixedCaller{
				Status: api.Refusal, Reason: api.TooSlow, Low: 10, High: 110, Sensors: 2,
				Blockers: []string{"b"}, Reachable: &api.Reachable{Sensors: 1, Low: reachable, High: reachable},
			}}
			run.Records = []check.Record{load.record(t.Context(), api.Request{Query: "sum(load)", Accuracy: api.Within(1), DeadlineMs: 60_000})}
			if result := check.Judge(run); result.Wrong != wrong {
				t.Errorf("a reachable part of %v, with Whole %t: %v", reachable, whole, result)
			}
		}
	}
}
