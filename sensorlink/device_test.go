package sensorlink

import (
	"testing"
	"time"

	"halden.example/bracket/internal/lab/testtool"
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

func TestUrgentReportIsSoonRepeatedOnceTheStationIsHeard(t *testing.T) {
	d := testtool.MustGet(NewDevice(Config{Name: "d", KeepAlive: time.Hour, Read: func(string) (float64, time.Duration) { return 150, 0 }}))
	d.Receive(0, (&sensorwire.Message{Kind: sensorwire.Setup, Session: 1, Points: []sensorwire.Point{{Name: "p", Period: 1000, Max: 100}}}).Append(nil))
	now := time.Duration(0)
	for ; now < 10*time.Minute; now += time.Second {
		d.Next(now)
	}
	d.Receive(now, (&sensorwire.Message{Kind: sensorwire.Orders, Session: 1}).Append(nil))
	if d.Next(now+heardPatience*time.Millisecond) == nil {
		t.Error("the report still waits")
	}
}
