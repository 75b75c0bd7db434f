package baseline

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// start gives a policy four sensors with a range of 100, each of which holds a promise.
func start(t *testing.T, spec string) Policy {
	t.Helper()
	v, err := sheet.Read(strings.NewReader("id,quantity,min,max\na,q,0,100\nb,q,0,100\nc,q,0,100\nd,q,0,100"))
	if err != nil {
		t.Fatal(err)
	}
	maker, err := Find(spec)
	if err != nil {
		t.Fatal(err)
	}
	store := evidence.NewStore(v, evidence.LayoutOf(v))
	for i := range store.NumSensors() {
		store.Sensor(int32(i)).Promise.Number = 2
	}
	return maker(store)
}

func second(n int) clock.Time { return clock.Time(0).Add(time.Duration(n) * time.Second) }

func near(a, b float64) bool { return math.Abs(a-b) < 1e-9 }

func TestBadSettingsNameTheCause(t *testing.T) {
	for spec, want := range map[string]string{
		"guess":              `unknown policy "guess"`,
		"poll:1":             "no settings",
		"deadband:wide":      `share must be a number from 0 to 2, not "wide"`,
		"deadband:NaN":       "share must be a number",
		"adaptive:beta=1":    `no setting is named "beta"`,
		"adaptive:1,theta=0": "theta must be a number from 0.01",
	} {
		if _, err := Find(spec); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", spec, err)
		}
	}
}

func TestFixedTerms(t *testing.T) {
	for spec, want := range map[string]wire.Terms{
		"poll": {Rule: wire.NoPromise}, "stream": {Rule: wire.Stream}, "deadband:0.25": {Rule: wire.Centred, Width: 25},
	} {
		if got := start(t, spec).Terms(0, 1, true); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v", spec, got)
		}
	}
}

func TestAdaptiveWidensOnPushesAndNarrowsOnProbes(t *testing.T) {
	p := start(t, "adaptive:alpha=3,theta=2,first=0.1,most=0.5")
	for i, step := range []struct {
		pushed bool
		width  float64
	}{{false, 10}, {true, 40}, {false, 20}, {false, 10}, {true, 40}, {true, 50}} {
		if got := p.Terms(0, 0, step.pushed).Width; !near(got, step.width) {
			t.Errorf("contact %d: width %v, want %v", i, got, step.width)
		}
	}
}

func TestFiltersMoveWidthToTheSensorThatPushes(t *testing.T) {
	p := start(t, "filters:shrink=0.1,period=1,growth=inf,notify=1,asks=1")
	sum := &query.Question{Aggregate: query.Sum}
	left, right := &query.Set{Key: "left", Members: []int32{0, 1}}, &query.Set{Key: "right", Members: []int32{1, 2}}
	var widths [3]float64
	for s := range 20 {
		now := second(s)
		p.Asked(now, sum, left, 8, time.Second)
		p.Asked(now, sum, right, 20, time.Second)
		if told := p.Renewals(now); s > 0 && !slices.Contains(told, 0) {
			t.Fatalf("second %d: only %v were told to grow", s, told)
		}
		for i := range widths {
			widths[i] = p.Terms(now, int32(i), i == 0).Width
		}
		if !near(widths[0]+widths[1], 8) || !near(widths[1]+widths[2], 20) {
			t.Fatalf("second %d: widths %v do not fill both budgets", s, widths)
		}
	}
	if widths[0] < 7 {
		t.Errorf("widths are %v", widths)
	}
	if got := p.Terms(second(20), 3, false); got.Shrink != 0 || !near(got.Width, 1) {
		t.Errorf("a sensor in no sum got %+v", got)
	}
	p.Renewals(second(20).Add(demandMemory))
	if got := p.Terms(second(60), 0, false); got.Shrink != 0 {
		t.Errorf("a sensor whose sum is no longer asked got %+v", got)
	}
}

func TestStarSplitsASumByTheCubeRootOfVariance(t *testing.T) {
	p := start(t, "star:budget=1,asks=1")
	for i, wander := range []float32{1, 8} {
		state := p.(*star).store.Sensor(int32(i))
		state.Profile, state.Promise.Hi = wire.Profile{Wander: wander, Moves: 1}, 10
	}
	p.Asked(0, &query.Question{Aggregate: query.Sum}, &query.Set{Key: "both", Members: []int32{0, 1}}, 10, time.Second)
	if told := p.Renewals(0); !slices.Equal(told, []int32{0}) {
		t.Errorf("%v were told to narrow", told)
	}
	calm, wild, other := p.Terms(0, 0, true), p.Terms(0, 1, true), p.Terms(0, 2, true)
	if !near(calm.Width, 2) || !near(wild.Width, 8) || !near(other.Width, 1) || calm.Rule != wire.Sloped || other.Rule != wire.Sloped {
		t.Errorf("got %+v, %+v and %+v", calm, wild, other)
	}
}
