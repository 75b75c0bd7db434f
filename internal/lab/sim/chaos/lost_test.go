package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

func TestLostStationStaysUnreachableThroughALossOfTheMajority(t *testing.T) {
	for name, fault := range map[string]workload.Fault{
		"process": {Kind: KillField},
		"station": {Kind: workload.Cut, Stations: []string{"s"}},
	} {
		s := newScene(t, meter{id: "a", station: "s", reads: steady(10)}, meter{id: "b", station: "t", reads: steady(20)})
		s.strike(30, fault)
		s.askThroughout(12, exactSum)
		s.strike(1, workload.Fault{Kind: workload.Kill, Server: 1})
		s.strike(1, workload.Fault{Kind: workload.Kill, Server: 2})
		refusals := 0
		for turn := 0; s.Now() < 24*time.Second; turn++ {
			asked := s.Send(turn%3+1, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 200})
			s.wait(0.2)
			if r := s.Record(asked).Reply; r != nil && (r.Reason == api.TooSlow || r.Reason == api.Unreachable) {
				if refusals++; r.Unreachable != 1 {
					t.Fatalf("%s: at %v, server %d counts %d", name, s.Now(), turn%3+1, r.Unreachable)
				}
			}
		}
		s.RunUntil(36 * time.Second)
		if reply := s.request(exactSum); refusals < 20 || reply.Status != api.Answer || reply.Unreachable != 0 {
			t.Errorf("%s: after %d refusals and its return, %+v", name, refusals, reply)
		}
	}
}

func TestServersOwnAbsenceMakesNoStationUnreachable(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: steady(10)}, meter{id: "b", station: "t", reads: steady(20)})
	s.askThroughout(5, exactSum)
	s.strike(11, workload.Fault{Kind: workload.Pause, Server: 3})
	s.wait(10)
	s.strike(1, workload.Fault{Kind: workload.Kill, Server: 1})
	s.strike(1, workload.Fault{Kind: workload.Kill, Server: 2})
	s.strike(6, workload.Fault{Kind: workload.Cut, Stations: []string{"s"}})
	refusals := 0
	for turn, end := 0, s.Now()+4500*time.Millisecond; s.Now() < end; turn++ {
		asked := s.Send(turn%3+1, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 200})
		s.wait(0.2)
		if r := s.Record(asked).Reply; r != nil && (r.Reason == api.TooSlow || r.Reason == api.Unreachable) {
			if refusals++; r.Unreachable != 0 {
				t.Fatalf("at %v, server %d counts %d", s.Now(), turn%3+1, r.Unreachable)
			}
		}
	}
	if refusals == 0 {
		t.Error("no server came back in time")
	}
}
