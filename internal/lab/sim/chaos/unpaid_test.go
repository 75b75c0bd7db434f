package chaos

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// unpaidScenes have eight on-demand meters that have all been read once. The last then reads a later value.
func unpaidScenes(t *testing.T, later float64) map[string]scene {
	meters := []meter{{id: "periodic", station: "s0", reads: steady(50)}}
	for i := range 8 {
		m := readOnDemand(fmt.Sprint("m", i), 80, 50)
		m.station = fmt.Sprint("s", i%2)
		meters = append(meters, m)
	}
	meters[8].reads = turns(80, 8, later)
	scenes := map[string]scene{"whole": sceneWith(t, *firstSeed, 3, 1, meters), "split": sceneWith(t, *firstSeed, 3, 1, meters, stationsApart)}
	for _, s := range scenes {
		s.wait(2)
		s.request(api.Request{Query: "max(load) > 150", DeadlineMs: 2000})
	}
	return scenes
}

// askPaying gives nil if the reply takes over a quarter of its deadline.
func (s scene) askPaying(budget float64, request api.Request) *api.Reply {
	request.DeadlineMs = 4000
	ticket := s.SendAs(Client{Name: "payer", Budget: budget}, 1, request)
	s.wait(1)
	return s.Record(ticket).Reply
}

func TestVerdictRestsOnNoLimitWhoseCheckIsUnpaid(t *testing.T) {
	t.Parallel()
	for name, s := range unpaidScenes(t, 200) {
		s.wait(70)
		if r := s.askPaying(0.05, api.Request{Query: "max(load) > 150"}); r == nil || r.Verdict != api.Unknown || r.Reason != api.Overloaded || r.High < 200 {
			t.Errorf("%s: got %+v", name, r)
		}
	}
}

func TestTokenWithAnAmpleBudgetThatAsksSeldomGetsItsVerdicts(t *testing.T) {
	t.Parallel()
	for name, s := range unpaidScenes(t, 80) {
		for turn := range 6 {
			s.wait(29)
			if r := s.askPaying(0.2, api.Request{Query: "max(load) > 150"}); r == nil || r.Verdict != api.No {
				t.Fatalf("%s: turn %d gave %+v", name, turn, r)
			}
		}
	}
}

func TestVerdictThatOthersProveNeedsNoPaidCheck(t *testing.T) {
	t.Parallel()
	for name, s := range unpaidScenes(t, 80) {
		s.wait(70)
		for range 3 {
			s.ask(`sum(load{id="periodic"})`, 5)
			s.wait(1)
		}
		if r := s.askPaying(0.05, api.Request{Query: "max(load) > 10"}); r == nil || r.Verdict != api.Yes {
			t.Errorf("%s: got %+v", name, r)
		}
	}
}

func TestBudgetForAReadAMinuteSettlesToVerdicts(t *testing.T) {
	t.Parallel()
	for name, s := range unpaidScenes(t, 80) {
		for second := range 300 {
			if r := s.askPaying(0.2, api.Request{Query: "max(load) > 150"}); second > 120 && (r == nil || r.Verdict != api.No) {
				t.Fatalf("%s: after %d s, got %+v", name, second, r)
			}
		}
	}
}

func TestAnswerRestsOnNoLimitWhoseCheckIsUnpaid(t *testing.T) {
	t.Parallel()
	for name, s := range unpaidScenes(t, 200) {
		s.wait(70)
		if r := s.askPaying(0.05, api.Request{Query: "count(load > 150)", Accuracy: api.Within(0)}); r == nil || r.Reason != api.Overloaded || r.High < 1 {
			t.Errorf("%s: got %+v", name, r)
		}
	}
}

func TestVerdictNeedsNoCheckOfTheLimitOnItsOtherSide(t *testing.T) {
	t.Parallel()
	m := readOnDemand("m", 5, 0.2)
	m.station = "s0"
	s := sceneWith(t, *firstSeed, 3, 1, []meter{m})
	s.wait(2)
	s.request(api.Request{Query: "max(load) > 60", DeadlineMs: 2000})
	s.wait(70)
	if r := s.askPaying(0.01, api.Request{Query: "max(load) > 60"}); r == nil || r.Verdict != api.No {
		t.Errorf("got %+v", r)
	}
}

func TestNoReplyRestsOnALimitWhoseCheckIsUnpaidOrUnderWay(t *testing.T) {
	t.Parallel()
	slow := meter{id: "m", station: "s0", reads: turns(80, 8, 200), declare: func(row *inventory.Sensor) {
		row.Read, row.MaxRate, row.Latency = inventory.OnDemand, 50, 400*time.Millisecond
	}}
	for query, truth := range map[string]float64{"max(load) > 150": 200, "max(load)": 200, "sum(load)": 250, "count(load > 150)": 1, "topk(1, load)": 200} {
		for name, changes := range map[string][]func(*Site){"whole": nil, "split": {stationsApart}} {
			for _, budget := range []float64{0, 0.001} {
				s := sceneWith(t, *firstSeed, 3, 1, []meter{slow, {id: "periodic", station: "s1", reads: steady(50)}}, changes...)
				s.wait(2)
				s.request(api.Request{Query: "max(load) > 150", DeadlineMs: 2000})
				s.wait(70)
				request := api.Request{Query: query, DeadlineMs: 300}
				if query != "max(load) > 150" {
					request.Accuracy = api.Within(1000)
				}
				ticket := s.SendAs(Client{Name: "payer", Budget: budget}, 1, request)
				if s.wait(1); s.Record(ticket).Reply.High < truth {
					t.Errorf("%s, %s, with a budget of %g: got %+v", query, name, budget, s.Record(ticket).Reply)
				}
			}
		}
	}
}

func TestCheckThatIsUnderWayCostsNoProbesOfOtherSensors(t *testing.T) {
	t.Parallel()
	unread := readOnDemand("unread", 50, 0.2)
	unread.station = "s0"
	for _, changes := range [][]func(*Site){nil, {stationsApart}} {
		s := sceneWith(t, *firstSeed, 3, 1, append(loneMeters(8, time.Second, twenty), unread), changes...)
		s.wait(3)
		if r := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(850), DeadlineMs: 2000}); r.Status != api.Answer || r.Probed > 1 {
			t.Errorf("got %+v", r)
		}
	}
}
