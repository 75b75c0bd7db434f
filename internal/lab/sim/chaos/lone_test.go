package chaos

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// The checks at the end of the scene find an old sample.
func TestLoneServerWhoseClockLostTimeTakesNoOldSampleForTheCurrentOne(t *testing.T) {
	for _, loss := range []float64{0.03, 0.09, 0.7, 8} {
		for _, fieldIsHeard := range []bool{true, false} {
			s := loneScene(t, 2, meter{id: "a", station: "s", reads: counting}, meter{id: "b", station: "t", reads: counting})
			s.Weather.Reach = 20 * time.Millisecond
			request := api.Request{Query: "sum(load)", Accuracy: api.Within(0)}
			s.RunUntil(14500*time.Millisecond - time.Duration(loss*float64(time.Second)))
			s.request(request)
			s.RunUntil(15010*time.Millisecond - time.Duration(loss*float64(time.Second)))
			s.strike(loss, workload.Fault{Kind: Suspend, Server: 1})
			if !fieldIsHeard {
				s.sever([]route{{-1, 1}, {-2, 1}})
			}
			s.wait(loss)
			if reply := s.request(request); (reply.Status == api.Answer) != fieldIsHeard {
				t.Errorf("after a loss of %g s, with the field heard (%v), got %+v", loss, fieldIsHeard, reply)
			}
		}
	}
}

// A round trip of 120 ms is the longest at which an answer within 200 ms is owed, to 99% of queries.
func TestLoneServerChecksItsClockInTimeOverSlowLinks(t *testing.T) {
	for _, trip := range []time.Duration{40 * time.Millisecond, 120 * time.Millisecond} {
		s := loneScene(t, 10, loneMeters(10, time.Second, twenty)...)
		s.Weather.Reach = trip / 2
		request := api.Request{Query: "sum(load)", Accuracy: api.Within(60), DeadlineMs: 200}
		s.askThroughout(10, request)
		if refused := s.askThroughout(26, request); refused > 2 {
			t.Errorf("%d of 200 were refused over a round trip of %v", refused, trip)
		}
	}
}

func TestLoneServerAnswersWhicheverOtherProcessesAreCutOff(t *testing.T) {
	for heard := range 8 {
		meters := loneMeters(8, time.Second, twenty)
		s := loneScene(t, len(meters), meters...)
		request := api.Request{Query: `sum(load{station="` + meters[heard].station + `"})`, Accuracy: api.Within(10), DeadlineMs: 200}
		s.askThroughout(5, request)
		for i, p := range s.processes {
			if i != heard {
				s.sever([]route{{p.machine.number, 1}})
			}
		}
		if refused := s.askThroughout(8, request); refused > 0 {
			t.Errorf("%d were refused with only process %d left", refused, heard)
		}
	}
}

// nearAndFar has a lone server ask about the first of two processes. Messages from each are held back as the test says.
func nearAndFar(t *testing.T, near func(scene) time.Duration, far time.Duration) (scene, api.Request) {
	s := loneScene(t, 2, meter{id: "a", station: "a", reads: steady(20)}, meter{id: "b", station: "b", reads: steady(20)})
	s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
		if up.Process == s.processes[0].key {
			return near(s)
		}
		return far
	}
	s.wait(20)
	return s, api.Request{Query: `sum(load{station="a"})`, Accuracy: api.Within(10), DeadlineMs: 200}
}

func TestLoneServerReturnsToAQuickLinkThatWasHeldUp(t *testing.T) {
	const from, until = 25 * time.Second, 29 * time.Second
	s, request := nearAndFar(t, func(s scene) time.Duration {
		if from < s.Now() && s.Now() < until {
			return until - s.Now()
		}
		return 0
	}, 200*time.Millisecond)
	s.askThroughout(5, request)
	for s.RunUntil(until + 3*time.Second); s.Now() < 40*time.Second; s.wait(1) {
		if reply := s.request(request); reply.Status != api.Answer {
			t.Fatalf("at %v: %+v", s.Now(), reply)
		}
	}
}

