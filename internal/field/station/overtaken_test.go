package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// reportLog is a driver that does nothing, and an uplink that notes the reports of each session.
type reportLog map[uint64][]uint32

func (reportLog) Enrol(int, []wire.Spec, []int)                         {}
func (reportLog) Command(int, *wire.Command)                            {}
func (reportLog) Clocks(_ int, now clock.Time) (clock.Time, clock.Time) { return now, now }

func (l reportLog) Send(_ int, up *wire.Up) {
	for _, frame := range up.Frames {
		for _, r := range frame.Reports {
			l[up.Session] = append(l[up.Session], r.Seq)
		}
	}
}

func TestNewLeaderNeverGetsAReportOlderThanTheLastLeaders(t *testing.T) {
	log := reportLog{}
	h := NewHost(Config{Stations: []string{"s"}, Servers: 1, Driver: log, Uplink: log})
	report := func(seq uint32) { h.Report(0, 0, &wire.Report{Seq: seq, Values: []float64{1}}) }
	roster := &wire.Roster{Digest: 1, Sensors: []wire.Spec{{ID: "a", Max: 9, Period: time.Second}}}
	h.Receive(0, 0, &wire.Down{Session: 1, Orders: []wire.Order{{Station: "s", Roster: roster}}})
	report(3)
	h.Tick(0)

	h.Receive(0, 0, &wire.Down{Session: 2})
	report(1)
	h.Tick(0)
	report(2)
	report(4)
	h.Tick(0)
	if len(log[1]) != 1 || len(log[2]) != 1 || log[2][0] != 4 {
		t.Errorf("the sessions got reports %v, want 3 and then only 4", log)
	}
}
