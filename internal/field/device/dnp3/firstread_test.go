package dnp3

import (
	"testing"

	"halden.example/bracket/internal/testkit/devicetest"
)

func TestKnownBugFirstReadOfAnAnalogWithNoTypeTakesMoreRequests(t *testing.T) {
	requests := func(analog string) (reads int) {
		o := devicetest.StartOutstation(t, func(byte, int) (point, bool) { return point{Flags: devicetest.Online, Value: 230.5}, true })
		devicetest.Expect(t, open(t, o, devicetest.Patience, analog).Read(), 230.5)
		o.Do(func() { reads = o.Reads })
		return reads
	}
	if typed, untyped := requests("analog/0?type=float32&"), requests("analog/0"); untyped <= typed {
		t.Errorf("it took %d requests, and %d with a type, so update docs/known-issues.md", untyped, typed)
	}
}
