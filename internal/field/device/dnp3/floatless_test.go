package dnp3

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

const plantSize = 120

// layouts say which points have no float.
func layouts() map[string]func(i int) bool {
	all := map[string]func(int) bool{
		"all":               func(int) bool { return true },
		"the first":         func(i int) bool { return i == 0 },
		"the last":          func(i int) bool { return i == plantSize-1 },
		"both ends":         func(i int) bool { return i == 0 || i == plantSize-1 },
		"all but one":       func(i int) bool { return i != 77 },
		"every other":       func(i int) bool { return i%2 == 1 },
		"the second half":   func(i int) bool { return i >= plantSize/2 },
		"two of each three": func(i int) bool { return i%3 > 0 },
	}
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		lacking := random.Perm(plantSize)[:1+random.IntN(plantSize)]
		all[fmt.Sprint("seed ", seed)] = func(i int) bool { return slices.Contains(lacking, i) }
	}
	return all
}

// refusals are what an outstation may do when it is asked for a float that it lacks.
func refusals() map[string]func(*devicetest.Outstation) {
	all := map[string]func(*devicetest.Outstation){"falls back": func(o *devicetest.Outstation) { o.FallsBack = true }}
	for _, indicated := range []byte{0, noFunction, noObject, badParameter} {
		for _, habit := range []string{"skips", "stops", "refuses"} {
			all[fmt.Sprint(habit, " with ", indicated)] = func(o *devicetest.Outstation) {
				o.FloatErrors, o.StopsShort, o.AllOrNothing = indicated, habit == "stops", habit == "refuses"
			}
		}
	}
	return all
}

func mixedPlant(t *testing.T, lacks func(int) bool, refusal func(*devicetest.Outstation)) (o *devicetest.Outstation, truth []float64) {
	for i := range plantSize {
		truth = append(truth, float64(i)+map[bool]float64{false: 0.75}[lacks(i)])
	}
	o = devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) {
		return point{Flags: devicetest.Online, Value: truth[i%plantSize], NoFloat: lacks(i)}, i < plantSize
	})
	o.Do(func() { refusal(o) })
	return o, truth
}

func expectAll(t *testing.T, got []line.Reading, truth []float64) {
	t.Helper()
	for i, r := range got {
		if r.Err != nil || r.Value != truth[i] {
			t.Fatalf("point %d is %v, %v; want %v", i, r.Value, r.Err, truth[i])
		}
	}
}

func TestFirstReadOfEachConnectionIsTrueWhicheverPointsLackFloats(t *testing.T) {
	for layout, lacks := range layouts() {
		for habit, refusal := range refusals() {
			t.Run(layout+", "+habit, func(t *testing.T) {
				t.Parallel()
				o, truth := mixedPlant(t, lacks, refusal)
				listed, _ := analogs(plantSize, 1)
				site, floatless := open(t, o, devicetest.Patience, listed...), 0
				for i := range plantSize {
					floatless += map[bool]int{true: 1}[lacks(i)]
				}
				for range 2 {
					o.Do(func() { o.Restart(); o.Reads = 0 })
					expectAll(t, site.Read(), truth)
					o.Do(func() {
						if most := min(2*plantSize, 20*floatless, plantSize+4*(plantSize-floatless)) + 10; o.Reads > most {
							t.Errorf("%d points with no float took %d requests", floatless, o.Reads)
						}
					})
					expectAll(t, site.Read(), truth)
				}
			})
		}
	}
}

// Silence may be a lost reply, so it shows nothing.
func TestIgnoredRequestForFloatsCostsNoFraction(t *testing.T) {
	t.Parallel()
	o, truth := mixedPlant(t, layouts()["the last"], func(o *devicetest.Outstation) { o.Ignores = true })
	listed, _ := analogs(plantSize, 1)
	site := open(t, o, 100*time.Millisecond, listed...)
	for range 4 {
		devicetest.ExpectTrueOrUnknown(t, site.Read(), truth...)
	}
}

// turnOf stands in for the line, on which a point has a float of 0.75 or only the integer 0. It allows one request for the search.
func turnOf(q *request, lacks func(int) bool, doubtful bool) *turn {
	return &turn{request: q, readings: make([]line.Reading, len(q.points)), exchange: func(points []source.Static) (reply, error) {
		r := reply{points: found{}}
		for _, p := range points {
			if p.Form != source.Float32 {
				r.points[place{p.Form, p.Index}] = []byte{online, 0, 0, 0, 0}
			} else if r.points[place{p.Form, p.Index}] = []byte{online, 0, 0, 0x40, 0x3f}; lacks(int(p.Index)) {
				return reply{points: found{}, errors: noObject, mayBeOld: doubtful}, nil
			}
		}
		return r, nil
	}}
}

