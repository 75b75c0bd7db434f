package shaped

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

func TestSumDoesNotTakeItsOwnProbesForNarrowPromises(t *testing.T) {
	s, all := newSite(t, 100), set(0, 100)
	asked := evidence.Asked{Question: &query.Question{Aggregate: query.Sum, Sets: []*query.Set{all}}, Width: 100, Deadline: time.Second}
	s.pass(10, func() { s.Policy.Asked(s.now, &asked) })
	before := s.Terms(s.now, 99, false).Price
	s.pass(20, func() {
		for _, sensor := range all.Members[:40] {
			state := s.store.Sensor(sensor)
			sample := s.store.View(state.SampleGroup, evidence.Instant{At: s.now}).Last
			state.Latest, state.LatestSample, state.Replied = interval.Point(50), sample, true
		}
		s.Probed(s.now, &evidence.Asked{Question: asked.Question, Width: asked.Width, Dearest: 1})
		s.Policy.Asked(s.now, &asked)
	})
	if after := s.Terms(s.now, 99, false).Price; after <= before {
		t.Errorf("with probes in every sample, the price went from %g to %g", before, after)
	}
}

func TestAimFollowsTheCheaperSourceOfWidth(t *testing.T) {
	for name, c := range map[string]struct {
		outcome
		narrows bool
	}{
		"dear probes":            {outcome{filled: 1, worth: 1, paid: 5}, true},
		"cheap probes":           {outcome{filled: 1.3, worth: 1, paid: 0.2}, false},
		"room to spare":          {outcome{filled: 0.8, worth: 1}, false},
		"too wide, and no probe": {outcome{filled: 1.1, worth: 1}, true},
	} {
		if l := (lean{}).after(c.outcome); l.bias == 0 || l.bias > 0 != c.narrows {
			t.Errorf("%s: the lean is %+v", name, l)
		}
	}
}
