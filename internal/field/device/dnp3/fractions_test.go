package dnp3

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/bracket/internal/testkit/devicetest"
)

func TestAnalogWithNoTypeKeepsItsFraction(t *testing.T) {
	o := devicetest.StartOutstation(t, func(byte, int) (point, bool) { return point{Flags: devicetest.Online, Value: 0.97}, true })
	site := open(t, o, devicetest.Patience, "analog/0", "analog/1?type=float32&", "analog/2?type=int32&", "analog/3?scale=100&")
	devicetest.Expect(t, site.Read(), 0.97, 0.97, 0.0, "add type")
}

// Floats in kW with integers in hundreds give the same bytes at 0.9 kW as floats in hundreds do at 90 kW.
func TestSmallFloatIsNotScaledUntilALargeOneShowsWhatTheScaleIsOf(t *testing.T) {
	for factor, want := range map[float64][]any{0.01: {700.0, 0.0}, 1: {70_000.0, 90.0}} {
		value := 0.9
		o := devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) { return point{Flags: devicetest.Online, Value: value}, i == 0 })
		o.Do(func() { o.Integer = func(_ int, v float64) float64 { return math.Trunc(v * factor) } })
		site := open(t, o, devicetest.Patience, "analog/0?scale=100&")
		for i, reading := range append([]any{"add type"}, want...) {
			o.Do(func() { value = []float64{0.9, 700, 0.9}[i] })
			for range 3 {
				devicetest.Expect(t, site.Read(), reading)
			}
		}
	}
}

// Whatever small values come first, a scale is applied to nothing but the integer.
func TestNoRunOfSmallValuesHasAScaleAppliedToAFloat(t *testing.T) {
	for _, scale := range []float64{2, 10, 100} {
		for name, cut := range map[string]func(float64) float64{"cut": math.Trunc, "rounded": math.Round, "floored": math.Floor} {
			value, random := 0.0, rand.New(rand.NewPCG(1, 2))
			o := devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) { return point{Flags: devicetest.Online, Value: value}, i == 0 })
			o.Do(func() { o.Integer = func(_ int, v float64) float64 { return cut(v / scale) } })
			site := open(t, o, devicetest.Patience, fmt.Sprintf("analog/0?scale=%v&", scale))
			for turn := range 300 {
				o.Do(func() {
					if value = []float64{0, 1, 1, -1, -1, 2, 0.5, -0.5, 0.75, 1.5}[random.IntN(10)]; turn%10 == 0 {
						o.Restart()
					}
				})
				if r := site.Read()[0]; r.Err == nil && r.Value != scale*cut(value/scale) {
					t.Errorf("with scale=%v and integers that are %s, %v was read as %v", scale, name, value, r.Value)
					break
				}
			}
		}
	}
}

// maker is one way in which an outstation gives an analog.
type maker struct {
	setUp func(o *devicetest.Outstation)
	// count is what the outstation holds, or its integer stands for, unless that is zero. options then scales the integer.
	count   float64
	options string
}

func scaledBy(factor, offset float64) func(*devicetest.Outstation) {
	return func(o *devicetest.Outstation) {
		o.Integer = func(_ int, v float64) float64 { return math.Round(v*factor + offset) }
	}
}

var makers = map[string]maker{
	"floats, cut short":     {setUp: func(*devicetest.Outstation) {}},
	"floats, rounded":       {setUp: scaledBy(1, 0)},
	"whole numbers":         {func(*devicetest.Outstation) {}, 1, ""},
	"no floats":             {func(o *devicetest.Outstation) { o.NoFloats = true }, 1, ""},
	"always integers":       {func(o *devicetest.Outstation) { o.Variation = func(_, v byte) byte { return min(v, 1) } }, 1, ""},
	"scaled integers":       {scaledBy(8, 0), 0.125, "scale=0.125&"},
	"integers with a shift": {scaledBy(8, 6400), 0.125, "scale=0.125&offset=-800&"},
	"coarse integers":       {scaledBy(0.25, 0), 4, "scale=4&"},
}

