package station

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestExcursionIsSavedOnlyWhenItBeginsGrowsOrEnds(t *testing.T) {
	y := newYard()
	y.stations[0].sensorList[0].Source = "meter"
	y.stations[0].members[0].limits.Hi = 100
	var saved []float64
	y.KeepExcursions = func(_ string, all []Breach) {
		saved = append(saved, append(all, Breach{})[0].Reading)
	}
	for i, v := range []float64{50, 150, 140, 150, math.NaN(), 160, -5, 50, 60} {
		y.Report(y.now, 0, &wire.Report{Seq: uint32(2 + i), Values: []float64{v}})
		y.pass(time.Millisecond)
	}
	if !slices.Equal(saved, []float64{150, 160, -5, 0}) {
		t.Errorf("it saved %v", saved)
	}
}

func TestExcursionThatWiderLimitsHoldLastsUntilAValue(t *testing.T) {
	for _, meanwhile := range []float64{math.NaN(), 50} {
		y := newYard()
		s := &y.stations[0]
		limitTo := func(limit float64) {
			s.enrol(&wire.SensorList{Sensors: []wire.Spec{{ID: "m", Source: "meter", Period: time.Second, Max: limit}}}, y.now, true)
		}
		limitTo(100)
		y.Report(y.now, 0, &wire.Report{Seq: 1, Values: []float64{150}})
		limitTo(200)
		y.Report(y.now, 0, &wire.Report{Seq: 1, Values: []float64{meanwhile}})
		limitTo(100)
		if kept := s.members[0].outOfRange != nil; kept != math.IsNaN(meanwhile) {
			t.Errorf("after a reading of %g it is kept: %t", meanwhile, kept)
		}
	}
}

func TestValueOutsideThatIsNoSampleIsToldOnce(t *testing.T) {
	y := newYard()
	y.stations[0].members[0].limits.Hi = 100
	var told []float64
	for _, v := range []float64{50, 150, 150, 140, 160} {
		y.Outside(y.now, 0, 0, 0, v)
		y.Tick(y.now)
		for _, f := range y.frames() {
			for _, health := range f.Health {
				told = append(told, *health.OutOfRange)
			}
		}
	}
	if !slices.Equal(told, []float64{150, 160}) {
		t.Errorf("it told %v", told)
	}
}

func TestValuesOnBothSidesOfTheLimitsAreEachToldOnce(t *testing.T) {
	for _, values := range [][]float64{{-50, 150}, {150, -50}, {-20, 150, -50, 120}} {
		y := newYard()
		s := &y.stations[0]
		s.members[0].limits.Lo, s.members[0].limits.Hi = 0, 100
		for _, snapshot := range []bool{false, true} {
			s.snapshotDue = snapshot
			var told []float64
			for range 4 {
				for _, v := range values {
					y.Outside(y.now, 0, 0, 0, v)
				}
				y.pass(20 * time.Millisecond)
				for _, f := range y.frames() {
					for _, health := range f.Health {
						if health.Sensor == 0 {
							told = append(told, *health.OutOfRange)
						}
					}
				}
			}
			if slices.Sort(told); !slices.Equal(told, []float64{-50, 150}) {
				t.Errorf("of %v it told %v (snapshot: %t)", values, told, snapshot)
			}
		}
	}
}

func TestValuesOnBothSidesOfTheLimitsOutlastARestart(t *testing.T) {
	var saved []Breach
	start := func() *yard {
		y := newYard()
		y.KeepExcursions = func(_ string, all []Breach) { saved = all }
		y.stations[0].recallExcursions(saved)
		y.stations[0].enrol(&wire.SensorList{Sensors: []wire.Spec{{ID: "m", Source: "meter", Period: time.Second, Max: 100}}}, y.now, true)
		return y
	}
	y := start()
	y.Outside(y.now, 0, 0, 0, -50)
	y.Outside(y.now, 0, 0, 0, 150)
	y.pass(time.Millisecond)
	m := &start().stations[0].members[0]
	for _, want := range []float64{-50, 150} {
		if health, _ := m.health(0, y.now, false); health.OutOfRange == nil || *health.OutOfRange != want {
			t.Errorf("after saving %v, it did not tell of %v", saved, want)
		}
	}
}

func TestOnlyALaterSampleEndsAnExcursionThatIsNoSample(t *testing.T) {
	y := newYard()
	m := &y.stations[0].members[0]
	m.limits.Hi = 100
	y.Outside(y.now, 0, 0, 7, 150)
	for i, c := range []struct {
		sample int64
		values []float64
		ends   bool
	}{{7, []float64{50}, false}, {8, []float64{50, math.NaN()}, false}, {9, []float64{50}, true}} {
		y.Report(y.now, 0, &wire.Report{Seq: uint32(2 + i), Sample: c.sample, Values: c.values})
		sent := y.stations[0].reports
		if r := sent[len(sent)-1]; (m.outOfRange == nil) != c.ends || slices.Contains(r.Values, 50) != c.ends {
			t.Errorf("%+v was sent on as %v", c, r.Values)
		}
	}
}
