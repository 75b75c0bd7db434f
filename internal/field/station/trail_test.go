package station

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// However a sensor is read, and however old its values, a steady move is a jump if it is well beyond the rate, and none if it is within.
func TestSteadyMoveIsJudgedByEveryEarlierRead(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		meter := wire.Spec{ID: "m", Min: -1e5, Max: 1e5, Period: time.Second, MaxRate: 1, Source: "feed://m?heartbeat_ms=60000&deadband=2"}
		way, slope := seed%3, []float64{1, -1, 0.3, 4, -20}[seed%5]
		switch way {
		case 0:
			meter.Kind = wire.Live
		case 1:
			meter.Source = "sensor://d/m?heartbeat_ms=60000&deadband=2"
		}
		h := NewHost(Config{Stations: []string{"a"}, Servers: 1, Driver: newYard()})
		h.stations[0].enrol(&wire.SensorList{Sensors: []wire.Spec{meter}}, 0, true)
		leastAge := time.Duration(random.IntN(59)) * time.Second
		for k := int64(0); k < 200; k += 1 + random.Int64N(2) {
			at, age := clock.StartOf(k, time.Second), leastAge+time.Duration(random.IntN(1000))*time.Millisecond
			switch value := slope*at.Add(-age).Sub(0).Seconds() + 4*random.Float64() - 2; way {
			case 0:
				h.Read(at, 0, &wire.Report{Sample: at.Add(-age - meter.Period).Sample(wire.LiveSample), Values: []float64{value}}, 0)
			case 1:
				h.Within(at, 0, 0, Within{Interval: interval.Point(value), Sample: k, From: at.Add(-age), TakenBy: at})
			default:
				h.Reading(at, 0, 0, k, at, age, value)
			}
		}
		if doubted := h.stations[0].members[0].rate.doubted; doubted != (slope*slope > 1) {
			t.Errorf("seed %d: at %v times its rate, %+v is doubted: %t", seed, slope, meter, doubted)
		}
	}
}
