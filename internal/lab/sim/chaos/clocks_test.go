package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

func counting(second int) float64 { return float64(second) }

func TestServerWhoseClockLostTimeTakesNoOldSampleForTheCurrentOne(t *testing.T) {
	for _, loss := range []float64{0.01, 0.09, 0.7, 8} {
		s := newScene(t, meter{id: "a", station: "s", reads: counting})
		s.keepAsking("max(load)", 0, 5, api.Answer)
		s.RunUntil(15*time.Second - time.Duration(loss*float64(time.Second)))
		s.ask("max(load)", 0)
		s.strike(loss, workload.Fault{Kind: Suspend, Server: 1})
		s.wait(loss)
		if refused := s.pester(1, 1); len(refused) > 0 {
			t.Errorf("after a loss of %g s, queries were refused at %v", loss, refused)
		}
	}
}

func TestIdleStationWhoseClockLostTimeAnswersItsFirstProbe(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: counting})
	s.strike(6, workload.Fault{Kind: SuspendField})
	s.RunUntil(15500 * time.Millisecond)
	s.keepAsking("max(load)", 0, 17, api.Answer)
}

// A slow way down hides a stop from the round trips. The checks at the end of the scene hold each reply to one instant.
func TestStationThatStoodStillBrieflyIsNotJoinedToOthersAtAnotherInstant(t *testing.T) {
	quick := func(s *inventory.Sensor) { s.Period, s.Latency = 100*time.Millisecond, 2*time.Millisecond }
	for _, stop := range []float64{0.02, 0.06, 0.15} {
		s := newScene(t, meter{id: "a", station: "s", reads: wobbling, declare: quick}, meter{id: "b", station: "t", reads: wobbling, declare: quick})
		s.askThroughout(2, exactSum)
		s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
			up.Echo = up.Echo.Add(-190 * time.Millisecond) // as if orders took so long
			return 0
		}
		s.strike(stop, workload.Fault{Kind: SuspendField})
		s.askThroughout(4, exactSum)
		s.Seams.Up = nil
		if refused := s.askThroughout(3, exactSum); refused > 0 {
			t.Errorf("after a stop of %g s, %d were refused although the link was quick again", stop, refused)
		}
	}
}

var exactSum = api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 1000}

func wobbling(sample int) float64 { return float64(sample * 7 % 97) }

// The checks at the end of the scene find a sample from before the query.
func TestSampledAfterTakesNoSampleFromBeforeAFieldMachineStoodStill(t *testing.T) {
	request := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 5000, SampledAfter: "now", Explain: true}
	for _, forgets := range []bool{false, true} {
		for _, stop := range []float64{0.3, 2, 6} {
			s := newScene(t, meter{id: "a", station: "s", reads: counting})
			s.keepAsking("sum(load)", 0, 4, api.Answer)
			s.RunUntil(5100 * time.Millisecond)
			if s.strike(stop, workload.Fault{Kind: SuspendField}); forgets {
				s.strike(0.1, workload.Fault{Kind: workload.Blackout})
			}
			if s.askThroughout(stop, request); s.askThroughout(1, request) > 0 {
				t.Errorf("after a stop of %g s, it is still refused", stop)
			}
		}
	}
}

// The stop is shorter than the round trips to the far server and to the station. The checks at the end of the scene find an old sample.
func TestServerThatStartsAfterAPeersClockStoodStillDoesNotHideThat(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "a", reads: counting})
	s.Weather.Far, s.Weather.FarBy = 3, 80*time.Millisecond
	s.Seams.Up = func(*wire.Up, func(*wire.Down)) time.Duration { return 400 * time.Millisecond }
	s.strike(0.1, workload.Fault{Kind: KillField})
	s.strike(12, workload.Fault{Kind: workload.Kill, Server: 2})
	request := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 2000}
	s.askThroughout(6, request)
	s.wait(3)
	s.strike(0.144, workload.Fault{Kind: Suspend, Server: 1})
	s.wait(1)
	for range 1200 {
		s.Send(1, request)
		s.wait(0.007)
	}
	if refused := s.askThroughout(3, request); refused > 0 {
		t.Errorf("%d were refused afterwards", refused)
	}
}

// distantScene has server 2 down, server 3 far away, and a station whose slow link goes to server 1. Both round trips hide a stop of 0.12 s.
func distantScene(t *testing.T, seed uint64) (scene, api.Request) {
	s := seededScene(t, seed, 1, meter{id: "a", station: "a", reads: counting})
	s.detours = map[route]time.Duration{{1, 3}: 150 * time.Millisecond, {2, 3}: 150 * time.Millisecond, {-1, 1}: 400 * time.Millisecond}
	s.sever([]route{{-1, 2}, {-1, 3}})
	s.strike(0.1, workload.Fault{Kind: workload.Blackout})
	s.wait(5)
	s.strike(11, workload.Fault{Kind: workload.Kill, Server: 2})
	request := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 3000}
	s.floodWith(request, 6, 1)
	return s, request
}

// floodWith asks one server every 10 ms, and waits for no reply.
func (s scene) floodWith(request api.Request, seconds, server int) (tickets []uint64) {
	for range 100 * seconds {
		tickets = append(tickets, s.Send(server, request))
		s.wait(0.01)
	}
	return tickets
}

func (s scene) expectAnswers(tickets []uint64) {
	s.t.Helper()
	s.wait(3)
	if err := s.demandAnswers(tickets); err != nil {
		s.t.Error(err)
	}
}

// The checks at the end of this scene and the next find an old sample.
func TestCopyDoesNotHideThatItsSourceStoodStill(t *testing.T) {
	for seed := range uint64(4) {
		s, request := distantScene(t, seed)
		s.Weather.Delay = 5 * time.Millisecond
		s.wait(3)
		s.strike(0.12, workload.Fault{Kind: Suspend, Server: 1})
		s.wait(6)
		s.expectAnswers(s.floodWith(request, 4, 2))
	}
}

func TestGatewayThatStandsStillUnderAFrameMisleadsNoPeer(t *testing.T) {
	s, request := distantScene(t, *firstSeed)
	s.wait(0.3)
	s.strike(0.12, workload.Fault{Kind: Suspend, Server: 1})
	s.expectAnswers(s.floodWith(request, 3, 3))
}
