package chaos

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

func TestEveryKindOfRefusalCountsTheUnreachableOfEachGroup(t *testing.T) {
	grouped := api.Request{Query: "sum(load) by (station)", Accuracy: api.Within(0)}
	hurried := grouped
	hurried.SampledAfter = "now"
	for _, changes := range [][]func(*Site){nil, {stationsApart}} {
		meters := loneMeters(2, time.Second, twenty)
		meters[1].outOfService = "repair"
		s := sceneWith(t, *firstSeed, 5, 1, meters, changes...)
		expect := func(request api.Request) *api.Reply {
			reply := s.request(request)
			if reply.Unreachable != 1 || reply.Groups[0].Unreachable != 0 || reply.Groups[1].Unreachable != 1 {
				t.Errorf("at %v: got %+v", s.Now(), reply)
			}
			return reply
		}
		expect(hurried)
		s.pauseSecondPartition(2)
		if reply := expect(grouped); reply.Reason != api.Unreachable {
			t.Errorf("with two servers paused, got %+v", reply)
		}
	}
}

// pauseSecondPartition is for five servers, of which only the other three are asked from then on.
func (s scene) pauseSecondPartition(seconds float64) {
	s.strike(seconds, workload.Fault{Kind: workload.Pause, Server: 4})
	s.strike(seconds, workload.Fault{Kind: workload.Pause, Server: 5})
	s.Servers = 3
	s.wait(0.2)
}

func TestPartitionThatHasAnsweredSinceItsLastStallIsWaitedFor(t *testing.T) {
	s := splitScene(t, 5, twenty)
	for range 4 {
		s.pauseSecondPartition(1)
		s.Servers = 1
		if reply := s.ask(inSecond, 0); reply.Reason != api.TooSlow || reply.Unreachable > 0 {
			t.Errorf("at %v: got %+v", s.Now(), reply)
		}
		s.wait(1.5)
		s.keepAsking(inSecond, 0, s.Now().Seconds()+1, api.Answer)
	}
}

func TestLostPartitionLeavesAReachablePartAlthoughLimitsSettleSomeOfItsSensors(t *testing.T) {
	small := meter{id: "small", station: "s1", reads: steady(5), declare: func(row *inventory.Sensor) { row.Limits.Hi = 8 }}
	s := sceneWith(t, *firstSeed, 5, 1, append(loneMeters(2, time.Second, twenty), small), stationsApart)
	s.pauseSecondPartition(10)
	if reply := s.ask("count(load > 10)", 0); reply.Reachable == nil || reply.Reachable.Low != 1 || reply.Reachable.Sensors != 3-len(reply.Blockers) {
		t.Errorf("got %+v", reply)
	}
}

func TestDeadSensorThatCannotMatterGivesNoReason(t *testing.T) {
	s := newScene(t,
		meter{id: "slow", station: "a", reads: steady(50), declare: func(row *inventory.Sensor) { row.Limits.Lo, row.Latency = 20, 2*time.Second }},
		meter{id: "sound", station: "c", reads: steady(30)},
		meter{id: "small", station: "b", reads: steady(5), outOfService: "repair", declare: func(row *inventory.Sensor) { row.Limits.Hi = 10 }},
	)
	if reply := s.ask("max(load)", 0); reply.Reason != api.TooSlow || reply.Unreachable != 1 {
		t.Errorf("got %+v", reply)
	}
}

func TestServerThatIsCutOffWhileItAwaitsNewSamplesLeavesTheQueryToAnother(t *testing.T) {
	for cut := 100 * time.Millisecond; cut < time.Second; cut += 100 * time.Millisecond {
		s := newScene(t, loneMeters(1, 0, twenty)...)
		s.Inject(workload.Fault{At: s.Now() + cut, For: 5 * time.Second, Kind: workload.Isolate, Server: 1})
		ticket := s.Send(1, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 1200, SampledAfter: "now"})
		s.wait(2)
		if reply := s.Record(ticket).Reply; reply.Reason != api.NoQuorum {
			t.Errorf("cut off after %v, it gave %+v", cut, reply)
		}
	}
}

func TestManySmallQuestionsShapeNoMoreThanOneBudgetPaysFor(t *testing.T) {
	pushes := func(budget float64) uint64 {
		s := sceneOf(t, 1, loneMeters(40, time.Second, func(i, second int) float64 { return 50 + 5*math.Sin(float64(i+second)/9) })...)
		s.wait(10) // Each first promise ends in a push, whatever is asked.
		before := s.Totals()
		for i := 0; s.Now() < 40*time.Second; i++ {
			s.SendAs(Client{Name: "c", Budget: budget}, 1+i%3, api.Request{Query: `sum(load{station="` + s.Inventory.Stations[i%40].Name + `"})`, Accuracy: api.Within(0.5), DeadlineMs: 500})
			s.wait(0.01)
		}
		return s.Totals().Since(before).Pushes
	}
	if frugal, free := pushes(2), pushes(0); frugal > free/4 || free == 0 {
		t.Errorf("a budget of 2 caused %d pushes, and no budget %d", frugal, free)
	}
}

// Each of these seeds once failed, far outside the default runs.
func TestSeedsThatOnceFailed(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a delayed frame restarts a silence":               1031000200,
		"an exact query between centres":                   30025000022,
		"another exact query between centres":              30025000068,
		"a refusal between centres is too wide":            30042000007,
		"a kept refusal is a fallback":                     109125000003,
		"a count of a range whose sides overlap":           109125000203,
		"a divided site between centres refuses":           130024000023,
		"the exam timed a moved sensor by its old station": 10000100777000216,
		"a round waits at an instant before a first read":  1000103500310019,
		"a glance rounds in another order":                 98,
	} {
		if _, err := survive(seed, nil); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestWithheldVerdictNamesTheUnheardSensor(t *testing.T) {
	for _, split := range []bool{false, true} {
		for _, query := range []string{"count(load > 150) > 0", "max(load) > 150", "sum(load) > 150"} {
			if reply := withUnheardMeter(t, split, 20).request(api.Request{Query: query}); !slices.Equal(reply.Blockers, []string{"m2"}) {
				t.Errorf("%s, split %v: got %+v", query, split, reply)
			}
		}
	}
}