// Each course gives the value at one request of a turn. All begin at 0, where a scaled integer looks like any other.
var courses = map[string]func(turn int, random *rand.Rand) float64{
	"steps between turns": func(turn int, _ *rand.Rand) float64 { return float64(turn%9*(turn%4-1)) * 13.625 },
	"a ramp":              func(turn int, _ *rand.Rand) float64 { return float64(turn) * 4.375 },
	"noise in each reply": func(turn int, r *rand.Rand) float64 { return float64(min(turn, 1)) * (900 + float64(r.IntN(24))/8) },
}

func TestAnalogWithNoTypeIsReadRightlyFromEveryKindOfOutstation(t *testing.T) {
	for name, m := range makers {
		for shape, course := range courses {
			t.Run(name+", "+shape, func(t *testing.T) {
				t.Parallel()
				const turns = 60
				turn, unknown, held, random := 0, 0, []float64{}, rand.New(rand.NewPCG(1, 2))
				o := devicetest.StartOutstation(t, func(_ byte, index int) (point, bool) {
					v := course(turn, random)
					if m.count != 0 {
						v = m.count * math.Round(v/m.count)
					}
					held = append(held, v)
					return point{Flags: devicetest.Online, Value: v}, index == 0
				})
				o.Do(func() { m.setUp(o) })
				for site := open(t, o, devicetest.Patience, "analog/0?"+m.options); turn < turns; o.Do(func() { turn, held = turn+1, nil }) {
					r := site.Read()[0]
					o.Do(func() {
						if errors.Is(r.Err, errUnsteady) {
							unknown++
						} else if r.Err != nil || !slices.Contains(held, r.Value) {
							t.Errorf("turn %d read %v, %v, while it held %v", turn, r.Value, r.Err, held)
						}
					})
				}
				// Only a float that moves by counts from one request to the next may take some turns, and it used to be misread.
				if mayWait := m.count == 0 && shape == "noise in each reply"; unknown > 0 && !mayWait || unknown > turns/10 {
					t.Errorf("it was unknown in %d turns", unknown)
				}
			})
		}
	}
}

func TestAnalogWithNoTypeSoonTakesOneRequestAndAtMostAReview(t *testing.T) {
	for name, m := range makers {
		value, given := 0.0, 0
		o := devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) {
			given++
			return point{Flags: devicetest.Online, Value: value}, i < 25
		})
		reviews := map[bool]int{true: 1}[m.options != "" || name == "no floats" || name == "always integers"]
		o.Do(func() { m.setUp(o) })
		points, _ := analogs(25, 1)
		site := open(t, o, devicetest.Patience, points...)
		for i, v := range []float64{100, 400, 100, 400, 200, 300} {
			o.Do(func() { value, o.Reads, given = v, 0, 0 })
			site.Read()
			o.Do(func() {
				if i >= 2 && (o.Reads < 1 || o.Reads > 1+reviews || given > 25+reviews) {
					t.Errorf("with %s, turn %d took %d requests for %d values", name, i, o.Reads, given)
				}
			})
		}
	}
}

func TestNeitherRoundingNorAFlickerPassesForAScaling(t *testing.T) {
	for name, first := range map[string][]float64{
		"a double just below its float":   {56.99999999999999},
		"a double just above it":          {-56.99999999999999},
		"a step away and back":            {230.4, 231.1, 230.4},
		"another after one that was seen": {230.4, 231.1, 230.4, 231.1, 231.1, 232.4, 233.1, 232.4},
	} {
		t.Run(name, func(t *testing.T) {
			values := slices.Clone(first)
			o := inTurn(t, &values)
			site := open(t, o, devicetest.Patience, "analog/0")
			for range 4 {
				if r := site.Read()[0]; r.Err == nil && !slices.ContainsFunc(first, func(v float64) bool { return math.Abs(v-r.Value) < 1e-4 }) {
					t.Errorf("it read %v", r.Value)
				}
			}
			o.Do(func() { values = []float64{0.97} })
			devicetest.Expect(t, site.Read(), 0.97)
		})
	}
}