func plantRequest(t *testing.T) *request {
	q := &request{analogs: make([]analog, plantSize)}
	for i := range plantSize {
		p, err := source.Parse(fmt.Sprintf("dnp3://rtu/10/analog/%d?master=3", i))
		if err != nil {
			t.Fatal(err)
		}
		q.points = append(q.points, p.(source.Static))
	}
	return q
}

func TestSearchOnASlowLineGoesOnWhereItStoppedAndGuessesNothing(t *testing.T) {
	for layout, lacks := range layouts() {
		q, known := plantRequest(t), 0
		for turns := 0; known < plantSize; turns++ {
			turn, before := turnOf(q, lacks, false), known
			if err := turn.readAll(); err != nil || turns > 2*plantSize {
				t.Fatalf("with %s, %d are known after %d turns: %v", layout, known, turns, err)
			}
			known = 0
			for i, r := range turn.readings {
				if r.Err == nil && r.Value == map[bool]float64{false: 0.75}[lacks(i)] {
					known++
				} else if !errors.Is(r.Err, errSeeking) {
					t.Fatalf("with %s, point %d is %v, %v", layout, i, r.Value, r.Err)
				}
			}
			if known <= before {
				t.Fatalf("with %s, turn %d left %d known of %d", layout, turns, known, before)
			}
		}
	}
}

func TestRefusalThatMayBeAMarkersShowsNothing(t *testing.T) {
	q := plantRequest(t)
	if err := turnOf(q, layouts()["all"], true).readAll(); err != nil || q.analogs[0].onlyInteger {
		t.Errorf("the first point is %+v: %v", q.analogs[0], err)
	}
}

func TestEmptyRepliesOfABusySpellCostNoFraction(t *testing.T) {
	for _, c := range []struct {
		soundTurns int
		errors     byte
	}{{0, alreadyExecuting}, {3, alreadyExecuting}, {3, 0}, {3, badParameter}} {
		q, sound := plantRequest(t), func(int) bool { return false }
		for range c.soundTurns {
			testtool.Must(t, turnOf(q, sound, false).readAll())
		}
		busy := turnOf(q, sound, false)
		exchange := busy.exchange
		busy.exchange = func(points []source.Static) (reply, error) {
			if points[0].Form == source.Float32 {
				return reply{errors: c.errors}, nil
			}
			return exchange(points)
		}
		testtool.Must(t, busy.readAll())
		last := busy
		for turns := range 2 * plantSize {
			if i := slices.IndexFunc(last.readings, func(r line.Reading) bool { return r.Err == nil && r.Value != 0.75 }); i >= 0 {
				t.Fatalf("%+v: %d turns after the spell, point %d reads %v", c, turns, i, last.readings[i].Value)
			}
			last = turnOf(q, sound, false)
			testtool.Must(t, last.readAll())
		}
		if slices.ContainsFunc(last.readings, func(r line.Reading) bool { return r.Err != nil }) {
			t.Errorf("%+v: some did not come back", c)
		}
	}
}

// An outstation may have no float to give until a point is online.
func TestPointThatIsOfflineSpoilsNoFloatAndIsJudgedOnceItIsOnline(t *testing.T) {
	const tap, meter = 1, 100
	q := plantRequest(t)
	for turns := range 2 * plantSize {
		turn := turnOf(q, func(i int) bool { return i == tap || i == meter }, false)
		exchange, spoiled := turn.exchange, false
		turn.exchange = func(points []source.Static) (reply, error) {
			r, err := exchange(points)
			for _, i := range []uint16{tap, meter} {
				if raw := r.points[place{source.Int32, i}]; raw != nil {
					raw[0] = 0
				}
			}
			spoiled = spoiled || r.errors != 0 && len(points) > 1
			return r, err
		}
		if testtool.Must(t, turn.readAll()); turn.readings[tap].Err == nil {
			t.Fatal("the point that is offline was read")
		} else if spoiled && turns > plantSize {
			t.Fatal("it still spoils each read of floats")
		}
	}
	truth := slices.Repeat([]float64{0.75}, plantSize)
	truth[tap] = 0
	readings, _ := readTurn(t, q, func(i int) bool { return i == tap }, 0)
	expectAll(t, readings, truth)
}
