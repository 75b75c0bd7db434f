package station

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

func TestHostGathersFramesUntilItIsAnsweredOrHasWaitedEnough(t *testing.T) {
	log := reportLog{}
	h := NewHost(Config{Stations: []string{"s"}, Servers: 1, Driver: log, Uplink: log})
	roster := &wire.Roster{Digest: 1, Sensors: []wire.Spec{{ID: "a", Max: 9, Period: time.Second}}}
	h.Receive(0, 0, &wire.Down{Session: 1, Orders: []wire.Order{{Station: "s", Roster: roster}}})
	report := func(now clock.Time, seq uint32, sent ...uint32) (next clock.Time) {
		t.Helper()
		h.Report(now, 0, &wire.Report{Seq: seq, Values: []float64{1}})
		if next = h.Tick(now); !slices.Equal(log[1], sent) {
			t.Fatalf("after report %d, %v had been sent, want %v", seq, log[1], sent)
		}
		return next
	}
	const ms = clock.Time(time.Millisecond)
	report(0, 1, 1)
	report(ms, 2, 1)
	h.Receive(2*ms, 0, &wire.Down{Session: 1})
	report(2*ms, 3, 1, 2, 3)
	if next := report(3*ms, 4, 1, 2, 3); next != 12*ms {
		t.Fatalf("the held report is next looked at after %v", time.Duration(next))
	}
	report(12*ms, 5, 1, 2, 3, 4, 5)
}