func TestFarProcessDoesNotHoldUpALoneServersCheck(t *testing.T) {
	s, request := nearAndFar(t, func(s scene) time.Duration {
		if s.chance(0.1) {
			return 40 * time.Millisecond
		}
		return 0
	}, 2500*time.Millisecond)
	s.askThroughout(5, request)
	if refused := s.askThroughout(26, request); refused > 2 {
		t.Errorf("%d of 200 were refused", refused)
	}
}

func TestLoneServersFirstQueryAfterItsProcessReturnsTakesOneRoundTrip(t *testing.T) {
	for name, strike := range map[string]func(scene){
		"restarted": func(s scene) { s.strike(5, workload.Fault{Kind: KillField}) },
		"cut off":   func(s scene) { s.after(6*time.Second, s.sever([]route{{-1, 1}, {1, -1}})) },
	} {
		s := loneScene(t, 1, meter{id: "a", station: "s", reads: counting})
		s.Weather.Reach = 150 * time.Millisecond
		request := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 500}
		s.askThroughout(5, request)
		strike(s)
		s.RunUntil(20400 * time.Millisecond)
		if reply := s.request(request); reply.Status != api.Answer {
			t.Errorf("%s: %+v", name, reply)
		}
	}
}

func TestBusyLoneServerTakesOneRoundTripForEachQuery(t *testing.T) {
	for trip, deadlineMs := range map[time.Duration]int{110 * time.Millisecond: 200, 300 * time.Millisecond: 500} {
		s := loneScene(t, 1, meter{id: "a", station: "s", reads: steady(20)})
		s.Weather.Reach = trip / 2
		request := api.Request{Query: "sum(load)", Accuracy: api.Within(10), DeadlineMs: deadlineMs}
		s.askThroughout(10, request)
		var tickets []uint64
		for range 1000 {
			tickets = append(tickets, s.Send(1, request))
			s.wait(0.012)
		}
		s.wait(1)
		if refused := slices.DeleteFunc(tickets, func(ticket uint64) bool { return s.Record(ticket).Reply.Status == api.Answer }); len(refused) > 10 {
			t.Errorf("%d of 1,000 were refused over a round trip of %v", len(refused), trip)
		}
	}
}

// These are the longest round trips at which answers are owed. A link that was quick at first looks like a loss of time at each check.
func TestLoneServerAnswersNearASampleBoundaryOverASlowLink(t *testing.T) {
	for trip, deadlineMs := range map[time.Duration]int{120 * time.Millisecond: 200, 360 * time.Millisecond: 500, 760 * time.Millisecond: 1000} {
		for _, wasQuick := range []bool{true, false} {
			s := loneScene(t, 1, meter{id: "a", station: "s", reads: counting})
			if s.Weather.Reach = trip / 2; !wasQuick {
				s.strike(0.1, workload.Fault{Kind: KillField})
				s.wait(12)
			}
			request := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: deadlineMs}
			s.askThroughout(10, request)
			var tickets []uint64
			for range 500 {
				tickets = append(tickets, s.Send(1, request))
				s.wait(0.012)
			}
			s.wait(1)
			if refused := slices.DeleteFunc(tickets, func(ticket uint64) bool { return s.Record(ticket).Reply.Status == api.Answer }); len(refused) > 5 {
				t.Errorf("%d of 500 were refused over a round trip of %v (quick at first: %v)", len(refused), trip, wasQuick)
			}
		}
	}
}

func TestLongQueryIsAnsweredOnceALoneServersLinkReturns(t *testing.T) {
	for from := 6 * time.Second; from < 7*time.Second; from += 100 * time.Millisecond {
		s := loneScene(t, 1, meter{id: "a", station: "s", reads: counting})
		s.Weather.Reach = 25 * time.Millisecond
		s.askThroughout(2, exactSum)
		s.RunUntil(from)
		s.Seams.Up = func(*wire.Up, func(*wire.Down)) time.Duration { return max(0, from+1700*time.Millisecond-s.Now()) }
		if reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 3000}); reply.Status != api.Answer {
			t.Errorf("sent at %v: %+v", from, reply)
		}
	}
}

