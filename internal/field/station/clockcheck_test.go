package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestCheckOfTheClockTakesOneFrameThatIsAcknowledgedAtOnce(t *testing.T) {
	const ms = time.Millisecond
	for _, vouches := range []bool{false, true} {
		y := newYard()
		from, to := y.now.Add(-200*ms), y.now.Add(-100*ms)
		for i := uint16(0); i < 2 && vouches; i++ {
			y.Signal(y.now, 0, i, wire.Signal{Sample: 1, Promise: firstPromise})
			y.order(wire.Order{VouchNow: true})
		}
		for range 3 {
			if ran, asked := y.CheckClock(y.now, 0, from, to, to, 100*ms); ran || !asked {
				t.Fatalf("before any answer, ran is %v and asked is %v", ran, asked)
			}
			y.pass(5 * ms)
		}
		sent := y.frames()
		if len(sent) == 0 || len(sent) > 2 || sent[0].Routine() != vouches || sent[len(sent)-1].Routine() || len(sent) == 2 && !vouches {
			t.Fatalf("it sent %+v", sent)
		}
		down := status(y.inUse)
		down.Sent, down.Orders = y.now.Add(-5*ms), []wire.Order{{Station: "s", Ack: y.stations[0].sent}}
		y.Receive(y.now, y.inUse, down)
		if ran, _ := y.CheckClock(y.now, 0, from, to, to, 100*ms); !ran {
			t.Error("the acknowledgement did not count")
		}
		if ran, asked := y.CheckClock(y.now, 0, -1, to, to, 100*ms); ran || asked {
			t.Error("a server was believed about a time before it knew the clock")
		}
	}
}

func TestServerOnThisMachineIsNoWitnessUntilItReturnsOnAnother(t *testing.T) {
	y := newYard()
	for _, local := range []bool{true, false} {
		link, greeting := y.inUse, status(y.inUse)
		greeting.Local, greeting.Sent = local, y.now
		y.Receive(y.now, link, nil)
		y.Receive(y.now, link, greeting)
		y.routeOf[0].inUse = link
		from := y.now
		y.now = y.now.Add(time.Second)
		if _, asked := y.CheckClock(y.now, 0, from, y.now, y.now, time.Second); asked == local {
			t.Errorf("a server that is local (%v) was asked: %v", local, asked)
		}
	}
}
