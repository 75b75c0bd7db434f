package chaos

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

func TestPromisesHoldWithSensorsReadWhenAsked(t *testing.T) {
	for _, kind := range []uint64{0, PartitionSeeds} {
		runTrials(t, WhenAskedSeeds+kind+*firstSeed, *seeds/6)
	}
	for _, kind := range []uint64{SecondTrySeeds, LateReadSeeds, EditSeeds, StandstillSeeds, LoneSeeds, AnyStopSeeds, CrowdSeeds, AgedSeeds} {
		runTrials(t, WhenAskedSeeds+kind+*firstSeed, (*seeds+29)/30)
	}
}

// In these, a meter's last read was very slow, an edit has left it unheard, or a partition's reads must wait for their period.
func TestWhenAskedTrialsThatOnceRefusedAreAnswered(t *testing.T) {
	for _, seed := range []uint64{5366, LateReadSeeds + EditSeeds + 990021, PartitionSeeds + 123, PartitionSeeds + 5055, PartitionSeeds + 5110} {
		if _, err := Trial(WhenAskedSeeds+seed, Seams{}, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// readsOnceReplaced counts those of a process that has put one off until its period is over, and loses its station meanwhile.
func readsOnceReplaced(t *testing.T, isCutOff bool) int {
	s := newScene(t, askedMeters(1, jumping(90))...)
	old, row := s.processes[0], &s.Inventory.List()[0]
	s.ask("sum(load)", 0)
	probe := wire.Command{Probe: true, From: math.MaxInt32, Through: math.MaxInt32} // As from a server that has missed that read.
	for _, c := range old.connections {
		if c != nil {
			c.sendDown(&wire.Down{Generation: c.life.Node.Report(c.life.now()).Generation, Server: c.life.number, Serving: true, Orders: []wire.Order{{Station: row.Station, Commands: []wire.Command{probe}}}})
		}
	}
	s.wait(0.1)
	for i, c := range old.connections {
		if isCutOff && c != nil {
			old.connections[i] = &connection{process: old, life: c.life, closed: true}
		}
	}
	s.strike(5, workload.Fault{Kind: SecondCopy})
	s.wait(2)
	return len(old.reads[wiring{row.Station, row.Spec()}]) - 1
}

// The servers have the same bytes as if that process had died.
func TestKnownBugReplacedProcessThatIsCutOffMakesTheReadThatItPutOff(t *testing.T) {
	if readsOnceReplaced(t, true) != 1 {
		t.Error("update docs/known-issues.md if the bug has gone")
	}
}

func TestReplacedProcessDropsTheReadThatItPutOff(t *testing.T) {
	if reads := readsOnceReplaced(t, false); reads > 0 {
		t.Errorf("it made %d reads", reads)
	}
	if _, err := Trial(WhenAskedSeeds+AgedSeeds+LateReadSeeds+EditSeeds+31000135, Seams{}, nil); err != nil {
		t.Error(err)
	}
}

func askedMeters(n int, reads func(i, second int) float64) []meter {
	meters := loneMeters(n, time.Second, reads)
	for i := range meters {
		meters[i].declare = func(s *inventory.Sensor) { s.Read = inventory.WhenAsked }
	}
	return meters
}

func (s scene) expectReads(least, most uint64) {
	s.t.Helper()
	if reads, signals := s.contacts(); reads < least || reads > most || signals > 0 {
		s.t.Errorf("at %v: %d reads and %d signals, want from %d to %d reads", s.Now(), reads, signals, least, most)
	}
}

func TestWhenAskedReadIsSharedForAPeriodAndThenLapses(t *testing.T) {
	s := newScene(t, askedMeters(1, jumping(90))...)
	s.wait(20)
	s.expectReads(0, 0)
	first := s.ask("sum(load)", 0)
	s.wait(0.8)
	if again := s.ask("max(load)", 0); first.Status != api.Answer || again.Low != first.Low || again.SampleAgeMs < 800 || again.SampleAgeMs > 950 {
		t.Errorf("got %+v, and then %+v", first, again)
	}
	s.wait(0.3)
	s.expectAtLimits(s.ask("sum(load)", 100), "m0")
	s.wait(50)
	s.expectAtLimits(s.ask("sum(load)", 100), "m0")
	s.expectReads(1, 1)
}

func TestWhenAskedSensorsThatAreAskedWithoutPauseAreReadOnceAPeriod(t *testing.T) {
	for _, query := range []string{"sum(load)", "min(load)", "count(load > 40)", "topk(2, load)"} {
		s := sceneOf(t, 2, askedMeters(6, jumping(90))...)
		s.wait(2) // Every server has then timed each station.
		s.keepAsking(query, 0, 14, api.Answer)
		s.expectReads(6*7, 6*10)
	}
}

// Each is first read by itself, so that at every instant one of them is being read.
func TestWhenAskedSensorsComeIntoStep(t *testing.T) {
	meters := askedMeters(60, jumping(90))
	for i := range meters {
		meters[i].declare = func(s *inventory.Sensor) { s.Read, s.Latency = inventory.WhenAsked, 100*time.Millisecond }
	}
	s := sceneOf(t, 2, meters...)
	for i := range meters {
		s.RunUntil(4*time.Second + time.Duration(i)*time.Second/60)
		s.Send(1, api.Request{Query: fmt.Sprintf(`sum(load{id="m%d"})`, i), Accuracy: api.Within(0), DeadlineMs: 500})
	}
	var tickets []uint64
	for i := range 100 {
		tickets = append(tickets, s.Send(1+i%3, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 2000}))
		s.wait(0.02)
	}
	s.wait(2)
	for _, ticket := range tickets {
		if r := s.Record(ticket); r.Reply.Status != api.Answer {
			t.Fatalf("at %v: %+v", r.Sent, r.Reply)
		}
	}
}

func TestWhenAskedSensorIsReadAnewForSampledAfter(t *testing.T) {
	s := newScene(t, askedMeters(2, jumping(90))...)
	s.wait(2)
	for range 3 {
		if reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(0), SampledAfter: "now", DeadlineMs: 1500}); reply.Status != api.Answer {
			t.Errorf("got %+v", reply)
		}
	}
	s.expectReads(6, 6)
}

