package shaped

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

// askWith asks a query for some seconds, after an edit that gives the sensors these labels.
func (s *site) askWith(labels map[string][]string, text string, width float64) {
	edited := testtool.MustGet(s.store.Inventory.Patched(&inventory.Patch{Sensors: s.store.Inventory.List(), Labels: labels}))
	q := testtool.MustGet(query.NewCatalog(edited).Resolve(text, false))
	s.pass(8, func() { s.Policy.Asked(s.now, &evidence.Asked{Question: q, Width: width, Deadline: time.Second}) })
}

func TestEachSensorIsToldItsOwnThreshold(t *testing.T) {
	below := func(v float64) float64 { return math.Nextafter(v, 0) }
	for text, want := range map[string][]float64{
		"count(load > 1.1 * rating)": {44, 51.7, 55}, "count(load / rating >= 1.1)": {below(44), below(51.7), below(55)},
		"count(load / debt > -1.1)": {below(44), below(51.7), below(55)},
	} {
		s := newSite(t, 3)
		s.askWith(map[string][]string{"number:rating": {"40", "47", "50"}, "number:debt": {"-40", "-47", "-50"}}, text, 1)
		for sensor, at := range want {
			if marks := s.Terms(s.now, int32(sensor), false).Marks; !slices.ContainsFunc(marks, func(m wire.Mark) bool { return m.At == at }) {
				t.Errorf("for %s, sensor %d is told %v, and not %v", text, sensor, marks, at)
			}
		}
	}
}

func TestAMaxWithFactorsIsToldInEachSensorsUnits(t *testing.T) {
	s := newSite(t, 3)
	s.askWith(map[string][]string{"number:rating": {"50", "100", "-200"}}, "max(load / rating)", 0.02)
	if e := s.Terms(s.now, 1, false).Extremes[0]; !e.Max || e.Accuracy != 2 || math.Abs(e.Cut+101) > 1 {
		t.Errorf("a sensor at half its rating is told %+v", e)
	}
	if e := s.Terms(s.now, 2, false).Extremes[0]; e.Max || e.Accuracy != 4 || math.Abs(e.Cut+202) > 2 {
		t.Errorf("a sensor with a negative rating is told %+v", e)
	}
}

func TestDemandFollowsItsSetAcrossAnEditOfLabels(t *testing.T) {
	s := newSite(t, 3)
	s.askWith(map[string][]string{"feeder": {"1", "1", "2"}}, `2 * sum(load{feeder="1"})`, 1)
	s.askWith(map[string][]string{"feeder": {"2", "1", "1"}}, `2 * sum(load{feeder="1"})`, 1)
	if terms := s.Terms(s.now, 2, false); terms.Price == 0 {
		t.Errorf("the sensor that has joined the feeder is told %+v", terms)
	}
}
