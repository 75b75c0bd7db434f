package chaos

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/wire"
)

func TestSumWithOneSensorCutOffWidensAndNeverDips(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "east", reads: steady(40)}, meter{id: "b", station: "west", reads: steady(30)})
	s.keepAsking("sum(load)", 4, 8, api.Answer)
	s.strike(20, workload.Fault{Kind: workload.Cut, Stations: []string{"west"}})
	s.wait(1)
	reply := s.keepAsking("sum(load)", 4, 18, api.Refusal)
	if reply.Low > 40 || reply.Low < 36 || reply.High < 140 || reply.High > 144 || reply.Sensors != 2 || reply.Unreachable != 1 {
		t.Errorf("got %+v, want about [40, 140] over 2 sensors, 1 of them unreachable", reply)
	}
}

func TestOnlyTheSilentOfTwoSteadySensorsWidens(t *testing.T) {
	s := newScene(t, meter{id: "steady", station: "s", reads: steady(40)}, meter{id: "silent", station: "s", reads: steady(40)})
	s.keepAsking("sum(load)", 4, 8, api.Answer)
	s.strike(20, workload.Fault{Kind: workload.Cut, Sensors: []string{"silent"}})
	s.wait(1)
	reply := s.keepAsking("sum(load)", 4, 12, api.Refusal)
	s.expectSensor(reply, "steady", 40, 40, 4)
	s.expectAtLimits(reply, "silent")
	if !slices.Equal(reply.Blockers, []string{"silent"}) {
		t.Errorf("the blockers are %v", reply.Blockers)
	}
}

// A driver turns bad quality and a register's "no data" pattern into NaN.
func TestBadReadingOfAnUnchangedValueIsNeitherZeroNorClamped(t *testing.T) {
	for _, bad := range []float64{math.NaN(), 1e300, math.Inf(1)} {
		t.Run(fmt.Sprint(bad), func(t *testing.T) {
			s := newScene(t, meter{id: "a", station: "s", reads: turns(40, 8, bad), truth: steady(40)})
			s.keepAsking("sum(load)", 4, 7.5, api.Answer)
			s.RunUntil(8*time.Second + 2*step)
			s.expectAtLimits(s.keepAsking("sum(load)", 4, 11, api.Refusal), "a")
		})
	}
}

func TestCreepInSmallStepsIsReported(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: func(second int) float64 { return min(100, 90+0.25*float64(second)) }})
	if reply := s.keepAsking("max(load)", 4, 42, api.Answer); reply.Low < 96 {
		t.Errorf("after creeping to 100 the value is in [%g, %g]", reply.Low, reply.High)
	}
}

func TestStationThatRestartsWithoutASensorDoesNotVouchForIt(t *testing.T) {
	s := newScene(t, meter{id: "kept", station: "s", reads: steady(40)}, meter{id: "gone", station: "s", reads: turns(10, 9, 90)})
	s.keepAsking("sum(load)", 4, 8, api.Answer)
	s.strike(0.2, workload.Fault{Kind: workload.Restart, Stations: []string{"s"}})
	s.strike(30, workload.Fault{Kind: workload.Cut, Sensors: []string{"gone"}})
	s.wait(1)
	reply := s.keepAsking("sum(load)", 4, 14, api.Refusal)
	s.expectSensor(reply, "kept", 40, 40, 4)
	s.expectAtLimits(reply, "gone")
}

func (s scene) reconnectEverything() {
	for n := 1; n <= s.Servers; n++ {
		s.strike(0, workload.Fault{Kind: Reconnect, Server: n})
	}
}

func TestEveryStationReconnectsAtOnce(t *testing.T) {
	var meters []meter
	for i := range 50 {
		meters = append(meters, meter{id: fmt.Sprint("m", i), station: fmt.Sprint("s", i), reads: func(second int) float64 { return float64(i + second%7) }})
	}
	s := newScene(t, meters...)
	s.keepAsking("sum(load)", 100, 8, api.Answer)
	s.reconnectEverything()
	for s.Now() < 10*time.Second {
		s.ask("sum(load)", 100)
	}
	s.keepAsking("sum(load)", 100, 14, api.Answer)
}

func TestLateCloseOfAnOldConnectionSparesTheNewOne(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: func(second int) float64 { return float64(second) }})
	s.keepAsking("max(load)", 0, 5, api.Answer)
	for server := range s.Servers {
		s.processes[0].hangUp(server, 4*time.Second)
	}
	s.wait(2)
	s.keepAsking("max(load)", 0, 14, api.Answer)
}

func TestFrameFromBeforeARestartIsIgnored(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: turns(10, 8, 90)})
	held := 0
	s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
		if s.Now() > 6*time.Second && s.Now() < 8*time.Second {
			held += len(up.Frames)
			return 5 * time.Second
		}
		return 0
	}
	s.keepAsking("max(load)", 4, 5.5, api.Answer)
	for s.Now() < 7500*time.Millisecond {
		s.ask("max(load)", 0)
	}
	s.strike(0.6, workload.Fault{Kind: workload.Restart, Stations: []string{"s"}})
	s.RunUntil(10 * time.Second)
	s.expectSensor(s.keepAsking("max(load)", 4, 15, api.Answer), "a", 90, 90, 4)
	if held == 0 {
		t.Error("no frame was held back")
	}
}

func TestWallClockStepsChangeNothing(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: func(second int) float64 { return float64(3 * second) }})
	s.keepAsking("max(load)", 4, 5, api.Answer)
	for n := 1; n <= s.Servers; n++ {
		s.strike(3, workload.Fault{Kind: WallStep, Server: n})
	}
	s.strike(3, workload.Fault{Kind: workload.Clock, Stations: []string{"s"}, Step: -time.Hour, DriftPPM: workload.MaxDriftPPM})
	s.keepAsking("max(load)", 4, 12, api.Answer)
}

func TestLateReplyToOneProbeDoesNotSatisfyTheNext(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: turns(10, 6, 90)})
	s.RunUntil(5500 * time.Millisecond)
	// The first probe reads 10, and its reply takes about 0.7 s. The second probe is as slow.
	s.Send(1, api.Request{Query: "max(load)", Accuracy: api.Within(0), DeadlineMs: 100})
	s.wait(0.008)
	s.strike(2, workload.Fault{Kind: workload.Slow, Sensors: []string{"a"}, Latency: 1400 * time.Millisecond})
	s.RunUntil(6010 * time.Millisecond)
	s.expectAtLimits(s.ask("max(load)", 0), "a")
}

func TestExplanationBlamesNoSensorThatIsOnlyBetweenSamples(t *testing.T) {
	meters := []meter{{id: "broken", station: "pit", reads: steady(40), outOfService: "meter swap"}}
	for i := range 200 { // Every instant is near one of these stations' boundaries.
		name, swings := fmt.Sprint("m", i), func(second int) float64 { return 40 + float64(second%2) }
		meters = append(meters, meter{id: name, station: name, reads: swings, phase: time.Duration(i) * 5 * time.Millisecond})
	}
	s, between := sceneOf(t, 4, meters...), 0
	for range 10 {
		for _, x := range s.ask("sum(load)", 3).Explain {
			if x.Low == 40 && x.High == 41 {
				between++
			}
			if x.Why == api.WhyTooSlow {
				t.Errorf("got %+v", x)
			}
		}
		s.wait(1)
	}
	if between == 0 {
		t.Error("no sensor was between samples")
	}
}