func TestWhenAskedSensorInTroubleIsReadOnlyForQueriesAndAnsweredFromOnceItIsBack(t *testing.T) {
	for name, reading := range map[string]float64{"bad": math.NaN(), "outside its limits": 150, "cut off": 20} {
		meters := askedMeters(1, twenty)
		meters[0].reads, meters[0].truth = turns(reading, 10, 20), steady(20)
		s := newScene(t, meters...)
		if reading == 20 {
			s.strike(8, workload.Fault{Kind: workload.Cut, Sensors: []string{"m0"}})
		}
		s.wait(0.1)
		if reply := s.ask("sum(load)", 0); reply.Status != api.Refusal || reply.Low != 0 || reply.High < 100 || reply.High < reading {
			t.Errorf("%s: %+v", name, reply)
		}
		s.wait(130)
		s.expectReads(1, 1)
		if reply := s.ask("sum(load)", 0); reply.Status != api.Answer || reply.Low != 20 || len(reply.OutOfRange) > 0 {
			t.Errorf("%s, once it is back: %+v", name, reply)
		}
	}
}

func TestDeadbandOfAPolledSourceCountsAsAFedOnesDoes(t *testing.T) {
	for _, read := range []string{"", inventory.WhenAsked} {
		meters := fedMeters(0, 1, 50)
		for i := range meters {
			meters[i].declare = func(s *inventory.Sensor) {
				s.Read, s.Source = read, fmt.Sprintf("dnp3://rtu/10/analog/%d?master=3&deadband=2", i)
			}
		}
		s := newScene(t, meters...)
		s.wait(2)
		for range 12 {
			for _, c := range []struct {
				query               string
				accuracy, low, high float64
				status              api.Status
			}{
				{"sum(load)", 7, 48, 55, api.Answer}, {"sum(load)", 0, 48, 55, api.Refusal}, {"max(load)", 4, 48, 52, api.Answer},
				{"count(load > 51)", 0, 0, 1, api.Refusal}, {"count(load > 52)", 0, 0, 0, api.Answer},
			} {
				if r := s.ask(c.query, c.accuracy); r.Status != c.status || math.Abs(r.Low-c.low)+math.Abs(r.High-c.high) > 1e-9 {
					t.Fatalf("read %q, at %v, %+v: got %+v", read, s.Now(), c, r)
				}
				s.wait(0.27)
			}
		}
	}
}

func TestWhenAskedSensorTooSlowForTheDeadlineStandsAtItsPhysicalLimits(t *testing.T) {
	meters := askedMeters(1, twenty)
	meters[0].declare = func(s *inventory.Sensor) { s.Read, s.Latency = inventory.WhenAsked, 600*time.Millisecond }
	s := newScene(t, meters...)
	for range 2 {
		if reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 100}); reply.Reason != api.TooSlow || reply.Low != 0 || reply.High != 100 {
			t.Errorf("got %+v", reply)
		}
		s.wait(70)
	}
}

