package driver

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/transport/fieldlink"
)

// longPeriod lets no reading lapse during a test.
const longPeriod = time.Hour

func (l *cluster) enrolLike(spec wire.Spec, sources ...string) {
	l.digest++
	sensorList := &wire.SensorList{Digest: l.digest}
	for _, s := range sources {
		spec.ID, spec.Source = s, s
		sensorList.Sensors = append(sensorList.Sensors, spec)
	}
	l.order(wire.Order{Incarnation: 1<<wire.GenerationShift + l.digest, SensorList: sensorList})
}

var (
	polled    = wire.Spec{Max: 1000, Period: longPeriod, MaxRate: math.Inf(1)}
	whenAsked = wire.Spec{Max: 1000, Period: longPeriod, MaxRate: math.Inf(1), Kind: wire.Live}
)

// lagOf returns how long before now a sensor's first value is told to have been measured.
func lagOf(t *testing.T, address string, spec wire.Spec, source string) time.Duration {
	l := startStation(t, address)
	l.enrolLike(spec, source)
	l.order(wire.Order{Commands: []wire.Command{{Probe: true}}})
	for timeout := time.After(patience); ; {
		select {
		case f := <-l.frames:
			if len(f.Reports) > 0 && spec.WhenAsked() {
				return clock.Now().Sub(clock.StartOf(f.Reports[0].Sample, wire.LiveSample))
			} else if len(f.Reports) > 0 && len(f.Timings) > 0 {
				return clock.Now().Sub(clock.StartOf(f.Reports[0].Sample, longPeriod)) + f.Timings[0].Early
			}
		case <-timeout:
			t.Fatalf("%s gave no value", source)
		}
	}
}

func TestValueThatNothingDatesMayBeAPeriodOld(t *testing.T) {
	// Each option is given with whether it dates the value.
	options := map[string]map[string]bool{"Modbus": {"": false, "&poll_ms=0": true}}
	for name, start := range twoPoints {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address, sources := start(t)
			tried := options[name]
			if tried == nil {
				tried = map[string]bool{"": false}
			}
			expectLags(t, address, sources[0], tried)
		})
	}
}

func expectLags(t *testing.T, address, source string, options map[string]bool) {
	for option, dated := range options {
		for _, spec := range []wire.Spec{polled, whenAsked} {
			t.Run(fmt.Sprint(option, " kind ", spec.Kind), func(t *testing.T) {
				if lag := lagOf(t, address, spec, source+option); (lag < longPeriod) != dated {
					t.Errorf("it is told to be at most %v old", lag)
				}
			})
		}
	}
}

func TestPointThatIsAddedToAWhenAskedMeterIsReadAndItsNeighboursReadingStands(t *testing.T) {
	t.Parallel()
	address, sources := twoPoints["Modbus"](t)
	l := startStation(t, address)
	probe := func(sensor uint16, value float64) wire.Report {
		l.order(wire.Order{Commands: []wire.Command{{Sensor: sensor, Probe: true, Through: clock.Now().Add(time.Second).Sample(wire.LiveSample)}}})
		return l.await(sensor, value, nil)
	}
	l.enrolLike(whenAsked, sources[0])
	first := probe(0, 10)
	l.enrolLike(whenAsked, sources...)
	again := probe(0, 10)
	probe(1, 11)
	if last := probe(0, 10); again.Sample != first.Sample || last.Sample != first.Sample {
		t.Errorf("within one period it gave %+v, %+v and %+v", first, again, last)
	}
}

// Another process may have read the meter meanwhile, so its reading cannot be offered again. To wait instead would blind it for a period.
func TestKnownBugWhenAskedMeterIsReadAgainAfterALossOfTheMajority(t *testing.T) {
	t.Parallel()
	address, sources := twoPoints["Modbus"](t)
	l := startStation(t, address)
	l.enrolLike(whenAsked, sources[0])
	l.order(wire.Order{Commands: []wire.Command{{Probe: true}}})
	first := l.await(0, 10, nil)
	time.Sleep(2 * wire.LiveSample)
	l.inbox <- fieldlink.Incoming{Down: &wire.Down{Generation: 2, Server: 1, Serving: true}}
	for f := range l.frames {
		if f.Snapshot && f.Incarnation >= wire.FirstIncarnation(2, 0) {
			break
		}
	}
	probe := wire.Order{Station: "yard", Commands: []wire.Command{{Probe: true}}}
	l.inbox <- fieldlink.Incoming{Down: &wire.Down{Generation: 2, Server: 1, Serving: true, Orders: []wire.Order{probe}}}
	l.awaitReport("a second read, so update docs/known-issues.md", func(r wire.Report) bool { return r.Sample > first.Sample })
}
