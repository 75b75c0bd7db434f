package feed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

func TestValueIsDroppedOnlyIfItIsSurelyOlder(t *testing.T) {
	const doubt = 0
	for name, c := range map[string]struct {
		first, second string
		stops         int
		want          float64
	}{
		"a padded age":                 {``, `,"age_ms":2000`, 0, doubt},
		"a stated margin":              {``, `,"age_ms":2000,"margin_ms":1500`, 0, doubt},
		"a margin too small to count":  {``, `,"age_ms":2000,"margin_ms":500`, 0, 1},
		"an age that spans a stop":     {``, `,"age_ms":2000,"margin_ms":0`, 1, doubt},
		"a late value after a padded":  {`,"age_ms":2000`, `,"age_ms":1500,"margin_ms":0`, 0, doubt},
		"a steady lag":                 {`,"age_ms":2000`, `,"age_ms":2050`, 0, doubt},
		"a steady lag with exact ages": {`,"age_ms":2000,"margin_ms":0`, `,"age_ms":2050,"margin_ms":0`, 0, 2},
		"a lag within the gap":         {`,"age_ms":900`, `,"age_ms":900`, 0, 2},
		"an age that falls":            {`,"age_ms":3000`, `,"age_ms":2000`, 0, doubt},
		"an age that rises":            {`,"age_ms":2000`, `,"age_ms":2300`, 0, doubt},
		"exact ages":                   {`,"age_ms":3000,"margin_ms":0`, `,"age_ms":2000,"margin_ms":0`, 0, 2},
		"a steady margin":              {`,"age_ms":2000,"margin_ms":2000`, `,"age_ms":2010,"margin_ms":2000`, 0, doubt},
		"a new value after a stop":     {``, ``, 1, 2},
	} {
		y := newYard(specs(wire.Periodic, "a?heartbeat_ms=60000"))
		y.sampler.AskAgain = y.AskAgain
		y.pass(5 * time.Second)
		y.write(`{"key":"a","value":1` + c.first + `}`)
		y.pass(time.Second)
		y.write(`{"key":"a","value":2` + c.second + `}`)
		y.stops, y.latest[0] = c.stops, doubt
		if y.pass(3 * time.Second); y.latest[0] != c.want || (len(y.written) == 1) != (c.want == doubt) {
			t.Errorf("%s gave %v, want %v; the station wrote %q", name, y.latest[0], c.want, y.written)
		}
		y.write(`{"key":"a","value":3}`)
		if y.pass(time.Second); y.latest[0] != 3 {
			t.Errorf("after %s, a new value gave %v", name, y.latest[0])
		}
	}
}

func TestDeviceDoubtsWhatItsClockCannotOrder(t *testing.T) {
	const second = clock.Time(time.Second)
	for name, c := range map[string]struct {
		slip    time.Duration
		emptyAt clock.Time
		age     int
	}{
		"an older value after a correction": {time.Second, 10 * second, 8600},
		"a newer value across a stop":       {8 * time.Second, 10 * second, 9500},
		"a line that waited for a pause":    {0, second, 5000},
	} {
		asked := 0
		in := NewInput(0, func(string) error { return nil }, func([]byte) { asked++ })
		in.Take(Event{Kind: Empty, At: second})
		in.Take(Event{Kind: Wrote, At: second, Data: []byte(`{"key":"a","value":1}` + "\n")})
		in.Take(Event{Kind: Empty, At: second})
		in.Slip(9*second, c.slip)
		in.Take(Event{Kind: Empty, At: c.emptyAt})
		in.Take(Event{Kind: Wrote, At: 10 * second, Data: fmt.Appendf(nil, `{"key":"a","value":2,"age_ms":%d,"margin_ms":0}`+"\n", c.age)})
		in.Value(10*second, "a")
		if got, _ := in.Value(10*second, "a"); !math.IsNaN(got) || asked != 1 {
			t.Errorf("%s gave %v, and %d requests", name, got, asked)
		}
	}
}

