package sensorlink

import (
	"testing"

	"halden.example/bracket/internal/sensorwire"
)

func TestSilenceAllowsForOneHeartbeat(t *testing.T) {
	for rise, jumped := range map[float64]bool{17.9: false, 18.1: true} {
		var m memory
		m.describe(sensorwire.Point{Name: "p", Period: 200, Heartbeat: 8000, Step: 8.4})
		if m.jumps(100, 0, 0) || m.jumps(100+rise, 5000, 0) != jumped {
			t.Errorf("a rise of %v left %+v", rise, m)
		}
	}
}
