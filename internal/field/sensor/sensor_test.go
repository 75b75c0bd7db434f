package sensor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

var (
	spec    = wire.Spec{Max: 100, Period: time.Second, MaxRate: 10}
	centred = wire.Terms{Rule: wire.Centred, Width: 4}
)

// promised returns a sensor that read 50 at sample 0, and has promised [48, 52].
func promised() *Sensor {
	s := New(0, spec)
	s.Sample(0, 50)
	s.Obey(&wire.Command{Probe: true, Terms: centred})
	return s
}

// A signal that names a promise is taken as proof of every sample since that promise's start.
func TestSignalNamesAPromiseOnlyWhileEverySampleHasKeptIt(t *testing.T) {
	proofs := 0
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 0)), New(0, spec)
		readings, promises, v := map[int64]float64{}, map[uint32]wire.Promise{}, 50.0
		var last wire.Report
		heard := func(r *wire.Report) {
			if r != nil {
				last, promises[r.Promise.Number] = *r, r.Promise
			}
		}
		for k := int64(-20); k < 150; k++ {
			v = min(max(v+random.NormFloat64(), 0), 100)
			reading := v
			switch random.IntN(40) {
			case 0:
				continue
			case 1:
				reading = []float64{math.NaN(), -1, math.Inf(1)}[random.IntN(3)]
			default:
				readings[k] = v
			}
			signal, report := s.Sample(k, reading)
			heard(report)
			promise := promises[signal.Promise]
			for j := promise.Start; signal.Promise != 0 && j <= k; j++ {
				proofs++
				if reading, good := readings[j]; !good || !promise.At(j).Contains(reading) {
					t.Fatalf("seed %d: the signal of sample %d names %+v, which sample %d broke", seed, k, promise, j)
				}
			}
			terms := wire.Terms{Rule: wire.Rule(random.IntN(4)), Width: 9 * random.Float64(), Price: random.Float32() / 9, PushFor: random.Int64N(9)}
			if random.IntN(8) == 0 {
				heard(s.Obey(&wire.Command{Probe: true, From: k - random.Int64N(9), Through: k + random.Int64N(2), Terms: terms}))
			} else if number := 2*last.Seq + 1; promises[number].Number == 0 && random.IntN(4) == 0 {
				promises[number] = wire.Promise{Number: number, Start: last.Sample, Lo: v - 2, Hi: v + 3, Slope: 0.1, Ramp: uint8(random.IntN(30))}
				s.Obey(&wire.Command{Terms: terms, Offer: promises[number]})
			}
		}
	}
	if proofs < 10_000 {
		t.Errorf("only %d samples were proved", proofs)
	}
}

func TestLeavingTheBandPushesUntilTheLeaseEndsAndThenCostsNothing(t *testing.T) {
	for k, wantPush := range map[int64]bool{3: true, 4: false} {
		s := promised()
		s.Obey(&wire.Command{Offer: wire.Promise{Number: 3, Lo: 49, Hi: 51, PushUntil: 3}})
		for j := int64(1); j < k; j++ {
			s.Sample(j, 50)
		}
		if signal, report := s.Sample(k, 55); (report != nil) != wantPush || signal.Promise != 0 {
			t.Errorf("leaving at sample %d gave %+v and %+v", k, signal, report)
		}
	}
}

func TestReadingOutsideTheLimitsIsPushedUntilAcknowledgedAndWhenItGoesFurther(t *testing.T) {
	s := New(0, wire.Spec{Max: 100, MaxRate: math.Inf(1)})
	var pushed []int64
	for k, v := range []float64{50, 200, 200, 200, 150, 300, -1, 50, 50} {
		if _, report := s.Sample(int64(k), v); report != nil {
			if pushed = append(pushed, report.Sample); report.Values[len(report.Values)-1] != v {
				t.Errorf("%v was reported as %+v", v, report)
			}
			if k > 1 {
				s.Obey(&wire.Command{})
			}
		}
	}
	if want := []int64{1, 2, 5, 6, 7}; !slices.Equal(pushed, want) {
		t.Errorf("samples %v were pushed, want %v", pushed, want)
	}
}

func TestBadReadingAndItsEndAreEachPushedOnce(t *testing.T) {
	s := promised()
	var pushed []int64
	for k, v := range []float64{50, math.NaN(), math.Inf(1), math.NaN(), 50, 50} {
		if _, report := s.Sample(int64(k+1), v); report != nil {
			pushed = append(pushed, report.Sample)
			if last := report.Values[len(report.Values)-1]; math.IsNaN(last) == (v == 50) || report.Promise.Live() != (v == 50) {
				t.Errorf("%v was reported as %+v", v, report)
			}
		}
	}
	if !slices.Equal(pushed, []int64{2, 5}) {
		t.Errorf("samples %v were pushed, want 2 and 5", pushed)
	}
}

func TestMovingFasterThanTheDeclaredRateIsPushedEvenInsideTheBand(t *testing.T) {
	s := promised()
	s.Obey(&wire.Command{Offer: wire.Promise{Number: 3, Hi: 100}})
	if _, report := s.Sample(1, 60); report != nil {
		t.Errorf("a step of exactly the rate gave %+v", report)
	}
	if _, report := s.Sample(2, 70.001); report == nil || !report.RateBroken {
		t.Errorf("a larger step gave %+v", report)
	}
}

func TestProbeForTheNextSampleWaitsForItAndBringsTheEarlierOnes(t *testing.T) {
	s := New(0, spec)
	for k := range int64(5) {
		s.Sample(k, float64(k))
	}
	if report := s.Obey(&wire.Command{Probe: true, From: 1, Through: 5}); report != nil {
		t.Fatalf("replied early with %+v", report)
	}
	if _, report := s.Sample(5, 5); report == nil || report.Pushed || !slices.Equal(report.Values, []float64{1, 2, 3, 4, 5}) {
		t.Errorf("got %+v", report)
	}
}

// Each read takes three periods, so the station's probes are always for a later sample than the one that comes next.
func TestLaterProbeDoesNotPutOffAnEarlierOne(t *testing.T) {
	s := promised()
	for k := int64(3); k < 30; k += 3 {
		for through := k; through < k+3; through++ {
			s.Obey(&wire.Command{Probe: true, From: through, Through: through})
		}
		if _, report := s.Sample(k, 50); report == nil || report.Pushed {
			t.Fatalf("sample %d answered no probe", k)
		}
	}
	if _, report := s.Sample(30, 50); report == nil {
		t.Error("the last probes were forgotten")
	}
	if _, report := s.Sample(31, 50); report != nil {
		t.Errorf("no probe was left, but it sent %+v", report)
	}
}

func TestReportTellsPeriodsWithNoReadFromBadReadings(t *testing.T) {
	s := promised()
	s.Sample(2, math.NaN())
	s.Sample(5, 50)
	if r := s.Obey(&wire.Command{Probe: true, Through: 5}); len(r.Values) != 6 || r.Skipped != 0b10110 {
		t.Errorf("got %+v", r)
	}
}
