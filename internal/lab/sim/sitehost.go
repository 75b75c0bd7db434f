package sim

import (
	"time"

	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// siteHost is one station as a hub sees it. Each has a hub of its own, since its sampling clock has a phase of its own.
type siteHost struct {
	*Field
	station int
}

func (h siteHost) Sampled(_ clock.Time, _ int, sensor uint16, news station.Sampled) {
	h.bare.Sampled(h.now, h.station, sensor, news)
}

func (h siteHost) Signal(_ clock.Time, _ int, sensor uint16, signal wire.Signal) {
	h.bare.Signal(h.now, h.station, sensor, signal)
}

func (h siteHost) Report(_ clock.Time, _ int, r *wire.Report) { h.bare.Report(h.now, h.station, r) }

func (h siteHost) Outside(_ clock.Time, _ int, sensor uint16, after int64, value float64) bool {
	return h.bare.Outside(h.now, h.station, sensor, after, value)
}

func (h siteHost) Trip(_ clock.Time, _ int, sensor uint16, took time.Duration) {
	h.bare.Trip(h.now, h.station, sensor, took)
}

func (h siteHost) Expect(_ clock.Time, _ int, sensor uint16, at clock.Time) {
	h.bare.Expect(h.now, h.station, sensor, at)
}

func (h siteHost) Withdraw(_ clock.Time, _ int, sensor uint16) {
	h.bare.Withdraw(h.now, h.station, sensor)
}

func (h siteHost) Within(_ clock.Time, _ int, sensor uint16, news station.Within) {
	h.bare.Within(h.now, h.station, sensor, news)
}

func (h siteHost) Compares(_ int, sensor uint16) bool { return h.bare.Compares(h.station, sensor) }

func (h siteHost) BreakIsKept(_ int, sensor uint16) bool {
	return h.bare.BreakIsKept(h.station, sensor)
}

func (h siteHost) BreakRate(_ clock.Time, _ int, sensor uint16) {
	h.bare.BreakRate(h.now, h.station, sensor)
}
func (h siteHost) Vouches(int) station.Vouches { return h.bare.Vouches(h.station) }
func (h siteHost) Stops() int                  { return h.bare.Stops() }
