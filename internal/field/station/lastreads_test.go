package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// startAndRead has a meter, whose max_rate is 1, read once.
func startAndRead(earlier []LastRead, at clock.Time, value float64) *Host {
	h := NewHost(Config{Stations: []string{"a"}, Servers: 1, Driver: newYard(), Earlier: func(sensor uint64) (LastRead, bool) {
		if len(earlier) == 0 {
			return LastRead{}, false
		}
		return earlier[0], earlier[0].Sensor == sensor
	}})
	h.stations[0].enrol(&wire.SensorList{Sensors: []wire.Spec{{ID: "m", Max: 900, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}}}, at, true)
	readAt(h, at, value)
	return h
}

func readAt(h *Host, at clock.Time, value float64) {
	h.Reading(at, 0, 0, at.Sample(time.Second), at, 0, value)
}

func TestEachStartSavesItsOwnRead(t *testing.T) {
	var saved []LastRead
	for i, at := range []clock.Time{0, clock.Time(time.Minute)} {
		value := float64(10 + i)
		if saved = startAndRead(saved, at, value).LastReads(at); len(saved) != 1 || !saved[0].Truth.Contains(value) {
			t.Errorf("the start at %v saves %v", at, saved)
		}
	}
}

func TestOnlyTheSameSensorAndRateRecallARead(t *testing.T) {
	key, rate := breach.Key{ID: "m", Source: "modbus://meter"}, breach.Rate{MaxRate: 1, Period: time.Second}
	if saved := startAndRead(nil, 0, 10).LastReads(0); len(saved) != 1 || saved[0].Sensor != Fingerprint(key, rate) {
		t.Errorf("it saves %v", saved)
	}
	all := map[uint64]bool{
		Fingerprint(key, rate): true, Fingerprint(breach.Key{ID: "n", Source: key.Source}, rate): true, Fingerprint(breach.Key{ID: "m"}, rate): true,
		Fingerprint(key, breach.Rate{MaxRate: 2, Period: time.Second}): true, Fingerprint(key, breach.Rate{MaxRate: 1}): true,
	}
	if len(all) != 5 {
		t.Errorf("five sensors have the fingerprints %v", all)
	}
}