// A slow line has no room to read every point twice.
func TestDriftingAnalogsWithNoTypeAreSeldomReadTwice(t *testing.T) {
	const points, turns = 100, 30
	for name, c := range map[string]struct {
		maker string
		value func(i, turn int) int
	}{
		"all rise":                {"whole numbers", func(i, turn int) int { return 300 + i + 3*turn }},
		"small ones rise in turn": {"floats, cut short", func(i, turn int) int { return 5 + (i+turn)/20 }},
		"one of the scaled is 0":  {"scaled integers", func(i, turn int) int { return i * (300 + turn) }},
	} {
		t.Run(name, func(t *testing.T) {
			turn, given := 0, 0
			o := devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) {
				given++
				return point{Flags: devicetest.Online, Value: float64(c.value(i, turn))}, i < points
			})
			o.Do(func() { makers[c.maker].setUp(o) })
			var listed []string
			for i := range points {
				listed = append(listed, fmt.Sprintf("analog/%d?%s", i, makers[c.maker].options))
			}
			site := open(t, o, devicetest.Patience, listed...)
			site.Read()
			for o.Do(func() { turn, given = 1, 0 }); turn <= turns; o.Do(func() { turn++ }) {
				var want []any
				for i := range points {
					want = append(want, float64(c.value(i, turn)))
				}
				devicetest.Expect(t, site.Read(), want...)
			}
			if reviews := map[bool]int{true: turns}[makers[c.maker].options != ""]; given > points*turns*11/10+reviews {
				t.Errorf("%d readings took %d values", points*turns, given)
			}
		})
	}
}

// An idle channel can change by all of its size between two requests, and so meet its own scaled integer.
func TestScaledNoiseNearZeroDoesNotAgreeByChance(t *testing.T) {
	const points = 50
	random, held := rand.New(rand.NewPCG(1, 2)), map[int][]float64{}
	o := devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) {
		v := float64(random.IntN(101)-50) / 100
		held[i] = append(held[i], v)
		return point{Flags: devicetest.Online, Value: v}, i < points
	})
	o.Do(func() { scaledBy(100, 0)(o) })
	var listed []string
	for i := range points {
		listed = append(listed, fmt.Sprintf("analog/%d?scale=0.01&", i))
	}
	site := open(t, o, devicetest.Patience, listed...)
	for turn := range 50 {
		readings := site.Read()
		o.Do(func() {
			for i, r := range readings {
				if r.Err == nil && !slices.Contains(held[i], r.Value) {
					t.Errorf("turn %d read %v, while it held %v", turn, r.Value, held[i])
				}
			}
			clear(held)
		})
	}
}

// With few levels of noise, the floats around an integer are often equal by chance. The integer then meets them in one comparison of thirty.
func TestCoarseNoiseIsSeldomEnoughForAnAgreement(t *testing.T) {
	const points = 200
	random := rand.New(rand.NewPCG(1, 2))
	o := devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) {
		return point{Flags: devicetest.Online, Value: float64(random.IntN(61)-30) / 10}, i < points
	})
	o.Do(func() { scaledBy(10, 0)(o) })
	var listed []string
	for i := range points {
		listed = append(listed, fmt.Sprintf("analog/%d?scale=0.1&", i))
	}
	site, wrong := open(t, o, devicetest.Patience, listed...), 0
	for range 50 {
		for _, r := range site.Read() {
			if r.Err == nil && math.Abs(10*r.Value-math.Round(10*r.Value)) > 1e-6 {
				wrong++
			}
		}
	}
	if wrong > 0 {
		t.Errorf("%d readings were floats", wrong)
	}
}