func TestValueWhoseAgeFallsDoesNotReplaceOneThatMayBePadded(t *testing.T) {
	y := newYard(specs(wire.Periodic, "a?heartbeat_ms=60000"))
	y.sampler.AskAgain = y.AskAgain
	y.pass(5 * time.Second)
	for range 2 {
		y.pass(time.Second)
		y.write(`{"key":"a","value":90,"age_ms":3000}`)
	}
	y.write(`{"key":"a","value":10,"age_ms":1000}`)
	y.write(`{"key":"a","value":20,"age_ms":500}`)
	if y.pass(3 * time.Second); y.latest[0] != 90 || len(y.written) != 1 {
		t.Errorf("the last sample is %v, and the station wrote %q", y.latest[0], y.written)
	}
	y.write(`{"key":"a","value":30,"age_ms":1000}`)
	if y.pass(time.Second); y.latest[0] != 30 {
		t.Errorf("a value from after the padded one gave %v", y.latest[0])
	}
}

// Each program writes in order, with true ages. It says when its line k is measured and written, in milliseconds.
// Only one whose values never overlap can do without both a margin and the fact.
func TestLaggingProgramsAreNotDoubted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, c := range map[string]struct {
		line         func(k int) (measured, written int)
		needsNothing bool
	}{
		"a steady lag":        {func(k int) (int, int) { return 200 * k, 200*k + 1000 + random.IntN(80) }, false},
		"batches":             {func(k int) (int, int) { return 1000 * k, k/5*5000 + 5000 }, false},
		"quick batches":       {func(k int) (int, int) { return 20 * k, k/50*1000 + 1500 + k%50 }, false},
		"a polled cache":      {func(k int) (int, int) { return k / 5 * 1000, 200*k + 1300 }, false},
		"a lag within a gap":  {func(k int) (int, int) { return 1000 * k, 1000*k + random.IntN(1000) }, true},
		"a lag beyond a gap":  {func(k int) (int, int) { return 1000 * k, 1000*k + 2000 + random.IntN(1000) }, false},
		"a backlog that ends": {func(k int) (int, int) { return 1000*k + min(k/500, 1)*3000, 1000*k + 5000 }, false},
	} {
		var exact, stated, bare newest
		for k := range 2000 {
			measured, written := c.line(k)
			at, age := clock.StartOf(int64(written), time.Millisecond), time.Duration(written-measured)*time.Millisecond
			v := Value{Number: float64(measured), After: at, By: at, Age: age, Sender: 1}
			exact.take(&v)
			v.Margin = age
			bare.take(&v)
			v.inOrder = true
			if stated.take(&v); !exact.is(&v) || !stated.is(&v) || c.needsNothing && !bare.is(&v) {
				t.Fatalf("with %s, line %d counts as %v with a margin, %v with the fact and %v with neither", name, k, exact.is(&v), stated.is(&v), bare.is(&v))
			}
		}
	}
}

func TestOlderValueDoesNotReplaceOneThatWasPaddedOnce(t *testing.T) {
	for _, c := range []struct {
		inForce string
		waiting source.Facts
		want    float64
	}{{"", 0, 90}, {"in_order", 0, 10}, {"", source.InOrder, 10}} {
		list := specs(wire.Periodic, "a?heartbeat_ms=60000")
		list[0].Assume = c.inForce
		y := newYard(list)
		y.stated = c.waiting
		y.pass(5 * time.Second)
		y.write(`{"key":"a","value":90,"age_ms":3000}`)
		y.pass(time.Second)
		y.write(`{"key":"a","value":10,"age_ms":2000}`)
		if y.pass(3 * time.Second); y.latest[0] != c.want {
			t.Errorf("with %+v, the last sample is %v", c, y.latest[0])
		}
	}
}

// A program may ignore resend and write a line twice, so a repeat proves only what its date does.
func TestRepeatEndsADoubtOnlyIfItIsSurelyNewerThanItsRivals(t *testing.T) {
	y := newYard(specs(wire.Periodic, "a?heartbeat_ms=60000"))
	y.sampler.AskAgain = y.AskAgain
	y.pass(5 * time.Second)
	y.write(`{"key":"a","value":90,"age_ms":3000}`)
	for second := 1; second <= 5; second++ {
		y.pass(time.Second)
		y.write(`{"key":"a","value":30,"age_ms":3000}`)
		if (y.latest[0] == 30) != (second >= 3) {
			t.Errorf("after %d s the last sample is %v", second, y.latest[0])
		}
	}
}

