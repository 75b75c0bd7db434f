package chaos

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

func (s scene) expectOutOfRange(query string, high float64, ids ...string) {
	s.t.Helper()
	if reply := s.expectVerdict(query, api.Unknown); reply.High < high || !slices.Equal(reply.OutOfRange, ids) {
		s.t.Errorf("at %v: %s gave %+v, want it to reach %g and name %v", s.Now(), query, reply, high, ids)
	}
}

func TestReadingOutsideTheLimitsIsReportedUnasked(t *testing.T) {
	reads := func(second int) float64 { return []float64{40, 900, 900, 2000, 40}[min(second/10, 4)] }
	s := newScene(t, meter{id: "high", station: "east", reads: reads}, meter{id: "b", station: "west", reads: steady(30)})
	s.expectVerdict("sum(load) > 500", api.No)
	s.RunUntil(11500 * time.Millisecond)
	s.expectOutOfRange("sum(load) > 500", 930, "high")
	s.expectOutOfRange("max(load) > 500", 900, "high")
	s.expectOutOfRange("count(load > 500) > 0", 1, "high")

	s.strike(2, workload.Fault{Kind: workload.Kill, Server: workload.Leader})
	s.RunUntil(21 * time.Second)
	s.expectOutOfRange("sum(load) > 500", 930, "high")
	s.RunUntil(31500 * time.Millisecond)
	s.expectOutOfRange("sum(load) > 1500", 2030, "high")
	s.RunUntil(41500 * time.Millisecond)
	if reply := s.expectVerdict("sum(load) > 500", api.No); reply.OutOfRange != nil {
		t.Errorf("back within its limits, %v is still named", reply.OutOfRange)
	}
}

func TestLostReportOfAReadingOutsideTheLimitsIsRepeated(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: turns(40, 4, 900)})
	s.strike(4, workload.Fault{Kind: workload.Cut, Sensors: []string{"a"}})
	s.RunUntil(8 * time.Second)
	s.expectOutOfRange("sum(load) > 500", 900, "a")
}

func TestSensorStuckOutsideItsLimitsCostsNothingMore(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: turns(40, 4, 900)})
	s.RunUntil(8 * time.Second)
	pushes := s.processes[0].field.Totals().Pushes
	s.wait(20)
	if more := s.processes[0].field.Totals().Pushes - pushes; pushes != 1 || more != 0 {
		t.Errorf("it pushed %d times, and then %d more", pushes, more)
	}
}

func TestVerdictAtItsLimitIsExact(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "east", reads: steady(0.1)}, meter{id: "b", station: "west", reads: steady(0.2)})
	s.expectVerdict("sum(load) > 0.3", api.No)
	s.expectVerdict("sum(load) >= 0.3", api.Yes)
	s.expectVerdict("avg(load) <= 0.15", api.Yes)
}

func TestSilentSensorsThatTakeUpExactlyTheAccuracyLeaveAnAnswer(t *testing.T) {
	s := newScene(t, loneMeters(7, 300*time.Millisecond, func(i, second int) float64 { return 0.1 * float64(1+(i+3)*second%97) })...)
	s.strike(30, workload.Fault{Kind: workload.Cut, Stations: []string{"s0", "s1"}})
	s.keepAsking("sum(load)", 400, 9, api.Answer)
	for second := 10; second < 20; second++ {
		s.RunUntil(time.Duration(second)*time.Second + 500*time.Millisecond) // Clear of every sample boundary.
		if reply := s.ask("sum(load)", 200); reply.Status != api.Answer {
			t.Errorf("at %v: got %+v", s.Now(), reply)
		}
	}
}

func TestUnreachableCountsSensorsThatDoNotBlock(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "east", reads: steady(40)}, meter{id: "b", station: "west", reads: steady(30)})
	s.strike(20, workload.Fault{Kind: workload.Cut, Stations: []string{"west"}})
	s.keepAsking("sum(load)", 4, 10, api.Refusal)
	if reply := s.ask("count(load > 100)", 0); reply.Status != api.Answer || reply.Unreachable != 1 {
		t.Errorf("got %+v, want an answer with 1 sensor unreachable", reply)
	}
}

func TestSensorIsUnreachableOnlyOnceItStandsAtItsLimits(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: steady(40), declare: func(row *inventory.Sensor) { row.Period = 30 * time.Second }})
	s.ask("sum(load)", 0)
	s.strike(100, workload.Fault{Kind: workload.Cut, Stations: []string{"s"}})
	s.RunUntil(20 * time.Second)
	if reply := s.ask("sum(load)", 0); reply.Status != api.Answer || reply.Unreachable != 0 {
		t.Errorf("within its period, got %+v", reply)
	}
	s.RunUntil(36 * time.Second)
	if reply := s.ask("sum(load)", 0); reply.High != 100 || reply.Unreachable != 1 {
		t.Errorf("after it, got %+v", reply)
	}
}
