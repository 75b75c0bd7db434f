package shape

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

var percent = interval.Interval{Hi: 100}

func history(value func(k int) float64) []float64 {
	samples := make([]float64, History)
	for k := range samples {
		samples[k] = value(k)
	}
	return samples
}

func walk(step float64) []float64 {
	random, v := rand.New(rand.NewPCG(1, 1)), 50.0
	return history(func(int) float64 {
		v += step * random.NormFloat64()
		return v
	})
}

// promiseAfter is the promise that follows the samples.
func promiseAfter(t *testing.T, samples []float64, terms wire.Terms) wire.Promise {
	t.Helper()
	profile := Learn(samples, percent)
	terms.Rule = wire.Priced
	promise, ok := Choose(&terms, &profile, percent, 0, samples[len(samples)-1])
	if !ok {
		t.Fatalf("no promise under %+v", terms)
	}
	return promise
}

func TestDearerWidthOrACalmerSignalGetsANarrowerBand(t *testing.T) {
	width := func(step float64, price float32) float64 {
		promise := promiseAfter(t, walk(step), wire.Terms{Price: price})
		return promise.Hi - promise.Lo
	}
	if usual, dear, calm := width(0.3, 0.005), width(0.3, 0.1), width(0.03, 0.005); dear >= usual || calm >= usual {
		t.Errorf("the width is %g, but %g at a higher price and %g for a calmer signal", usual, dear, calm)
	}
}

func TestFirstBandIsNarrowBeforeAnythingIsAsked(t *testing.T) {
	width := func(young bool) float64 {
		promise, _ := Choose(&wire.Terms{Rule: wire.Priced}, &wire.Profile{Wander: 0.1, Moves: 1, Young: young}, percent, 0, 50)
		return promise.Hi - promise.Lo
	}
	if first, later := width(true), width(false); first > later/3 {
		t.Errorf("a first band is %g wide, and a later one %g", first, later)
	}
}

func TestBandsEndOnValuesThatTheSensorCanRead(t *testing.T) {
	samples := walk(0.3)
	for k, v := range samples {
		samples[k] = (5*math.Round(20*(v+0.2*float64(k))) + 1) / 100
	}
	promise := promiseAfter(t, samples, wire.Terms{Price: 0.02})
	for k := range int64(40) {
		band := promise.At(k)
		for _, end := range []float64{band.Lo, band.Hi} {
			if hundredths, exact := wire.Scaled(end, 2); !exact || hundredths%5 != 1 || promise.Slope == 0 {
				t.Fatalf("%+v is %v at age %d", promise, band, k)
			}
		}
	}
}

func TestBandIsWideOffTheBeatThatBearsItsPrice(t *testing.T) {
	promise := promiseAfter(t, walk(0.3), wire.Terms{Price: 0.05, Beat: wire.Beat{Every: 5, At: 2}, OnBeat: 1})
	if on, off := promise.At(7).Width(), promise.At(8).Width(); off < 1.5*on {
		t.Errorf("the width is %g on the beat, and %g off it", on, off)
	}
}

func TestJumpsAreNotTakenForWander(t *testing.T) {
	calm := walk(0.05)
	jumpy := history(func(k int) float64 { return calm[k] + 10*float64(k/20%2) })
	if without, with := Learn(calm, percent), Learn(jumpy, percent); with.Wander > 1.3*without.Wander || with.Jumps < 0.03 {
		t.Errorf("got %+v, and without the jumps %+v", with, without)
	}
}

func TestTableForetellsTheWidthThatIsHeld(t *testing.T) {
	random, samples := rand.New(rand.NewPCG(4, 4)), walk(0.1)
	const price, steps = 0.1, 4000
	var promise wire.Promise
	var foretold, held, width float64
	for k := range int64(steps) {
		samples = append(samples[1:], 50+0.99*(samples[History-1]-50)+0.1*random.NormFloat64())
		if band := promise.At(k); band.Contains(samples[History-1]) {
			held += band.Width()
		} else {
			profile := Learn(samples, percent)
			table := Tabulate(&profile, percent.Width(), 1)
			width, _ = table.At(price)
			promise, _ = Choose(&wire.Terms{Rule: wire.Priced, Price: price}, &profile, percent, k, samples[History-1])
		}
		foretold += width
	}
	if math.Abs(held/foretold-1) > 0.1 {
		t.Errorf("the mean width was %g, and the table said %g", held/steps, foretold/steps)
	}
}

