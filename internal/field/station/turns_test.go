package station

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// narrow has the server in use want a gap, and give the station an order.
func (y *yard) narrow(o wire.Order) {
	down := status(y.inUse)
	o.Station, o.Patience = "s", 50*time.Millisecond
	down.Gap, down.Queue, down.Orders = 4*time.Millisecond, time.Millisecond, []wire.Order{o}
	y.Receive(y.now, y.inUse, down)
}

func (y *yard) pushes(n int, apart time.Duration) {
	for range n {
		y.push()
		y.pass(apart)
	}
}

func reportsIn(frames []wire.Frame) (reports int) {
	for _, f := range frames {
		reports += len(f.Reports)
	}
	return reports
}

func isSnapshot(f wire.Frame) bool { return f.Snapshot }

func TestStalledLinkIsGivenNoMoreAndLosesNothing(t *testing.T) {
	y := newYard()
	y.pushes(10, 500*time.Millisecond)
	before := y.frames()
	if len(before) != 3 {
		t.Errorf("%d frames went into the stall", len(before))
	}
	y.order(wire.Order{Ack: before[0].Seq})
	y.pass(time.Millisecond)
	if after := y.frames(); len(after) != 1 || reportsIn(before)+reportsIn(after) != 10 {
		t.Errorf("it then sent %+v", after)
	}
}

func TestQueueDrainsBeforeAHostThatTakesTurnsSendsAgain(t *testing.T) {
	y := newYard()
	y.pushes(5, time.Millisecond)
	for _, f := range y.frames()[:4] {
		y.narrow(wire.Order{Ack: f.Seq})
		if y.pushes(1, 10*time.Millisecond); len(y.frames()) > 0 {
			t.Fatalf("it spoke with frame %d still on its way", f.Seq+1)
		}
	}
	y.narrow(wire.Order{Ack: y.stations[0].sent})
	if y.pass(10 * time.Millisecond); len(y.frames()) != 1 {
		t.Error("what had gathered did not leave in one frame")
	}
}

func TestLongLinkHasSeveralMessagesOnTheirWay(t *testing.T) {
	y := newYard()
	y.quickest = 0
	y.push()
	y.pass(99 * time.Millisecond)
	y.narrow(wire.Order{Ack: y.frames()[0].Seq})
	if y.pushes(40, 4*time.Millisecond); len(y.frames()) != 4 {
		t.Error("it did not send one in each leastSpacing, until the first was overdue")
	}
}

func TestTurnComesAgainAfterALostMessage(t *testing.T) {
	y := newYard()
	y.narrow(wire.Order{})
	y.pushes(2, 10*time.Millisecond)
	for len(y.pinged()) == 0 {
		y.pass(time.Millisecond)
	}
	y.frames()
	answer := status(y.inUse)
	answer.Gap, answer.Stations = 4*time.Millisecond, 1
	y.Receive(y.now, y.inUse, answer)
	if y.pass(time.Millisecond); len(y.frames()) != 1 {
		t.Error("it still waits")
	}
}

func TestVouchThatIsOnItsWayAnswersARequest(t *testing.T) {
	y := newYard()
	vouch := y.vouch(firstPromise, firstPromise)
	y.frames()
	y.narrow(wire.Order{VouchNow: true})
	y.narrow(wire.Order{Ack: vouch.Seq})
	if y.pass(10 * time.Millisecond); len(y.frames()) > 0 {
		t.Error("it answered twice")
	}
	y.narrow(wire.Order{VouchNow: true})
	if y.pass(10 * time.Millisecond); len(y.frames()) != 1 {
		t.Error("a later request had no answer")
	}
}

func TestMoveBringsASnapshotOnlyOnceManyLostFramesAreOld(t *testing.T) {
	for lost, snapshot := range map[int]bool{1: false, 20: true} {
		y := newYard()
		y.pushes(lost, 0)
		y.order(wire.Order{Ack: y.stations[0].sent + 1}) // It is meant for another process.
		y.pass(resendFor)
		y.frames()
		y.Receive(y.now, y.inUse, nil)
		y.pass(time.Millisecond)
		if sent := y.frames(); slices.ContainsFunc(sent, isSnapshot) != snapshot || snapshot && len(sent) != 1 || !snapshot && reportsIn(sent) != lost {
			t.Errorf("after %d lost frames it sent %+v", lost, sent)
		}
	}
}

func TestReportsDoNotGatherWithoutBound(t *testing.T) {
	y := newYard()
	y.pushes(500, 10*time.Millisecond)
	y.order(wire.Order{Ack: y.frames()[0].Seq})
	y.pass(time.Millisecond)
	if sent := y.frames(); !slices.ContainsFunc(sent, isSnapshot) || reportsIn(sent) != 1 {
		t.Errorf("it sent %+v", sent)
	}
}

func TestHostIsSlowToLeaveANarrowLinkThatStillBringsOrders(t *testing.T) {
	y := newYard()
	y.narrow(wire.Order{})
	first := y.inUse
	y.push()
	answerSpares := func(lasting time.Duration) {
		for end := y.now.Add(lasting); y.now < end && y.inUse == first; y.pass(time.Millisecond) {
			pinged := y.pinged()
			y.narrow(wire.Order{})
			for _, link := range pinged {
				if link != first {
					y.Receive(y.now, link, status(link))
				}
			}
			y.frames()
		}
	}
	if answerSpares(resendFor - 10*time.Millisecond); y.inUse != first {
		t.Error("it left a link that may only have had a queue")
	}
	if answerSpares(time.Second); y.inUse == first {
		t.Error("it stays on a link that is cut one way")
	}
}

func TestFrameThatIsSentAgainCountsASilenceFromItsStart(t *testing.T) {
	y := newYard()
	y.now = y.now.Add(3 * time.Second)
	y.order(wire.Order{VouchNow: true})
	y.pass(60 * time.Millisecond)
	first := y.frames()[0]
	y.pass(15 * time.Second)
	y.frames()
	y.Receive(y.now, y.inUse, nil)
	y.Receive(y.now, y.inUse, status(y.inUse))
	y.pass(time.Millisecond)
	frames := y.frames()
	again := frames[slices.IndexFunc(frames, func(f wire.Frame) bool { return f.Seq == first.Seq })]
	if was, is := first.Sampling.Add(-first.Health[0].SilentFor), again.Sampling.Add(-again.Health[0].SilentFor); was != is || was == first.Sampling {
		t.Errorf("it began at %v, and now at %v", was, is)
	}
}
