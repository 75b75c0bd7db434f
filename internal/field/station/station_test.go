package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestStationAddsNothingToALinkThatHasNotAnswered(t *testing.T) {
	y := newYard()
	y.push()
	if y.pass(5 * time.Second); len(y.frames()) != 1 {
		t.Error("it spoke again")
	}
}

func TestGapThatSeveralFramesShowIsFilledOnce(t *testing.T) {
	y := newYard()
	for range 3 {
		y.push()
	}
	missing := y.frames()[0].Seq
	for range 2 {
		y.order(wire.Order{Resend: true, Rejected: missing})
		y.pass(time.Millisecond)
	}
	if again := y.frames(); len(again) != 3 || again[0].Seq != missing {
		t.Errorf("it sent %+v", again)
	}
}

func TestFramesThatWereRejectedBeforeASnapshotBringNoSecond(t *testing.T) {
	y := newYard()
	y.push()
	y.push()
	for _, f := range y.frames() {
		y.order(wire.Order{Resync: true, Rejected: f.Seq})
		y.pass(time.Millisecond)
	}
	if sent := y.frames(); len(sent) != 1 || !sent[0].Snapshot {
		t.Errorf("it sent %+v", sent)
	}
}

// carry has the station send rows, and both sensors read zero in sample 1.
func (y *yard) carry() {
	y.stations[0].carries = true
	for sensor := range uint16(2) {
		y.Reading(y.now, 0, sensor, 1, y.now, 0, 0)
	}
	y.order(wire.Order{VouchNow: true})
	y.pass(time.Millisecond)
	y.order(wire.Order{Ack: y.frames()[0].Seq})
}

func TestSnapshotListsEveryCarriedReading(t *testing.T) {
	y := newYard()
	y.carry()
	y.order(wire.Order{Resync: true, Rejected: y.stations[0].sent})
	y.pass(time.Millisecond)
	if f := y.frames()[0]; len(f.Rows) != 1 || len(f.Rows[0].Readings) != 2 {
		t.Errorf("it sent %+v", f)
	}
}

func TestCarriedReadingDoesNotSpeakForASampleThatWasMissed(t *testing.T) {
	y := newYard()
	y.carry()
	y.answerPings(2 * time.Second)
	y.Reading(y.now, 0, 0, 3, y.now, 0, 0)
	y.order(wire.Order{VouchNow: true})
	y.pass(60 * time.Millisecond)
	if f := y.frames()[0]; len(f.Rows) != 1 || f.Rows[0].Sample != 3 {
		t.Errorf("it sent %+v", f)
	}
}

func TestCarriedSensorPushesOnlyNews(t *testing.T) {
	for _, rateBroken := range []bool{false, true} {
		y := newYard()
		y.Report(y.now, 0, &wire.Report{Seq: 2, Values: []float64{0}})
		y.carry()
		y.Report(y.now, 0, &wire.Report{Seq: 3, Pushed: true, Sample: 1, Values: []float64{0}, RateBroken: rateBroken})
		if y.pass(gatherPushes + time.Millisecond); (len(y.frames()) > 0) != rateBroken {
			t.Errorf("whether it spoke is not %t", rateBroken)
		}
	}
}

func TestStationOnASlowLinkWaitsLongerToSpeakAgain(t *testing.T) {
	y := newYard()
	y.Connected(4 * time.Second)
	y.push()
	y.Receive(y.now, y.inUse, status(y.inUse))
	if y.pass(3 * time.Second); len(y.frames()) != 1 {
		t.Error("it spoke again")
	}
}
