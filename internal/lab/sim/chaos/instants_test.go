package chaos

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

func TestSampledAfterLetsNoRateStandInForANewSample(t *testing.T) {
	for _, read := range []string{"", inventory.OnDemand} {
		for _, query := range []string{"sum(load)", "count(load > 80)"} {
			s := newScene(t, meter{id: "a", station: "s", reads: steady(40), declare: func(row *inventory.Sensor) { row.MaxRate, row.Read = 1, read }})
			s.RunUntil(5200 * time.Millisecond)
			s.ask("sum(load)", 0)
			sent := s.Now()
			reply := s.request(api.Request{Query: query, Accuracy: api.Within(map[bool]float64{true: 20}[query == "sum(load)"]), SampledAfter: "now", DeadlineMs: 3000})
			if reply.Status != api.Answer || time.Duration(reply.SampleAgeMs)*time.Millisecond > s.Now()-sent {
				t.Errorf("%s of a meter that is read %q gave %+v after %v", query, read, reply, s.Now()-sent)
			}
		}
	}
}

func TestStationThatHasLongBeenIdleAnswersAShortDeadline(t *testing.T) {
	const stations = 40
	s := sceneOf(t, 1, loneMeters(stations, time.Second, twenty)...)
	s.RunUntil(170 * time.Second)
	for i := range stations {
		s.wait(0.13)
		if reply := s.request(api.Request{Query: fmt.Sprintf(`sum(load{id="m%d"})`, i), Accuracy: api.Within(1), DeadlineMs: 200}); reply.Status != api.Answer {
			t.Errorf("at %v: got %+v", s.Now(), reply)
		}
	}
}

func TestExactSumIsAnsweredAlthoughItsInstantHasAged(t *testing.T) {
	s := sceneOf(t, 1, loneMeters(30, time.Second, func(i, second int) float64 { return float64(380+(second*7+i*3)%40) / 10 })...)
	var tickets []uint64
	for s.wait(3); len(tickets) < 150; s.wait(0.31) {
		tickets = append(tickets, s.SendAs(Client{Name: "client"}, 1, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 5000}))
	}
	s.wait(5)
	for _, ticket := range tickets {
		if r := s.Record(ticket); r.Reply.Status != api.Answer {
			t.Errorf("at %v: got %+v", r.Sent, r.Reply)
		}
	}
}

func TestRoundThatMovesKeepsItsTightestBounds(t *testing.T) {
	// Among so many stations every instant is near some boundary, so no exact sum can be had.
	s := sceneOf(t, 1, loneMeters(150, time.Second, func(i, second int) float64 { return float64(40 + (i+second)%2) })...)
	for s.wait(3); s.Now() < 20*time.Second; s.wait(0.13) {
		reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 500, Hurry: true})
		if reply.High-reply.Low > 10 {
			t.Errorf("at %v: got [%v, %v]", s.Now(), reply.Low, reply.High)
		}
		// So too, some sample is nearly a period old at every instant.
		if sinceInstant := s.Now().Milliseconds() - reply.InstantMs%60_000; reply.SampleAgeMs < sinceInstant+950 {
			t.Errorf("at %v: its samples are said to be %d ms old, %d ms after its instant", s.Now(), reply.SampleAgeMs, sinceInstant)
		}
	}
}

func TestSampledAfterWaitsOutACacheOnlyIfThereIsOne(t *testing.T) {
	// Sample k reads k, and the query is sent 0.3 s into sample 15.
	for age, want := range map[time.Duration]float64{time.Millisecond: 16, 900 * time.Millisecond: 17} {
		m := meter{id: "a", station: "s", reads: func(k int) float64 { return float64(k % 100) }}
		m.timed = slices.Repeat([]sim.Read{{Taken: 5 * time.Millisecond, Answered: 10 * time.Millisecond, Age: age}}, sceneSeconds)
		s := newScene(t, m)
		s.RunUntil(15300 * time.Millisecond)
		if reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(0), SampledAfter: "now", DeadlineMs: 3000}); reply.Status != api.Answer || reply.Low != want {
			t.Errorf("with values that are %v old, got %+v", age, reply)
		}
	}
}

func TestSampleAgeCountsTheTimeInACache(t *testing.T) {
	read := func(id string, age time.Duration) meter {
		return meter{id: id, station: "s", reads: steady(20), timed: slices.Repeat([]sim.Read{{Taken: 5 * time.Millisecond, Answered: 10 * time.Millisecond, Age: age}}, sceneSeconds)}
	}
	s := newScene(t, read("cached", 12*time.Second), read("direct", 0))
	for s.RunUntil(15 * time.Second); s.Now() < 20*time.Second; s.wait(0.23) {
		for i, id := range []string{"direct", "cached"} {
			least := int64(12_000 * i)
			for _, query := range []string{`sum(load{id="` + id + `"})`, `count(load{id="` + id + `"} > 50)`} {
				for _, maxAgeMs := range []int{0, 500} {
					ticket := s.Send(1, api.Request{Query: query, Accuracy: api.Within(0), DeadlineMs: 500, MaxAgeMs: maxAgeMs})
					s.wait(0.1)
					if r := s.Record(ticket).Reply; r == nil || r.SampleAgeMs < least || r.SampleAgeMs > 2*least+2000 {
						t.Fatalf("%s gave %+v", query, r)
					}
				}
			}
		}
	}
}

func TestSampledAfterIsAnsweredSoonAfterAStationsClockStoodStill(t *testing.T) {
	for name, meters := range map[string][]meter{"polled": loneMeters(1, 0, twenty), "when asked": askedMeters(1, twenty)} {
		s := newScene(t, meters...)
		s.wait(2) // Every server has then timed the station.
		s.keepAsking("sum(load)", 0, 6, api.Answer)
		s.strike(8, workload.Fault{Kind: SuspendField})
		s.wait(9)
		for s.ask("sum(load)", 0); s.Now() < 22*time.Second; s.wait(0.3) {
			if reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(0), SampledAfter: "now", DeadlineMs: 3000}); reply.Status != api.Answer {
				t.Errorf("%s, at %v: %+v", name, s.Now(), reply)
			}
		}
	}
}