func TestOwnPromiseIsAsGoodUnlessTheTermsHaveMoved(t *testing.T) {
	samples := walk(0.3)
	own := promiseAfter(t, samples, wire.Terms{Price: 0.02, PushFor: 60})
	own.Number = 2
	for name, c := range map[string]struct {
		terms wire.Terms
		want  bool
	}{
		"a little dearer": {wire.Terms{Price: 0.0201, PushFor: 70}, true},
		"far dearer":      {wire.Terms{Price: 0.1, PushFor: 60}, false},
		"no lease":        {wire.Terms{Price: 0.02}, false},
		"a threshold":     {wire.Terms{Price: 0.02, PushFor: 60, Marks: []wire.Mark{{At: own.Hi - 0.01, Rate: 1}}}, false},
	} {
		c.terms.Rule = wire.Priced
		if chosen := promiseAfter(t, samples, c.terms); AsGood(&own, &chosen, &c.terms) != c.want {
			t.Errorf("%s: %+v against %+v", name, own, chosen)
		}
	}
}

func TestFloorStaysAboveTheCutOfABusyMinButNotOfARareOne(t *testing.T) {
	samples := walk(0.3)
	cut := samples[History-1] - 1
	floor := func(rate float32) float64 {
		return promiseAfter(t, samples, wire.Terms{Extremes: []wire.Extreme{{Cut: cut, Accuracy: 0.1, Rate: rate, Volatility: 0.5}}}).Lo
	}
	if busy, rare := floor(1), floor(0.002); busy < cut || rare >= cut {
		t.Errorf("with the cut at %g, the floors are %g and %g", cut, busy, rare)
	}
}

func TestBandEndsExactlyAtThresholdsThatAreOftenAsked(t *testing.T) {
	samples := walk(0.3)
	below, above := samples[History-1]-2, samples[History-1]+3
	promise := promiseAfter(t, samples, wire.Terms{Marks: []wire.Mark{{At: below, Rate: 1}, {At: above, Rate: 1}}})
	if promise.Lo != math.Nextafter(below, above) || promise.Hi != above {
		t.Errorf("got [%v, %v], want all that is over %v and not over %v", promise.Lo, promise.Hi, below, above)
	}
}

func TestHoveringSensorStraddlesAThresholdThatIsSeldomAsked(t *testing.T) {
	samples := walk(0.3)
	at := samples[History-1] + 0.01
	if promise := promiseAfter(t, samples, wire.Terms{Marks: []wire.Mark{{At: at, Rate: 0.001}}}); promise.Hi <= at {
		t.Errorf("the band ends at %v, short of %v", promise.Hi, at)
	}
}

func TestDitheringSignalGetsABandAroundBothLevelsAndNoMore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	promise := promiseAfter(t, history(func(int) float64 { return float64(50 + random.IntN(2)) }), wire.Terms{Price: 0.05})
	if promise.Lo != 50 || promise.Hi != 51 {
		t.Errorf("got [%v, %v], want [50, 51]", promise.Lo, promise.Hi)
	}
}

func TestSignalThatDithersInARhythmPromisesEachSampleExactly(t *testing.T) {
	for _, rhythm := range [][]float64{{50, 51}, {50, 50, 53}, {51, 51, 50, 50}} {
		at := func(k int) float64 { return rhythm[k%len(rhythm)] }
		promise := promiseAfter(t, history(at), wire.Terms{Price: 0.05})
		for age := range wire.PatternBits {
			if band := promise.At(int64(age)); band != interval.Point(at(History-1+age)) {
				t.Fatalf("%v: at age %d the band is %v", rhythm, age, band)
			}
		}
	}
}

func TestBandFollowsASteadyTrend(t *testing.T) {
	samples := history(func(k int) float64 { return 10 + 0.5*float64(k) })
	promise := promiseAfter(t, samples, wire.Terms{Price: 0.05})
	if band := promise.At(40); !band.Contains(samples[History-1]+20) || band.Width() > 5 {
		t.Errorf("40 samples on, the band is %v", band)
	}
}

func TestLongLivedBandFollowsOnlyPartOfADoubtfulSlope(t *testing.T) {
	followed := func(drift float32) float32 {
		profile := wire.Profile{Slope: 0.02, Drift: drift, Wander: 0.1, Moves: 1}
		promise, _ := Choose(&wire.Terms{Rule: wire.Priced, Price: 0.005}, &profile, percent, 0, 50)
		return promise.Slope / profile.Slope
	}
	if sure, doubtful := followed(0.0001), followed(0.015); sure < 0.95 || doubtful <= 0 || doubtful > 0.6 {
		t.Errorf("it follows %g of a sure slope, and %g of a doubtful one", sure, doubtful)
	}
}

func TestWitnessOfAMinPromisesNoMoreThanTheAccuracy(t *testing.T) {
	samples := walk(0.3)
	promise := promiseAfter(t, samples, wire.Terms{Extremes: []wire.Extreme{{Vacant: true, Cut: 100, Accuracy: 2, Rate: 1}}})
	if band := promise.At(0); band.Width() > 2+1e-12 || band.Width() < 1.9 || !band.Contains(samples[History-1]) {
		t.Errorf("got %v around %v", band, samples[History-1])
	}
}

