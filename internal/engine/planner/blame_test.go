package planner

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

func TestSilentSensorThatCannotHoldTheMinCountsAsReachable(t *testing.T) {
	farAbove := within(1).around(90).cut(2)
	farAbove.rate = 1
	b := newBench(t, within(1).cut(2), within(1), farAbove)
	b.expect(3600*ms, request("min(load)", 5, 200), api.Refusal)
	if reply := b.replies[0]; !slices.Equal(reply.Blockers, []string{"m000"}) || reply.Reachable.Sensors != 2 {
		t.Errorf("%v block, and %+v are reachable", reply.Blockers, reply.Reachable)
	}
}

func TestRefusalWithNoTimeToProbeNamesTheSensorsThatAreLoose(t *testing.T) {
	b := newBench(t, within(5), within(0))
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 1, 200), Left: ms / 2, Waited: 10 * ms}, clock.Never)
	b.open(b.now.Add(ms), b.confirm())
	if reply := b.replies[0]; reply.Reason != api.TooSlow || !slices.Equal(reply.Blockers, []string{"m000"}) || reply.Reachable != nil {
		t.Errorf("got %+v", reply)
	}
}

// confirm lets a barrier pass, and returns the lane that waits for it.
func (b *bench) confirm() *lane {
	b.confirmed.At, b.inTouch = b.now, true
	return b.queued[0]
}

func TestStationThatHasYetToConnectCostsOnlyItsOwnGroupItsVerdict(t *testing.T) {
	b := newBench(t, within(1), meter{absent: true})
	b.send(1600*ms, api.Request{Query: "sum(load) by (station) > 120", DeadlineMs: 500})
	reply := b.await()
	if healthy, absent := reply.Groups[0], reply.Groups[1]; healthy.Verdict != api.No || healthy.High > 51.1 ||
		absent.Verdict != api.Unknown || reply.Status != api.Refusal || !slices.Equal(reply.Blockers, []string{"m001"}) {
		t.Errorf("got %+v", reply)
	}
}

func TestLimitsGiveNoVerdictUntilAStationHasConnectedAndHadTimeToRead(t *testing.T) {
	for _, m := range []meter{{absent: true}, {absent: true, read: inventory.OnDemand, rate: 5}} {
		for _, connects := range []bool{false, true} {
			b := newBench(t, m.away(time.Second))
			b.send(1600*ms, api.Request{Query: "max(load) > 120", DeadlineMs: 500})
			if b.runUntil(1900 * ms); connects {
				b.meters[0].absent = false
				b.hear(0, wire.Frame{Snapshot: true})
			}
			if reply := b.await(); reply.Verdict != api.Unknown {
				t.Errorf("read %v, connecting %t: got %+v", m.read, connects, reply)
			}
		}
	}
}

func TestWithheldVerdictNamesTheSensorsThatItAwaits(t *testing.T) {
	for _, query := range []string{"count(load > 200) > 0", "count(load > -1) > 1", "max(load) > 120", "min(load) < -5", "sum(load) > 220"} {
		b := newBench(t, within(1), meter{absent: true})
		b.send(1600*ms, api.Request{Query: query, DeadlineMs: 500})
		if reply := b.await(); !slices.Equal(reply.Blockers, []string{"m001"}) || len(reply.BlockedStations) != 1 {
			t.Errorf("%s: got %+v", query, reply)
		}
	}
}
