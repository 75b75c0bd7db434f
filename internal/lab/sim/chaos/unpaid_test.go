package chaos

import (
	"fmt"
	"testing"

	"halden.example/bracket/api"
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

func TestKnownBugVerdictRestsOnALimitWhoseCheckIsUnpaid(t *testing.T) {
	t.Parallel()
	for name, s := range unpaidScenes(t, 200) {
		s.wait(70)
		if r := s.askPaying(0.05, api.Request{Query: "max(load) > 150"}); r == nil || r.Verdict != api.No {
			t.Errorf("%s: got %+v, so update docs/known-issues.md", name, r)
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

func TestKnownBugIntervalRestsOnALimitWhoseCheckIsUnpaid(t *testing.T) {
	t.Parallel()
	for name, s := range unpaidScenes(t, 200) {
		s.wait(70)
		if r := s.askPaying(0.05, api.Request{Query: "count(load > 150)", Accuracy: api.Within(0)}); r == nil || r.Status != api.Answer || r.High != 0 {
			t.Errorf("%s: got %+v, so update docs/known-issues.md", name, r)
		}
	}
}