func TestSignalThatMovesOnlyInItsLastBitsGetsABand(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		samples := history(func(int) float64 { return 50 + float64(random.Uint64N(2+seed))*0x1p-47 })
		if promise := promiseAfter(t, samples, wire.Terms{Marks: []wire.Mark{{At: 60, Rate: 1}}}); promise.Hi > 60 {
			t.Errorf("seed %d: the band ends at %v", seed, promise.Hi)
		}
	}
}

var oddNumbers = []float64{0, 0, 5e-324, 1e-300, 1e-9, 0.01, 1, 1.0000001, 3, 50, 1e15, 1e308, -1, -1e308, math.Inf(1), math.Inf(-1), math.NaN()}

func oddTerms(random *rand.Rand, odd func() float64, near float64) *wire.Terms {
	terms := &wire.Terms{Rule: wire.Priced, Width: odd(), Price: float32(odd()), PushFor: random.Int64N(100)}
	terms.Beat, terms.OnBeat = wire.Beat{Every: uint8(random.IntN(4))}, float32(odd())
	if random.IntN(4) == 0 {
		terms.Rule = wire.Rule(random.IntN(7))
	}
	for range random.IntN(3) {
		terms.Marks = append(terms.Marks, wire.Mark{At: near + odd(), Rate: float32(odd())})
	}
	slices.SortFunc(terms.Marks, func(a, b wire.Mark) int { return cmp.Compare(a.At, b.At) })
	for range random.IntN(3) {
		terms.Extremes = append(terms.Extremes, wire.Extreme{Max: random.IntN(2) == 0, Accuracy: odd(), Cut: odd(), Rate: float32(odd()), Volatility: float32(odd())})
	}
	return terms
}

func TestAnyHistoryAndTermsGiveAFiniteBandOrNone(t *testing.T) {
	random, promised := rand.New(rand.NewPCG(2, 2)), 0
	odd := func() float64 { return oddNumbers[random.IntN(len(oddNumbers))] }
	for range 5000 {
		scale := []float64{0, 1e-320, 1e-30, 1, 1e15}[random.IntN(5)]
		limits, jumps, v := interval.Interval{Lo: -scale, Hi: scale}, random.Float64(), 0.0
		samples := history(func(int) float64 {
			if random.Float64() < jumps {
				v = scale * (2*random.Float64() - 1) / float64(int64(1)<<random.IntN(60))
			}
			return v
		})[random.IntN(History):]
		profile := Learn(samples, limits)
		if !profile.Known() {
			t.Fatalf("nothing was learned from %v: %+v", samples, profile)
		}
		terms := oddTerms(random, odd, v)
		if promise, ok := Choose(terms, &profile, limits, 7, v); ok {
			promised++
			if band := promise.At(promise.Start); !(band.Width() >= 0) || math.IsInf(band.Width(), 0) || promise.Start == 7 && !band.Contains(v) {
				t.Fatalf("%v under %+v promised %+v", v, terms, promise)
			}
		}
	}
	if promised < 1000 {
		t.Errorf("only %d promises were made", promised)
	}
}

// A server runs Choose on whatever profile a station sent.
func TestNoProfileCanHangChooseOrYieldAnEndlessBand(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	odd := func() float64 { return oddNumbers[random.IntN(len(oddNumbers))] }
	for range 20_000 {
		profile := wire.Profile{Moves: 0.5, Grain: wire.Grain{Units: uint16(random.IntN(3)), Places: uint8(random.IntN(18))}}
		for _, v := range []*float32{&profile.Level, &profile.Slope, &profile.Noise, &profile.Wander, &profile.Drift, &profile.Jump, &profile.Jumps, &profile.LevelPair.Exits} {
			if random.IntN(3) == 0 {
				*v = float32(odd())
			}
		}
		terms := oddTerms(random, odd, 0)
		if promise, ok := Choose(terms, &profile, percent, 0, odd()); ok && !(promise.At(9).Width() < math.MaxFloat64) {
			t.Fatalf("%+v under %+v promised %+v", profile, terms, promise)
		}
	}
}

func TestBandFollowsATrendUnlessBusyThresholdsLieAhead(t *testing.T) {
	samples := walk(0.02)
	for k := range samples {
		samples[k] += 0.2 * float64(k)
	}
	slopeWithThresholdsFrom := func(offset float64) float32 {
		terms := wire.Terms{Price: 0.003}
		for i := range 20 {
			terms.Marks = append(terms.Marks, wire.Mark{At: samples[History-1] + offset + float64(i)/2, Rate: 1})
		}
		return promiseAfter(t, samples, terms).Slope
	}
	if behind, ahead := slopeWithThresholdsFrom(-15), slopeWithThresholdsFrom(3); behind < 0.15 || ahead != 0 {
		t.Errorf("the slope is %g with the thresholds behind, and %g with them ahead", behind, ahead)
	}
}