// As when a breaker trips, two values are measured 40 ms apart, and the older comes late.
func TestAgedValuesAreNotSwappedHoweverCloseTheyWereMeasured(t *testing.T) {
	const at = clock.Time(time.Minute)
	line := func(number float64, written, age, margin time.Duration, sender uint64) Value {
		return Value{Number: number, After: at.Add(written - LookEvery), By: at.Add(written), Age: age, Margin: margin, Sender: sender}
	}
	for name, lines := range map[string][]Value{
		"written twice":        {line(90, 0, 0, 0, 1), line(10, 500*ms, 540*ms, 540*ms, 1), line(10, 600*ms, 640*ms, 640*ms, 1)},
		"after a padded one":   {line(90, 0, time.Second, time.Second, 1), line(10, 500*ms, 540*ms, 0, 2)},
		"before a padded one":  {line(10, 0, 0, 0, 1), line(90, 40*ms, 500*ms, 500*ms, 1)},
		"with ages that agree": {line(90, 0, 200*ms, 80*ms, 1), line(10, 0, 200*ms, 80*ms, 1)},
	} {
		var n newest
		for _, v := range lines {
			n.take(&v)
		}
		if n.number != 90 && !n.inDoubt && (!n.contested || n.lead() > 0) {
			t.Errorf("the older value counts, %s", name)
		}
	}
}

func TestProgramThatStatesItsOrderComesBackAfterANewConnection(t *testing.T) {
	var n newest
	for k := range 20 {
		at := clock.Time(k) * clock.Time(time.Second)
		v := Value{Number: float64(k), After: at, By: at, Age: 3 * time.Second, Margin: 3 * time.Second, Sender: uint64(1 + k/10), inOrder: true}
		if n.take(&v); n.is(&v) != (k < 10 || k >= 12) {
			t.Errorf("line %d counts as %v", k, n.is(&v))
		}
	}
}

// Programs write true ages and margins in any order, and the clock stops unseen. Each number is when it was measured.
func TestValueThatIsNeitherDoubtedNorContestedIsTheNewest(t *testing.T) {
	sure := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 2))
		some := func(most int) time.Duration { return time.Duration(random.IntN(2)*random.IntN(most)) * ms }
		var n newest
		var now, lost, last time.Duration
		var measured time.Duration
		pad := some(4000)
		for range 30 {
			stop := some(3000) * time.Duration(random.IntN(4)/3)
			if now, lost = now+stop+some(2000), lost+stop; random.IntN(4) > 0 {
				measured = max(0, now-some(4000))
			}
			at, age := clock.Time(now-lost), now-measured
			v := Value{Number: float64(measured), After: at, By: at, Age: max(age, pad), Margin: pad, Sender: 1 + seed%2*random.Uint64N(2)}
			if seed%3 == 0 {
				v.Margin = v.Age
			}
			n.take(&v)
			if last = max(last, measured); n.isInDoubt(clock.Never) {
				continue
			}
			if sure++; time.Duration(n.number) < last-Prompt {
				t.Fatalf("seed %d: the value of %v is taken for the newest, after that of %v", seed, time.Duration(n.number), last)
			}
		}
	}
	if sure < 30_000 {
		t.Errorf("only %d values were sure", sure)
	}
}

func TestRivalLeavesNoSampleUntilANewerValue(t *testing.T) {
	y := newYard(specs(wire.Periodic, "a?heartbeat_ms=60000"))
	y.pass(5 * time.Second)
	y.sampler.Put(y.now, "feed://a", &Value{Number: 2, After: y.now, By: y.now, Newest: true})
	y.pass(time.Second)
	before := y.samples
	y.sampler.Put(y.now, "feed://a", &Value{Number: 1500, After: y.now, By: y.now, Rival: true})
	if y.pass(3 * time.Second); y.samples != before || len(y.outside) == 0 {
		t.Errorf("it gave %d samples, and the excursions %v", y.samples-before, y.outside)
	}
	y.sampler.Put(y.now, "feed://a", &Value{Number: 3, After: y.now, By: y.now, Newest: true})
	if y.pass(time.Second); y.latest[0] != 3 {
		t.Errorf("a newer value gave %v", y.latest[0])
	}
}