func TestScalingThatMeetsItsFloatIsStillFound(t *testing.T) {
	for options, c := range map[string]struct {
		setUp   func(*devicetest.Outstation)
		meetsAt float64
	}{"scale=0.5&offset=250&": {scaledBy(2, -500), 500}, "scale=0.8&": {scaledBy(1.25, 0), 1}} {
		value := c.meetsAt
		o := devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) { return point{Flags: devicetest.Online, Value: value}, i == 0 })
		o.Do(func() { c.setUp(o) })
		site := open(t, o, devicetest.Patience, "analog/0?"+options)
		site.Read()
		for _, v := range []float64{504, 600, 400, 0} {
			o.Do(func() { value = v })
			devicetest.Expect(t, site.Read(), v)
		}
	}
}

func TestAnalogWithNoTypeKeepsEveryDigitOfALargeInteger(t *testing.T) {
	value := 0.0
	o := devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) { return point{Flags: devicetest.Online, Value: value}, i == 0 })
	site := open(t, o, devicetest.Patience, "analog/0")
	for _, v := range []float64{5, 1 << 30, 1<<30 - 1, -(1<<24 + 1), 0.5} {
		o.Do(func() { value = v })
		devicetest.Expect(t, site.Read(), v)
	}
}

func TestNewConnectionLearnsAnewWhetherAnAnalogIsAFloat(t *testing.T) {
	for _, floatsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(floatsFirst), func(t *testing.T) {
			o := devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) { return point{Flags: devicetest.Online, Value: 1.5}, i == 0 })
			site := open(t, o, devicetest.Patience, "analog/0", "binary/0")
			for _, floats := range []bool{floatsFirst, !floatsFirst} {
				o.Do(func() { o.NoFloats = !floats; o.Restart() })
				devicetest.Expect(t, site.Read(), map[bool]float64{true: 1.5, false: 1}[floats], 1.0)
			}
		})
	}
}

// inTurn gives the values one to a request, and then keeps the last.
func inTurn(t *testing.T, values *[]float64) *devicetest.Outstation {
	t.Helper()
	return devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) {
		p := point{Flags: devicetest.Online, Value: (*values)[0]}
		if i == 0 && len(*values) > 1 {
			*values = (*values)[1:]
		}
		return p, i == 0
	})
}

// The jump comes at each request in turn, and lasts for one or more. It goes to where an integer would meet the float, or to a fraction.
func TestNoJumpAwayAndBackMisleadsAComparison(t *testing.T) {
	for _, c := range []struct {
		options            string
		factor, rest, away float64
	}{
		{"", 1, 230.5, 0.97}, {"", 1, 230, 0.97}, {"", 1, 0, 3.75}, {"", 1, 230.5, 3},
		{"?scale=0.125&", 8, 16, 2}, {"?scale=0.125&", 8, 1600, 200}, {"", 8, 1600, 200},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			unit := map[bool]float64{true: c.factor, false: 1}[c.options == ""]
			for form := range 8 * 4 {
				course := slices.Concat(slices.Repeat([]float64{c.rest}, form/4), slices.Repeat([]float64{c.away}, 1+form%4), []float64{c.rest})
				values := course
				o := inTurn(t, &values)
				if c.factor != 1 {
					o.Do(func() { scaledBy(c.factor, 0)(o) })
				}
				site := open(t, o, devicetest.Patience, "analog/0"+c.options)
				for turn := range 16 {
					over := false
					o.Do(func() { over = len(values) == 1 })
					r := site.Read()[0]
					is := func(v float64) bool { return r.Err == nil && math.Abs(r.Value-v*unit) < 1e-4 }
					if !is(c.rest) && (over || !is(c.away) && !errors.Is(r.Err, errUnsteady)) {
						t.Fatalf("turn %d of %v read %v, %v", turn, course, r.Value, r.Err)
					}
				}
			}
		})
	}
}

// Each flicker passes for a scaling once. The floats between them must undo that.
func TestFlickersThatAreApartDropNoLaterFraction(t *testing.T) {
	var values []float64
	o := inTurn(t, &values)
	site := open(t, o, devicetest.Patience, "analog/0")
	for _, level := range []float64{230.5, 900.5, 4000.5} {
		o.Do(func() { values = []float64{level, 3, level, 3, level} })
		devicetest.Expect(t, site.Read(), 3.0)
		devicetest.Expect(t, site.Read(), level)
	}
}