// The stop is shorter than the far process's round trip, so it contradicts nothing. The checks at the end of the scene find an old sample.
func TestProcessThatStartsAfterALoneServersClockStoodStillDoesNotHideThat(t *testing.T) {
	s := loneScene(t, 2, meter{id: "a", station: "a", reads: counting}, meter{id: "b", station: "b", reads: steady(20)})
	s.strike(0.1, workload.Fault{Kind: KillField, Server: 0})
	s.strike(12, workload.Fault{Kind: KillField, Server: 1})
	earlier := len(s.processes)
	s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
		if len(s.processes) > earlier && up.Process == s.processes[earlier].key {
			return 400 * time.Millisecond
		}
		return 0
	}
	request := api.Request{Query: `sum(load{station="a"})`, Accuracy: api.Within(0), DeadlineMs: 2000}
	s.askThroughout(6, request)
	s.wait(3)
	s.strike(0.3, workload.Fault{Kind: Suspend, Server: 1})
	s.wait(10)
	for range 300 {
		s.Send(1, request)
		s.wait(0.03)
	}
	s.wait(2)
	if reply := s.request(api.Request{Query: `sum(load{station="b"})`, Accuracy: api.Within(0), DeadlineMs: 200}); reply.Status != api.Answer {
		t.Errorf("the near process never became the witness: %+v", reply)
	}
}

// The witness's link was quick at first. The other's has always been a little slower, which an older echo stands in for until both are.
func TestLoneServerAnswersOverASlowLinkBesideOneThatHasSlowed(t *testing.T) {
	for trip, deadlineMs := range map[time.Duration]int{340 * time.Millisecond: 500, 720 * time.Millisecond: 1000} {
		for _, about := range []string{"slow", "slowed"} {
			s := loneScene(t, 2, meter{id: "a", station: "slow", reads: counting}, meter{id: "b", station: "slowed", reads: counting})
			s.strike(0.1, workload.Fault{Kind: KillField})
			s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
				if up.Process != s.processes[len(s.processes)-1].key || len(s.processes) == 2 {
					return 0
				} else if s.Now() < 9*time.Second && up.Echo != 0 {
					up.Echo = up.Echo.Add(-trip / 2)
				}
				return trip/2 - s.Weather.Reach + 20*time.Millisecond
			}
			s.RunUntil(8 * time.Second)
			s.Weather.Reach = trip / 2
			request := api.Request{Query: `sum(load{station="` + about + `"})`, Accuracy: api.Within(0), DeadlineMs: deadlineMs}
			s.askThroughout(15, request)
			if refused := s.askThroughout(26, request); refused > 2 {
				t.Errorf("%d were refused about the %s link, at a round trip of %v", refused, about, trip)
			}
		}
	}
}

// sharedMachineScene has station near on the lone server's machine, and station far behind a link of 100 ms each way.
func sharedMachineScene(t *testing.T) scene {
	s := loneScene(t, 2, meter{id: "a", station: "a-near", reads: counting}, meter{id: "b", station: "b-far", reads: counting})
	s.shareMachine(100 * time.Millisecond)
	return s
}

// shareMachine restarts the first process on the server's machine, and the second behind a link that takes so long each way.
func (s scene) shareMachine(way time.Duration) {
	s.SharedMachine, s.detours = true, map[route]time.Duration{{1, -2}: way, {-2, 1}: way}
	s.strike(0.1, workload.Fault{Kind: KillField})
	s.strike(0.1, workload.Fault{Kind: KillField, Server: 1})
	s.wait(10)
}

// The checks at the end of the scene find an old sample.
func TestProcessOnALoneServersMachineIsNoWitnessForOthers(t *testing.T) {
	s, far := sharedMachineScene(t), `sum(load{station="b-far"})`
	s.keepAsking(far, 0, 15.3, api.Answer)
	s.after(2300*time.Millisecond, s.sever([]route{{-2, 1}}))
	s.strike(2, workload.Fault{Kind: Suspend, Server: 1})
	s.wait(2)
	s.ask(far, 0)
	s.wait(4)
	s.keepAsking(far, 0, 25, api.Answer)
}

