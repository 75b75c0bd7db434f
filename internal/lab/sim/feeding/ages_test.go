package feeding

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/bracket/api"
)

func TestPaddedAgesDropNoNewerValue(t *testing.T) { try(t, newWorldOfPaddedAges) }

func newWorldOfPaddedAges(seed uint64) *world {
	w := newWorld(seed)
	for _, f := range w.feeders {
		f.pad, f.punctual, f.tells = w.between(200*ms, 3*time.Second), true, seed%2 == 0
	}
	return w
}

func TestEqualAgesAndMarginsOrderNothing(t *testing.T) {
	try(t, func(seed uint64) *world {
		w := newWorldOfPaddedAges(seed)
		for _, f := range w.feeders {
			f.punctual, f.rounds = false, true
		}
		return w
	})
}

// A value is dropped for its date only if no stop that the station could have missed would make it the newer.
func TestStopThatNoServerCanProveLeavesNoOlderValue(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		slowDown, stop, age time.Duration
		machine             uint64
		want                string
	}{
		"a slow link":                       {600 * ms, 500 * ms, 1300 * ms, 0, "neither"},
		"a late copy on a slow link":        {600 * ms, 0, 3 * time.Second, 0, "the first"},
		"a late copy beside its own server": {0, 0, 3 * time.Second, 1, "neither"},
	} {
		w, q, program := newWorldOfOneKey("", func(w *world) { w.sharedMachine = c.machine })
		w.slowDown = c.slowDown
		for range 8 {
			program.up = fmt.Appendf(program.up, `{"key":"k0","value":%v}`+"\n", w.number(q, w.now))
			w.ask(api.Request{Query: "max(level)", Accuracy: api.Within(0), DeadlineMs: 2000})
			w.pass(time.Second)
		}
		first, began := w.number(q, w.now), w.now
		program.up = fmt.Appendf(program.up, `{"key":"k0","value":%v}`+"\n", first)
		w.pass(100 * ms)
		w.machine.stoppedUntil = w.now.Add(c.stop)
		w.pass(c.stop + time.Second)
		if measured := w.now.Add(-c.age); (measured > began) != (c.stop > 0) {
			t.Fatalf("%s is not set up as it says", name)
		}
		second := w.number(q, w.now.Add(-c.age))
		program.up = fmt.Appendf(program.up, `{"key":"k0","value":%v,"age_ms":%d,"margin_ms":0}`+"\n", second, c.age.Milliseconds())
		w.pass(5 * time.Second)
		if got := w.answerAmong(first, second, ""); got != c.want {
			t.Errorf("with %s, the answer is %q and not %q", name, got, c.want)
		}
	}
}

func TestInOrderCountsAtLevel1AsSoonAsItIsStatedAndNoLongerOnceItIsNot(t *testing.T) {
	t.Parallel()
	w, q, program := newWorldOfOneKey("", func(w *world) { w.factsWait = true })
	for _, assume := range []string{"", "in_order", ""} {
		q.assume = assume
		w.node.Built(w.now, w.nextGrid())
		var last float64
		for range 10 {
			last = w.number(q, w.now)
			program.up = fmt.Appendf(program.up, `{"key":"k0","value":%v,"age_ms":2000}`+"\n", last)
			w.pass(500 * ms)
		}
		if got := w.answerAmong(last, math.NaN(), ""); (got == "the first") != (assume != "") {
			t.Errorf("with %q, the answer is %q", assume, got)
		}
	}
}

// answerAmong says which of two values an exact query gets.
func (w *world) answerAmong(first, second float64, sampledAfter string) string {
	deadline := 500*ms + 2*w.slowDown
	a := w.ask(api.Request{Query: "max(level)", Accuracy: api.Within(0), DeadlineMs: int(deadline.Milliseconds()), SampledAfter: sampledAfter})
	if w.pass(2 * deadline); a.wasRefused() {
		return "neither"
	}
	return map[float64]string{first: "the first", second: "the second"}[a.reply.Low]
}

