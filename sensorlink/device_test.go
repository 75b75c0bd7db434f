package sensorlink

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/testkit/testtool"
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

func TestHeartbeatExcusesAClimbOnlyOnce(t *testing.T) {
	// The rate is 1 a second, and there are five samples a second.
	for name, c := range map[string]struct {
		value  func(k int64) int64
		jumped bool
	}{
		"a steady climb":                   {func(k int64) int64 { return k }, true},
		"a steady fall":                    {func(k int64) int64 { return -k }, true},
		"a sound climb":                    {func(k int64) int64 { return k / 5 }, false},
		"a sound climb, told every minute": {func(k int64) int64 { return k / 300 * 60 }, false},
	} {
		var m memory
		m.describe(sensorwire.Point{Name: "p", Period: 200, Heartbeat: 60_000, Step: 60.4})
		for k := range int64(1000) {
			m.jumps(float64(c.value(k)), 200*k, 0)
		}
		if (m.jump > 0) != c.jumped {
			t.Errorf("%s left a jump of %v", name, m.jump)
		}
	}
}

// The point keeps to its rate of 1 a second. Only the station's clock counts the 20 s between the two sessions, if the device's has stopped.
func TestKnownBugStopBetweenSessionsMarksASoundRate(t *testing.T) {
	for counted, stopped := range map[time.Duration]bool{20 * time.Second: false, time.Second: true} {
		value := 10.0
		d := testtool.MustGet(NewDevice(Config{Name: "d", Read: func(string) (float64, time.Duration) { return value, 0 }}))
		session := func(at time.Duration, station int64) {
			points := []sensorwire.Point{{Name: "p", Period: 1000, Max: 100, Step: 2}}
			d.Receive(at, (&sensorwire.Message{Kind: sensorwire.Setup, Session: 1, Nonce: d.config.Nonce, Clock: station, Points: points}).Append(nil))
			d.Next(at + 100*time.Millisecond)
		}
		session(0, 0)
		d.end()
		value += 20
		if session(counted, 20_000); d.points[0].jump > 0 && !stopped {
			t.Error("a new session alone made a jump")
		} else if stopped && d.points[0].jump == 0 {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
	}
}

func TestOnlyABandForTheLatestReportBoundsTheStationsClock(t *testing.T) {
	d, _ := NewDevice(Config{Name: "d", Read: func(string) (float64, time.Duration) { return 150, 0 }})
	d.Receive(0, (&sensorwire.Message{Kind: sensorwire.Setup, Session: 1, Points: []sensorwire.Point{{Name: "p", Period: 1000, Max: 100}}}).Append(nil))
	d.Next(10 * time.Millisecond)
	for _, number := range []uint32{0, 2} {
		orders := sensorwire.Message{Kind: sensorwire.Orders, Session: 1, Clock: 70, Bands: []sensorwire.Band{{Number: number, Empty: true}}}
		d.Receive(90*time.Millisecond, orders.Append(nil))
		if left, station, ok := d.RoundTrip(); ok != (number == 2) || ok && (left != 10*time.Millisecond || station < 70*time.Millisecond) {
			t.Errorf("band %d gave %v, %v and %v", number, left, station, ok)
		}
	}
}