func TestWhenAskedSensorIsReadBeforeItsLimitsFirstSettleAQuestion(t *testing.T) {
	meters := askedMeters(1, func(_, _ int) float64 { return 150 })
	meters[0].truth = steady(100)
	if reply := newScene(t, meters...).ask("count(load > 120)", 0); reply.High != 1 {
		t.Errorf("got %+v", reply)
	}
	s := newScene(t, askedMeters(1, twenty)...)
	s.keepAsking("count(load > 120)", 0, 20, api.Answer)
	s.expectReads(1, 1)
}

func TestWhenAskedReadAgesWhileItsStationsClockStandsStill(t *testing.T) {
	meters := askedMeters(1, twenty)
	meters[0].declare = func(s *inventory.Sensor) { s.Read, s.Period = inventory.WhenAsked, 10*time.Second }
	s := newScene(t, meters...)
	s.wait(5)
	s.ask("sum(load)", 0)
	read := s.Now()
	s.wait(1)
	s.strike(1, workload.Fault{Kind: SuspendField})
	for range 8 {
		s.wait(0.7)
		if age, reply := s.Now()-read, s.ask("sum(load)", 0); reply.Status != api.Answer || reply.SampleAgeMs < age.Milliseconds() {
			t.Errorf("%v after the read: %s, said to be %d ms old", age, reply.Status, reply.SampleAgeMs)
		}
	}
	s.expectReads(1, 1)
}

// risingMeter is read when asked. Its load leaves its limits at a second, and rises again 10 s later.
func risingMeter(period time.Duration, at int) meter {
	samples := func(second int) int { return int(time.Duration(second) * time.Second / period) }
	reads := func(sample int) float64 {
		return turns(turns(20, samples(at), 120)(sample), samples(at+10), 180)(sample)
	}
	return meter{
		id: "m0", station: "s0", reads: reads, truth: func(sample int) float64 { return min(100, reads(sample)) },
		declare: func(s *inventory.Sensor) { s.Read, s.Period = inventory.WhenAsked, period },
	}
}

func TestWhenAskedLimitIsCheckedEachMinuteWhateverItsPeriod(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 50 * time.Second} {
		s := newScene(t, risingMeter(period, 50))
		s.keepAsking("count(load > 110)", 0, 60, api.Answer)
		for s.Now() < 66*time.Second {
			s.ask("count(load > 110)", 0)
			s.wait(0.5)
		}
		if reply := s.ask("count(load > 110)", 0); reply.High != 1 {
			t.Errorf("with a period of %v: %+v", period, reply)
		}
	}
}

func TestLapsedReadingOutsideTheLimitsIsNoLimit(t *testing.T) {
	for _, split := range []bool{false, true} {
		for _, request := range []api.Request{
			{Query: "max(load) > 150"}, {Query: "count(load > 150)", Accuracy: api.Within(0)}, {Query: "sum(load)", Accuracy: api.Within(130)},
			{Query: "max(load) > 150", MaxAgeMs: 5000},
		} {
			s := sceneWith(t, *firstSeed, 3, 2, []meter{risingMeter(time.Second, 5), {id: "m1", station: "s1", reads: steady(0)}}, func(site *Site) {
				if split {
					site.Split = inventory.SiteOf(site.Inventory).Split(1)
				}
			})
			s.RunUntil(6 * time.Second)
			s.ask("sum(load)", 0)
			for s.wait(0.5); s.Now() < 14*time.Second; s.wait(1.3) {
				if reply := s.request(request); reply.Status != api.Answer {
					t.Errorf("split: %v: at %v, the reading answers %s, and yet: %+v", split, s.Now(), request.Query, reply)
				}
			}
			s.RunUntil(20 * time.Second)
			for _, request.DeadlineMs = range []int{20, 30, 500} { // The first two have no time for a read.
				if reply := s.request(request); reply.Status == api.Answer {
					t.Errorf("split: %v: %+v: %+v", split, request, reply)
				}
			}
		}
	}
}

func TestServerThatReturnsAnswersFromAStandingRead(t *testing.T) {
	meters := askedMeters(1, twenty)
	meters[0].declare = func(s *inventory.Sensor) { s.Read, s.Period = inventory.WhenAsked, 2*time.Minute }
	s := newScene(t, meters...)
	s.ask("sum(load)", 0)
	s.strike(10, workload.Fault{Kind: workload.Kill, Server: 3})
	s.wait(15)
	s.keepAsking("sum(load)", 0, 22, api.Answer)
	s.expectReads(1, 1)
}
