package gateway

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

const meters = 50

// restless leaves a band of width 2 with most samples, often repeats itself, and for every fifth sensor never moves.
func restless(sensor int, k int64) float64 {
	return float64(min(sensor%5, 1)*rand.New(rand.NewPCG(uint64(sensor), uint64(k))).IntN(4)) * 3.5
}

// meterSite has a station whose sensors have all been probed, and then asked for a vouch in each of ten samples.
func meterSite(t *testing.T, local bool, value func(int, int64) float64) (*site, *process) {
	s := newSite(t, stations{"a": meters})
	p := s.start(0, "a")
	p.local, p.value = local, value
	s.probe("a")
	s.askFor(10)
	p.traffic()
	return s, p
}

func (s *site) askFor(samples int) {
	for range samples {
		s.pass(period - 10*time.Millisecond)
		s.askVouch("a")
	}
}

func TestStationSendsRowsOnlyIfItReadsItsDevicesAndThatIsFewerBytes(t *testing.T) {
	calm := func(sensor int, k int64) float64 { return 50 + restless(sensor, k)/20 }
	for name, c := range map[string]struct {
		local, rows bool
		value       func(int, int64) float64
	}{"restless": {true, true, restless}, "calm": {true, false, calm}, "simulated": {false, false, restless}} {
		s, p := meterSite(t, c.local, c.value)
		pushes := s.store().Totals.Pushes
		s.askFor(20)
		_, bytes, _ := p.traffic()
		if rows := s.store().Sensor(1).Carried(); rows != c.rows || rows && (bytes > 20*meters || s.store().Totals.Pushes > pushes) {
			t.Errorf("%s: rows are %t, with %d bytes and %d pushes", name, rows, bytes, s.store().Totals.Pushes-pushes)
		}
	}
}

func TestRowsCostNothingWhileNobodyAsks(t *testing.T) {
	s, p := meterSite(t, true, restless)
	s.pass(30 * time.Second)
	if _, bytes, _ := p.traffic(); bytes > 200 {
		t.Errorf("the link carried %d bytes", bytes)
	}
}

func TestPromisesAreTriedAgainAfterManyRows(t *testing.T) {
	s, _ := meterSite(t, true, func(sensor int, k int64) float64 {
		return 100 * rand.New(rand.NewPCG(uint64(sensor), uint64(k))).Float64()
	})
	samples := 0
	for ; s.store().Sensor(1).Carried() && samples < 1000; samples++ {
		s.askFor(1)
	}
	if samples < 100 || samples == 1000 {
		t.Errorf("rows lasted for %d samples", samples)
	}
}

func TestQuestionFromJustBeforeASampleIsAnsweredByTheSameRows(t *testing.T) {
	s, p := meterSite(t, true, restless)
	s.pass(5*period - time.Duration(s.now)%period - time.Millisecond)
	asked := s.now.Add(-20 * time.Millisecond)
	s.askVouch("a")
	for i := range meters {
		if got, want := s.bounds("a", i, asked), p.value(i, asked.Sample(period)); got != interval.Point(want) {
			t.Fatalf("sensor %d is in %v, want %g", i, got, want)
		}
	}
}

func TestPushesOfOneSampleShareAFrame(t *testing.T) {
	s, p := meterSite(t, true, func(int, int64) float64 { return 50 })
	for i := range uint16(3) {
		s.pass(5 * time.Millisecond)
		p.Report(s.now, 0, &wire.Report{Sensor: i, Seq: 9, Pushed: true, Sample: s.now.Sample(period), Values: []float64{70}})
	}
	s.pass(50 * time.Millisecond)
	if messages, _, _ := p.traffic(); messages != 2 || s.bounds("a", 2, s.now) != interval.Point(70) {
		t.Errorf("after %d messages the last sensor is in %v", messages, s.bounds("a", 2, s.now))
	}
}

