package feeding

import (
	"fmt"
	"strings"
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

// A stop makes a newer value seem older, so it is dropped. That becomes a doubt only when a server next speaks, and the last sample still stands then.
func TestKnownBugIdleStationAnswersAnOlderValueAfterAStop(t *testing.T) {
	t.Parallel()
	const padded, exact = `,"age_ms":430,"margin_ms":430`, `,"age_ms":3000,"margin_ms":0`
	for name, c := range map[string]struct {
		gap, stop, idle                    time.Duration
		dating, assume, sampledAfter, want string
	}{
		"a padded age":             {40 * ms, 200 * ms, 1500 * ms, padded, "", "", "the older"},
		"an age that spans it":     {time.Second, 3 * time.Second, 1500 * ms, exact, "", "", "the older"},
		"no stop":                  {240 * ms, 0, 1500 * ms, padded, "", "", "neither"},
		"after the idle ping":      {time.Second, 3 * time.Second, 5500 * ms, exact, "", "", "neither"},
		"sampled_after":            {time.Second, 3 * time.Second, 1500 * ms, exact, "", "now", "neither"},
		"in_order, with a padding": {40 * ms, 200 * ms, 1500 * ms, padded, "in_order", "", "the newer"},
		"in_order, across it":      {time.Second, 3 * time.Second, 1500 * ms, exact, "in_order", "", "the newer"},
	} {
		w, q, program := newWorldOfOneKey(c.assume)
		older := w.number(q, w.now)
		program.up = fmt.Appendf(program.up, `{"key":"k0","value":%v}`+"\n", older)
		w.pass(c.gap)
		newer := w.number(q, w.now)
		w.machine.stoppedUntil = w.now.Add(c.stop)
		w.pass(c.stop)
		program.up = fmt.Appendf(program.up, `{"key":"k0","value":%v%s}`+"\n", newer, c.dating)
		w.pass(c.idle)
		a := w.ask(api.Request{Query: "max(level)", Accuracy: api.Within(0), DeadlineMs: 500, SampledAfter: c.sampledAfter})
		got := "neither"
		if w.pass(time.Second); !a.wasRefused() {
			got = map[float64]string{older: "the older", newer: "the newer"}[a.reply.Low]
		}
		if got != c.want {
			t.Errorf("with %s, the answer is %q and not %q; if the bug has gone, update docs/known-issues.md", name, got, c.want)
		}
	}

	w := newWorldOfPaddedAges(92000382)
	if w.suffer(3 * time.Second); len(w.faults) == 0 {
		t.Error("the seed no longer shows the bug, so find another or update docs/known-issues.md")
	}
	for _, fault := range w.faults {
		if !strings.Contains(fault, "a newer value had come") {
			t.Error(fault)
		}
	}
}

// newWorldOfOneKey has no feeder, so the test writes to the pipe.
func newWorldOfOneKey(assume string) (*world, *quantity, *pipe) {
	w := newWorld(1)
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
	w := newWorldOfRepeatedStops(44001873)
	if w.suffer(10 * time.Second); len(w.faults) == 0 {
		t.Error("the seed no longer shows the bug, so find another or update docs/known-issues.md")
	}
	for _, fault := range w.faults {
		if !strings.Contains(fault, "was found not to") {
			t.Error(fault)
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
