package feed

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestValueThatIsNoSampleStillStretchesTheLimits(t *testing.T) {
	for name, c := range map[string]struct {
		kind  wire.Kind
		after time.Duration
		lines []string
		told  bool
	}{
		"too early":       {wire.Periodic, time.Second, []string{`{"key":"a","value":1500,"age_ms":2000}`}, true},
		"too old":         {wire.Periodic, time.Minute, []string{`{"key":"a","value":1500,"age_ms":30000}`}, true},
		"in doubt":        {wire.Periodic, time.Minute, []string{`{"key":"a","value":1}`, `{"key":"a","value":1500,"age_ms":2000}`}, true},
		"an early answer": {wire.Live, time.Second, []string{`{"key":"a","value":1500,"age_ms":2000,"n":1}`}, true},
		"an old answer":   {wire.Live, time.Minute, []string{`{"key":"a","value":1500,"age_ms":30000,"n":1}`}, true},
		"surely older":    {wire.Periodic, time.Minute, []string{`{"key":"a","value":1}`, `{"key":"a","value":1500,"age_ms":2000,"margin_ms":0}`}, false},
	} {
		y := newYard(specs(c.kind, "a?heartbeat_ms=10000"))
		if y.pass(c.after); c.kind == wire.Live {
			y.sampler.Command(y.now, 0, &wire.Command{Probe: true})
		}
		for _, line := range c.lines {
			y.write(line)
			y.pass(400 * ms)
		}
		if y.pass(time.Second); slices.Contains(y.outside, 1500) != c.told {
			t.Errorf("of a value that is %s, the host was told %v", name, y.outside)
		}
	}
}

func TestResendDoesNotWaitForTheNextPeriod(t *testing.T) {
	list := specs(wire.Periodic, "a")
	list[0].Period = 15 * time.Minute
	y := newYard(list)
	y.sampler.AskAgain = y.AskAgain
	y.write(`{"key":"a","value":1,"age_ms":2000}`)
	if y.pass(time.Second); !slices.Equal(y.written, []string{`{"resend":"a"}` + "\n"}) {
		t.Errorf("the program was sent %q", y.written)
	}
	y.write(`{"key":"a","value":2}`)
	y.pass(time.Second)
	y.expect(t, 1, 2)
}

func TestBacklogIsDatedBeforeAProvenStop(t *testing.T) {
	y := newYard(specs(wire.Periodic, "a"))
	y.pass(1520 * ms)
	provenAt := y.now
	y.stops++
	for _, caughtUp := range []bool{false, true} {
		for range 20 {
			y.pass(LookEvery)
			y.write(`{"key":"a","value":1}`)
		}
		if y.samples == 0 || (y.measured > provenAt) != caughtUp {
			t.Errorf("at %v, a value is dated %v", y.now.Sub(provenAt), y.measured.Sub(provenAt))
		}
	}
}
