package dnp3

import (
	"testing"

	"halden.example/bracket/internal/testkit/devicetest"
)

func TestKnownBugAnalogWithNoTypeLosesItsFraction(t *testing.T) {
	o := devicetest.StartOutstation(t, func(byte, int) (point, bool) { return point{Flags: devicetest.Online, Value: 1.25}, true })
	devicetest.Expect(t, open(t, o, devicetest.Patience, "analog/0", "analog/1?type=float32&").Read(), 1.0, 1.25)
}