func TestRowsStayTrueThroughBadReadingsProbesAndLosses(t *testing.T) {
	for seed := range uint64(8) {
		random, exact, carried := rand.New(rand.NewPCG(seed, 0)), 0, 0
		s, p := meterSite(t, true, func(sensor int, k int64) float64 {
			if odd := rand.New(rand.NewPCG(seed+uint64(k), uint64(sensor)+99)).IntN(60); odd < 2 && k > 11 {
				return []float64{math.NaN(), 120}[odd]
			}
			return restless(sensor, k)
		})
		for range 150 {
			s.pass(time.Duration(random.IntN(1500)) * time.Millisecond)
			c := p.connections[s.inUse()]
			switch random.IntN(12) {
			case 0:
				s.probe("a")
			case 1:
				c.muteUp = true
			case 2:
				c.muteDown = true
			case 3:
				for _, one := range s.servers {
					one.AskSnapshot(s.now, 0)
				}
			default:
			}
			s.askVouch("a")
			s.pass(time.Duration(random.IntN(2)*random.IntN(1500)) * time.Millisecond)
			c.muteUp, c.muteDown = false, false
			for i := range meters {
				for k := s.now.Sample(period) - 2; k <= s.now.Sample(period); k++ {
					got, want := s.bounds("a", i, clock.StartOf(k, period).Add(period/2)), p.value(i, k)
					// A reading outside the limits counts as bad until its push arrives.
					if !got.Contains(want) && (want <= 100 || got.Lo > 0 || got.Hi < 100) {
						t.Fatalf("seed %d: sample %d of sensor %d is %g, and not in %v", seed, k, i, want, got)
					}
					if got.Width() == 0 {
						exact++
					}
				}
				if s.store().Sensor(int32(i)).Carried() {
					carried++
				}
			}
		}
		if exact < 150*meters || carried < 100*meters {
			t.Errorf("seed %d: only %d samples were exact, and %d carried", seed, exact, carried)
		}
	}
}

func TestSensorThatNoQuestionHasNeededIsNotCarried(t *testing.T) {
	s, p := meterSite(t, true, restless)
	s.list(stations{"a": meters + 2})
	p.says = func(up *wire.Up) {
		for _, f := range up.Frames {
			for _, row := range f.Rows {
				if last := row.Readings[len(row.Readings)-1]; last.Sensor >= meters {
					t.Fatalf("%+v is carried", last)
				}
			}
		}
	}
	if s.askFor(3); !s.store().Sensor(1).Carried() {
		t.Error("the others are no longer carried")
	}
}

func TestStationOnASlowLinkAnswersItsFirstProbesWithARow(t *testing.T) {
	s := newSite(t, stations{"a": meters})
	p := s.start(0, "a")
	p.local, p.value = true, restless
	p.Connected(3 * time.Second)
	s.pass(period)
	p.says = func(up *wire.Up) {
		if len(up.Frames) > 0 && len(up.Frames[0].Reports) > 0 {
			t.Errorf("it sent %d reports", len(up.Frames[0].Reports))
		}
	}
	for range 2 {
		s.expect("a", 1, restless(1, s.now.Sample(period)))
		if s.store().Probe(0).InFlight || !s.store().Sensor(0).Heard {
			t.Error("a sensor is still awaited")
		}
		s.pass(period)
	}
}

func TestRequestForAVouchDoesNotShortenTheRowThatAnswersAProbe(t *testing.T) {
	s, p := meterSite(t, true, restless)
	s.pass(3*period - time.Duration(s.now)%period - period/5)
	k, oldest := s.now.Sample(period), int64(math.MaxInt64)
	p.says = func(up *wire.Up) {
		for _, f := range up.Frames {
			for _, row := range f.Rows {
				oldest = min(oldest, row.Sample)
			}
		}
	}
	give := func(o wire.Order) {
		o.Station = "a"
		down := s.live()[s.inUse()].status(s.now)
		down.Orders = []wire.Order{o}
		p.Receive(s.now, s.inUse(), down)
	}
	give(wire.Order{Commands: []wire.Command{{Sensor: 1, Probe: true, From: k - 1, Through: k}}})
	p.replies = append(p.replies, func() { give(wire.Order{VouchNow: true}) })
	if s.pass(10 * time.Millisecond); oldest != k-1 {
		t.Errorf("the probe asked from sample %d, and the rows begin at %d", k-1, oldest)
	}
}
