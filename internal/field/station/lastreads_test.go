package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// startAndRead has a meter, whose max_rate is 1, read once.
func startAndRead(earlier []LastRead, at clock.Time, value float64) *Host {
	h := NewHost(Config{Stations: []string{"a"}, Servers: 1, Driver: newYard(), Earlier: earlier})
	h.stations[0].enrol(&wire.SensorList{Sensors: []wire.Spec{{ID: "m", Max: 900, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}}}, at, true)
	readAt(h, at, value)
	return h
}

func readAt(h *Host, at clock.Time, value float64) {
	h.Reading(at, 0, 0, at.Sample(time.Second), at, 0, value)
}

func TestEachStartHasAFirstReadToSave(t *testing.T) {
	var saved []LastRead
	for _, at := range []clock.Time{0, clock.Time(time.Minute)} {
		h := startAndRead(saved, at, 10)
		if !h.HasFirstReads() {
			t.Errorf("the start at %v has none", at)
		}
		saved = h.LastReads(at)
		if readAt(h, at.Add(time.Second), 10); h.HasFirstReads() {
			t.Error("a second read passes for a first")
		}
	}
}

func TestKnownBugJumpDuringAPowerCutIsExcusedByTheTimeSinceASaving(t *testing.T) {
	h, cut := startAndRead(nil, 0, 100), clock.Time(9*time.Minute)
	saved := h.LastReads(0)
	readAt(h, cut, 100)
	finds := func(earlier []LastRead) bool {
		return startAndRead(earlier, cut.Add(10*time.Second), 500).stations[0].members[0].rate.doubted
	}
	if !finds(h.LastReads(cut)) {
		t.Error("the jump is missed even after an orderly stop")
	}
	if finds(saved) {
		t.Error("the jump is found, so its known issue may have gone")
	}
}
