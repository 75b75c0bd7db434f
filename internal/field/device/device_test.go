package device

import (
	"testing"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestSensorWithoutAValidSourceIsUnknown(t *testing.T) {
	devicetest.Expect(t, devicetest.Open(t, NewNetwork(line.Options{}), "", "ftp://meter").Read(), "no source", "a source is")
}
