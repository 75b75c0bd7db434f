package chaos

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

func (s scene) expectVerdict(decision string, want api.Verdict) *api.Reply {
	s.t.Helper()
	reply := s.request(api.Request{Query: decision})
	if reply.Verdict != want || (reply.Status == api.Refusal) != (want == api.Unknown) {
		s.t.Errorf("%s gave %+v, want %s", decision, reply, want)
	}
	return reply
}

// withDeadMeter has meters that read 80 and 30 in the east, and in the west one that has long been cut off.
func withDeadMeter(t *testing.T) scene {
	s := newScene(t,
		meter{id: "high", station: "east", reads: steady(80)}, meter{id: "low", station: "east", reads: steady(30)},
		meter{id: "dead", station: "west", reads: steady(50)})
	s.strike(100, workload.Fault{Kind: workload.Cut, Stations: []string{"west"}})
	s.keepAsking("sum(load)", 1, 9.3, api.Refusal)
	return s
}

func TestDeadSensorBlocksAVerdictOnlyIfItCouldChangeIt(t *testing.T) {
	s := withDeadMeter(t)
	s.expectVerdict("sum(load) > 100", api.Yes)
	s.expectVerdict("sum(load) > 220", api.No)
	s.expectVerdict("max(load) >= 75", api.Yes)
	s.expectVerdict("min(load) > 35", api.No)
	s.expectVerdict("count(load > 20) >= 2", api.Yes)
	if reply := s.expectVerdict("sum(load) > 150", api.Unknown); !slices.Equal(reply.Blockers, []string{"dead"}) {
		t.Errorf("the blockers are %v", reply.Blockers)
	}
}

func TestVerdictExactlyOnTheLimitIsNotLeftToRounding(t *testing.T) {
	for value := 1.0; value <= 40; value++ {
		var meters []meter
		for i := range 3 + int(value)%5 {
			meters = append(meters, meter{id: fmt.Sprint("m", i), station: "s", reads: steady(value)})
		}
		s := newScene(t, meters...)
		s.wait(0.3)
		s.expectVerdict(fmt.Sprint("avg(load) >= ", value), api.Yes)
		s.expectVerdict(fmt.Sprint("avg(load) > ", value), api.No)
		s.expectVerdict(fmt.Sprint("sum(load) <= ", value*float64(len(meters))), api.Yes)
	}
}

func TestSumOfExactReadingsIsTheNearestNumberToTheExactSum(t *testing.T) {
	// Added one by one, these give 0.6000000000000001.
	s := newScene(t, meter{id: "a", station: "s", reads: steady(0.1)}, meter{id: "b", station: "s", reads: steady(0.2)},
		meter{id: "c", station: "s", reads: steady(0.3)})
	s.wait(0.3)
	if reply := s.ask("sum(load)", 0); reply.Status != api.Answer || reply.Low != 0.6 || reply.High != 0.6 {
		t.Errorf("got %+v", reply)
	}
	s.expectVerdict("sum(load) > 0.6", api.No)
}

func TestRelativeAccuracyOfZeroTakesExactReadings(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: turns(50, 8, 0)}, meter{id: "b", station: "s", reads: turns(50, 8, 0)})
	for s.wait(0.3); s.Now() < 12*time.Second; s.wait(1) {
		reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.WithinPercent(2)})
		if reply.Status != api.Answer || reply.High-reply.Low > 0.02*reply.Low {
			t.Errorf("at %v: got %+v", s.Now(), reply)
		}
	}
}

func TestGroupIsAnsweredAlthoughAnotherIsRefused(t *testing.T) {
	reply := withDeadMeter(t).ask("sum(load) by (station)", 1)
	if reply.Status != api.Refusal || len(reply.Groups) != 2 {
		t.Fatalf("got %+v", reply)
	}
	east, west := reply.Groups[0], reply.Groups[1]
	if east.Status != api.Answer || east.Low < 109 || east.High > 111 || west.Status != api.Refusal || west.Low != 0 || west.High != 100 {
		t.Errorf("got %+v and %+v", east, west)
	}
}

func TestListTellsTheCertainFromThePossible(t *testing.T) {
	s := withDeadMeter(t)
	for query, want := range map[string]string{
		"count(load > 60)":          "[high] [dead]",
		"min(load)":                 "[] [low dead]",
		`max(load{station="east"})`: "[high] []",
	} {
		reply := s.request(api.Request{Query: query, Accuracy: api.Within(0), List: true})
		if got := fmt.Sprint(reply.Certain, reply.Possible); got != want {
			t.Errorf("%s lists %s, want %s", query, got, want)
		}
	}
}

func TestSampledAfterWaitsForASampleTakenSinceThatReply(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: turns(90, 6, 10)})
	s.RunUntil(5200 * time.Millisecond)
	before := s.ask("max(load)", 1)
	after := s.request(api.Request{Query: "max(load)", Accuracy: api.Within(1), SampledAfter: before.ID, DeadlineMs: 3000})
	if before.Low < 89 || after.Status != api.Answer || after.High > 11 {
		t.Errorf("got %+v and then %+v", before, after)
	}
}

func TestSensorOutOfServiceCountsAtItsLimitsUnlessItIsSkipped(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: steady(40)}, meter{id: "out", station: "s", reads: steady(5), outOfService: "repair"})
	s.wait(0.3)
	s.expectAtLimits(s.keepAsking("sum(load)", 1, 4, api.Refusal), "out")
	reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(1), SkipOutOfService: true})
	if reply.Status != api.Answer || reply.Sensors != 1 || !slices.Equal(reply.Skipped, []string{"out"}) {
		t.Errorf("got %+v", reply)
	}
}

func TestExplanationNamesBrokenSensorsThatACountDoesNotNeed(t *testing.T) {
	s := newScene(t, meter{id: "sound", station: "east", reads: steady(40)}, meter{id: "out", station: "east", reads: steady(5), outOfService: "repair"},
		meter{id: "bad", station: "east", reads: steady(math.NaN())}, meter{id: "dead", station: "west", reads: steady(50)})
	s.wait(0.3)
	s.keepAsking("sum(load)", 1, 2, api.Refusal)
	s.strike(100, workload.Fault{Kind: workload.Cut, Stations: []string{"west"}})
	s.keepAsking("sum(load)", 1, 10, api.Refusal)
	reply := s.request(api.Request{Query: "count(load > 500)", Accuracy: api.Within(0), Explain: true})
	whys := map[string]api.Why{}
	for _, x := range reply.Explain {
		whys[x.Sensor] = x.Why
	}
	if reply.Status != api.Answer || whys["out"] != api.WhyOutOfService || whys["bad"] != api.WhyBadReading || whys["dead"] != api.WhySilent ||
		whys["sound"] != api.WhyTightEnough && whys["sound"] != api.WhyExact {
		t.Errorf("the %s explains %v", reply.Status, whys)
	}
}

func TestRefusalBlamesOnlyTheGroupsThatItRefuses(t *testing.T) {
	s := newScene(t, meter{id: "high", station: "east", reads: steady(80)}, meter{id: "out", station: "east", reads: steady(5), outOfService: "repair"},
		meter{id: "dead", station: "west", reads: steady(50)})
	s.strike(100, workload.Fault{Kind: workload.Cut, Stations: []string{"west"}})
	s.RunUntil(9300 * time.Millisecond)
	if reply := s.request(api.Request{Query: "sum(load) by (station) > 60"}); !slices.Equal(reply.Blockers, []string{"dead"}) || len(reply.BlockedStations) != 1 {
		t.Errorf("got %+v", reply)
	}
}