func TestStationsOnALoneServersMachineNeedNoWordFromOthers(t *testing.T) {
	s, messages := sharedMachineScene(t), 0
	s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
		if up.Machine == 0 && !up.Ping {
			messages++
		}
		return 0
	}
	request := api.Request{Query: `sum(load{station="a-near"})`, Accuracy: api.Within(0), DeadlineMs: 150}
	refused := s.askThroughout(1, request)
	messages = 0 // The first query asks for a check before it is known to need none.
	if refused += s.askThroughout(10, request); refused > 0 || messages > 0 {
		t.Errorf("%d were refused, and the far process sent %d messages", refused, messages)
	}
}

// The device samples on while the machine stands still, and the far process's word of that comes after the query.
func TestLinkedDeviceOfALoneServersMachineAwaitsTheCheckOfItsClock(t *testing.T) {
	linked := func(row *inventory.Sensor) { row.Source = "sensor://d/a?heartbeat_ms=1&signals=free" }
	s := loneScene(t, 2, meter{id: "a", station: "a-near", reads: counting, declare: linked}, meter{id: "b", station: "b-far", reads: counting})
	s.shareMachine(100 * time.Millisecond)
	request := api.Request{Query: `sum(load{id="a"})`, Accuracy: api.Within(0), DeadlineMs: 900}
	s.askThroughout(20, request)
	if refused := s.askThroughout(5, request); refused > 0 {
		t.Errorf("%d were refused with no fault", refused)
	}
	s.RunUntil(s.Now().Truncate(time.Second) + 1300*time.Millisecond)
	before := s.request(request)
	s.after(8100*time.Millisecond, s.sever([]route{{-2, 1}}))
	s.strike(8, workload.Fault{Kind: Suspend, Server: 1})
	s.wait(8.01)
	// Simulated values stand still too, so only the sample's number shows that it is from before the stop.
	for range 5 {
		if reply := s.request(request); before.Status != api.Answer || reply.Status == api.Answer && reply.High <= before.High {
			t.Errorf("%v was followed by %+v", before.High, reply)
		}
	}
	s.wait(30)
	if reply := s.request(request); reply.Status != api.Answer {
		t.Errorf("long after the stop: %+v", reply)
	}
}

// The far process's word that the clock stood still comes after the query. The checks at the end of the scene find an old still.
func TestStillOfALoneServerAwaitsTheCheckOfItsClock(t *testing.T) {
	for stop := 30.0; stop < 34.5; stop += 0.75 {
		meters := []meter{{id: "a", station: "a-near", reads: counting}, {id: "c", station: "a-near", reads: counting}, {id: "b", station: "b-far", reads: counting}}
		s := sceneWith(t, *firstSeed, 1, 2, meters, func(site *Site) { site.Raised = true })
		s.shareMachine(100 * time.Millisecond)
		aged := func(id string) api.Request {
			return api.Request{Query: `sum(load{id="` + id + `"})`, Accuracy: api.Within(0), DeadlineMs: 2000, MaxAgeMs: 5000}
		}
		for s.Now().Seconds() < stop {
			s.request(aged("c"))
			s.wait(0.2)
		}
		s.after(8300*time.Millisecond, s.sever([]route{{-2, 1}}))
		s.strike(8, workload.Fault{Kind: Suspend, Server: 1})
		s.wait(8.01)
		if reply := s.request(aged("a")); reply.Status != api.Answer {
			t.Errorf("after a stop at %v s: %+v", stop, reply)
		}
	}
}