// Each gives the same replies as a steady value at an outstation of the other kind.
func TestKnownBugFlickerInStepWithTheRequestsMisleadsAComparison(t *testing.T) {
	for options, c := range map[string]struct {
		values        []float64
		factor, wrong float64
		turns         int
	}{"": {[]float64{230.5, 0.97, 230.5, 0.97}, 1, 0, 1}, "?scale=0.125&": {[]float64{16, 2, 16, 2, 16}, 8, 2, 3}} {
		values := c.values
		o := inTurn(t, &values)
		if c.factor != 1 {
			o.Do(func() { scaledBy(c.factor, 0)(o) })
		}
		site := open(t, o, devicetest.Patience, "analog/0"+options)
		for range c.turns - 1 {
			site.Read()
		}
		if r := site.Read()[0]; r.Err != nil || r.Value != c.wrong {
			t.Errorf("with %q it read %v, %v: remove that from the known issues", options, r.Value, r.Err)
		}
	}
}

// Two floats in a row can be whole by chance, with a fraction between them.
func TestRisingValueIsNeverReadAsOneThatItDidNotHave(t *testing.T) {
	for options, scale := range map[string]float64{"": 1, "&scale=1000": 1000} {
		for seed := range uint64(2000) {
			q, random := pointRequest(options), rand.New(rand.NewPCG(seed, 0))
			tenths := random.IntN([]int{30, 3000}[seed%2])
			for range 10 {
				var held []float64
				r := readPoint(t, q, 1, func() float64 {
					tenths += 5 + random.IntN(25)
					held = append(held, float64(tenths)/10)
					return float64(tenths) / 10
				})
				if r.Err == nil && !slices.ContainsFunc(held, func(v float64) bool { return math.Abs(v-r.Value/scale) < 1e-3 }) {
					t.Fatalf("with %q and seed %d, %v was read as %v", options, seed, held, r.Value)
				}
			}
		}
	}
}

func TestWholeNumberThatNeverRestsIsSoonRead(t *testing.T) {
	for _, c := range []struct {
		options            string
		from, factor, unit float64
		unknown            int
	}{{"", 900, 1, 1, 3}, {"", 1, 1, 1, 3}, {"&scale=0.5", 900, 1, 0.5, 3}, {"&scale=0.5", 90, 2, 1, 3}, {"&scale=0.5", wholeFrom, 1, 0.5, 0}} {
		q, value := pointRequest(c.options), c.from
		for turn := range 100 {
			from := value
			r := readPoint(t, q, c.factor, func() float64 { value += 3; return value })
			if isTrue := r.Value > from*c.unit && r.Value <= value*c.unit; !isTrue && (r.Err == nil || turn >= c.unknown) {
				t.Fatalf("%+v reads %v, %v in turn %d", c, r.Value, r.Err, turn)
			}
		}
	}
}

func TestFloatIsNotTakenForAnIntegerThatIsScaledALittle(t *testing.T) {
	for seed := range uint64(500) {
		q, random := pointRequest(""), rand.New(rand.NewPCG(seed, 0))
		for range 10 {
			r := readPoint(t, q, 1.2, func() float64 { return 500 + float64(random.IntN(12))/float64(1+seed%2) })
			if r.Err == nil && r.Value < 600 {
				t.Fatalf("with seed %d, about 600 was read as %v", seed, r.Value)
			}
		}
	}
}

func TestWholeNumberThatNeverRestsIsReadAcrossShortConnections(t *testing.T) {
	q, value := pointRequest("&scale=0.5"), 900.0
	for turn := range 20 {
		q.reconnected()
		if r := readPoint(t, q, 1, func() float64 { value += 3; return value }); r.Err != nil && turn >= 3 {
			t.Fatalf("it is unknown on connection %d: %v", turn, r.Err)
		}
	}
}
