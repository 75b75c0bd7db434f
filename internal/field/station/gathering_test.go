package station

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

func TestHostGathersFramesOnlyForASlowLeaderAndNotForLong(t *testing.T) {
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
	acknowledge := func(now clock.Time) {
		h.Receive(now, 0, &wire.Down{Session: 1, Orders: []wire.Order{{Station: "s", Ack: 1}}})
	}
	report(0, 1, 1)
	acknowledge(2 * ms)
	report(2*ms, 2, 1, 2)
	report(3*ms, 3, 1, 2, 3)

	acknowledge(10 * ms)
	report(10*ms, 4, 1, 2, 3, 4)
	report(11*ms, 5, 1, 2, 3, 4)
	acknowledge(18 * ms)
	report(18*ms, 6, 1, 2, 3, 4, 5, 6)
	if next := report(19*ms, 7, 1, 2, 3, 4, 5, 6); next != 28*ms {
		t.Fatalf("the held report is next looked at after %v", time.Duration(next))
	}
	report(28*ms, 8, 1, 2, 3, 4, 5, 6, 7, 8)
}