// The round moves past the near station's boundary, and the machine stands still between its check and that.
// The far load rises during the stop, and the near one after it. So the sum is 0, 50 and then 60, but never 10.
func TestRoundThatMovesJoinsNoSamplesFromBothSidesOfALoneServersStop(t *testing.T) {
	const ms = time.Millisecond
	for sent := 15772 * ms; sent <= 15788*ms; sent += 4 * ms {
		s := loneScene(t, 2, meter{id: "a", station: "a-near", phase: 800 * ms, reads: turns(0, 15, 10)}, meter{id: "b", station: "b-far", reads: turns(0, 16, 50)})
		s.shareMachine(10 * ms)
		request := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 500}
		s.RunUntil(15300 * ms)
		s.request(request)
		s.RunUntil(sent)
		s.Inject(workload.Fault{At: sent + 10*ms, For: 300 * ms, Kind: Suspend, Server: 1})
		if reply := s.request(request); reply.Status != api.Answer || reply.Low != 60 {
			t.Errorf("sent at %v: %s from %g to %g", sent, reply.Status, reply.Low, reply.High)
		}
	}
}

func TestSharedMachineSeedThatOnceFailed(t *testing.T) {
	if _, err := survive(AnyStopSeeds+44002240, nil); err != nil {
		t.Error(err)
	}
}

// refusedNearAndFar is how many of 500 exact sums are refused, over a station on the server's machine and one elsewhere.
func refusedNearAndFar(t *testing.T, trip time.Duration, deadlineMs int) int {
	s := loneScene(t, 2, meter{id: "a", station: "a-near", reads: counting}, meter{id: "b", station: "b-far", reads: counting})
	s.shareMachine(trip / 2)
	request := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: deadlineMs}
	s.askThroughout(10, request)
	var tickets []uint64
	for range 500 {
		tickets = append(tickets, s.Send(1, request))
		s.wait(0.012)
	}
	s.wait(3)
	return len(slices.DeleteFunc(tickets, func(ticket uint64) bool { return s.Record(ticket).Reply.Status == api.Answer }))
}

func TestLoneServerAnswersAboutNearAndFarStationsGivenTimeForASecondCheck(t *testing.T) {
	for trip, deadlineMs := range map[time.Duration]int{60 * time.Millisecond: 200, 120 * time.Millisecond: 360, 360 * time.Millisecond: 1000} {
		if refused := refusedNearAndFar(t, trip, deadlineMs); refused > 0 {
			t.Errorf("%d of 500 were refused over a round trip of %v", refused, trip)
		}
	}
}

func TestKnownBugSecondCheckOfALoneServersClockMissesTheDeadline(t *testing.T) {
	if refused := refusedNearAndFar(t, 120*time.Millisecond, 200); refused <= 5 {
		t.Errorf("only %d of 500 were refused, so update docs/known-issues.md", refused)
	}
}

// The scene is that of TestRoundThatMovesJoinsNoSamplesFromBothSidesOfALoneServersStop, but the near station's link drops as the round moves.
func TestRoundThatMovesAsItsNearLinkDropsChecksTheClockAgain(t *testing.T) {
	const ms = time.Millisecond
	for sent := 15772 * ms; sent <= 15788*ms; sent += 8 * ms {
		for drop := -8 * ms; drop <= 8*ms; drop += 4 * ms {
			s := loneScene(t, 2, meter{id: "a", station: "a-near", phase: 800 * ms, reads: turns(0, 15, 10)}, meter{id: "b", station: "b-far", reads: turns(0, 16, 50)})
			s.shareMachine(10 * ms)
			request := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 900}
			s.RunUntil(15300 * ms)
			s.request(request)
			s.at(sent+drop, func() {
				for _, p := range s.processes {
					if !p.ended && p.machine == s.machines[0] {
						p.hangUp(0, 0)
					}
				}
			})
			s.RunUntil(sent)
			s.Inject(workload.Fault{At: sent + 10*ms, For: 300 * ms, Kind: Suspend, Server: 1})
			if reply := s.request(request); reply.Low > 0 && reply.High < 50 {
				t.Errorf("sent at %v, with a drop %v later: %s from %g to %g", sent, drop, reply.Status, reply.Low, reply.High)
			}
		}
	}
}