// A stop makes a newer value seem older, so it is dropped. An idle station must not sample the other until it has asked a server.
func TestIdleStationAnswersNoOlderValueAfterAStop(t *testing.T) {
	t.Parallel()
	const padded, exact = `,"age_ms":430,"margin_ms":430`, `,"age_ms":3000,"margin_ms":0`
	for name, c := range map[string]struct {
		before, gap, stop, idle            time.Duration
		linkDown                           bool
		dating, assume, sampledAfter, want string
	}{
		"a padded age":             {0, 40 * ms, 200 * ms, 1500 * ms, false, padded, "", "", "neither"},
		"an age that spans it":     {0, time.Second, 3 * time.Second, 1500 * ms, false, exact, "", "", "neither"},
		"a prompt query":           {0, time.Second, 3 * time.Second, 500 * ms, false, exact, "", "", "neither"},
		"the link down":            {0, time.Second, 3 * time.Second, 2 * time.Second, true, exact, "", "", "neither"},
		"a long rest before":       {5 * time.Minute, 40 * ms, 200 * ms, 1500 * ms, false, padded, "", "", "neither"},
		"no stop":                  {0, 240 * ms, 0, 1500 * ms, false, padded, "", "", "neither"},
		"after the idle ping":      {0, time.Second, 3 * time.Second, 5500 * ms, false, exact, "", "", "neither"},
		"sampled_after":            {0, time.Second, 3 * time.Second, 1500 * ms, false, exact, "", "now", "neither"},
		"in_order, with a padding": {0, 40 * ms, 200 * ms, 1500 * ms, false, padded, "in_order", "", "the second"},
		"in_order, across it":      {0, time.Second, 3 * time.Second, 1500 * ms, false, exact, "in_order", "", "the second"},
		"a late copy":              {0, time.Second, 0, 1500 * ms, false, exact, "", "", "the first"},
		"a late copy, link down":   {0, time.Second, 0, 2 * time.Second, true, exact, "", "", "the first"},
	} {
		w, q, program := newWorldOfOneKey(c.assume)
		w.pass(c.before)
		first := w.number(q, w.now)
		program.up = fmt.Appendf(program.up, `{"key":"k0","value":%v}`+"\n", first)
		w.pass(c.gap)
		second := w.number(q, w.now)
		if c.linkDown {
			w.node.LinkDown(w.now, w.link)
			w.after(c.stop+c.idle-100*ms, w.reconnect)
		}
		w.machine.stoppedUntil = w.now.Add(c.stop)
		w.pass(c.stop)
		program.up = fmt.Appendf(program.up, `{"key":"k0","value":%v%s}`+"\n", second, c.dating)
		w.pass(c.idle)
		if got := w.answerAmong(first, second, c.sampledAfter); got != c.want {
			t.Errorf("with %s, the answer is %q and not %q", name, got, c.want)
		}
	}
}

// newWorldOfOneKey has no feeder, so the test writes to the pipe.
func newWorldOfOneKey(assume string, settings ...func(*world)) (*world, *quantity, *pipe) {
	w := newWorld(1)
	for _, set := range settings {
		set(w)
	}
	w.quantities, w.feeders = w.quantities[:1], nil
	q := w.quantities[0]
	q.period, q.heartbeat, q.deadband, q.rate, q.rated, q.onDemand, q.assume = 200*ms, time.Minute, 0, 5, false, false, assume
	w.nextGrid()
	w.startServer()
	w.startProcess()
	program := &pipe{id: 1, to: w.process}
	w.process.pipes = append(w.process.pipes, program)
	w.pass(3 * time.Second)
	return w, q, program
}

func TestExactAgesKeepTheirOrderThroughRepeatedStops(t *testing.T) {
	try(t, newWorldOfRepeatedStops)
}

// Only the server's messages from within the stop prove it, since the stall makes the next ones late.
func TestKnownBugStallJustAfterAStopMarksASoundRate(t *testing.T) {
	t.Parallel()
	marks := func(stop, after, stall time.Duration) bool {
		w, q, program := newWorldOfOneKey("", func(w *world) { w.slowDown = 20 * ms })
		q.rated, q.heartbeat = true, 3*q.period
		w.node.Built(w.now, w.nextGrid())
		feed := func(value float64) {
			q.told[value], program.up = w.now, fmt.Appendf(program.up, `{"key":"k0","value":%v}`+"\n", value)
		}
		for range 15 {
			feed(100)
			w.ask(api.Request{Query: "max(level)", Accuracy: api.Within(0), DeadlineMs: 100})
			w.pass(200 * ms)
		}
		w.machine.stoppedUntil = w.now.Add(stop)
		w.pass(stop)
		feed(112)
		w.pass(after)
		w.process.pausedUntil = w.now.Add(stall)
		w.pass(10 * time.Second)
		return q.foundBroken
	}
	if !marks(0, 0, 0) || marks(3*time.Second, 0, 0) {
		t.Error("the jump does not count, or the stop alone does not excuse it")
	}
	// The stall must begin between the frame with the jump and its acknowledgement.
	for after := 2 * ms; !marks(3*time.Second, after, 4*time.Second); after += 2 * ms {
		if after > 300*ms {
			t.Fatal("update docs/known-issues.md if the bug has gone")
		}
	}
}

func newWorldOfRepeatedStops(seed uint64) *world {
	w := newWorld(seed)
	for _, f := range w.feeders {
		f.tells = seed%2 == 0
	}
	w.stopRepeatedly()
	return w
}

func (w *world) stopRepeatedly() {
	for at := 3 * time.Second; at < 26*time.Second; at += w.between(300*ms, 8*time.Second) {
		w.after(at, func() {
			w.machine.stoppedUntil = max(w.machine.stoppedUntil, w.now.Add(w.between(20*ms, 3*time.Second)))
			w.tracef("stopped clock, until %v", w.machine.stoppedUntil.Sub(0))
		})
	}
}
