package modbus

import (
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

func newNetwork(o line.Options) *line.Network { return line.NewNetwork(o, Speak) }

// openPatient gives the sensors a network of their own.
func openPatient(tb testing.TB, sources ...string) *devicetest.Site {
	return devicetest.Open(tb, newNetwork(line.Options{Dir: tb.TempDir(), Wait: devicetest.Patience}), sources...)
}

// openHasty is for tests that must sit through the wait.
func openHasty(tb testing.TB, sources ...string) *devicetest.Site {
	return devicetest.Open(tb, newNetwork(line.Options{Dir: tb.TempDir(), Wait: time.Second}), sources...)
}
