package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestStalledLinkIsGivenFewerMessagesAndThenNone(t *testing.T) {
	y := newYard()
	y.pushes(125, time.Millisecond) // Each takes 2 ms, so these last until the link counts as stalled.
	early := y.frames()
	y.pushes(510, time.Millisecond)
	stalled := y.frames()
	if len(stalled) < 30 || len(stalled) > 42 {
		t.Errorf("%d frames went into the stall's first second, which has room for one in each 25 ms", len(stalled))
	}
	y.pushes(100, time.Millisecond)
	if late := y.frames(); len(late) > 0 || len(early) < 100 {
		t.Errorf("%d frames left before the stall, and %d after its first second", len(early), len(late))
	}
}

// No server can yet have said that the link is narrow, and a move would send the whole wave again.
func TestHostStaysWhileTheFirstWaveOfAGenerationIsOnItsWay(t *testing.T) {
	for _, c := range []struct {
		age     time.Duration
		replies int
		stays   bool
	}{{0, manyReplies, true}, {0, 1, false}, {firstReturn, manyReplies, false}} {
		y := newYard()
		y.answerPings(c.age)
		first := y.inUse
		for range c.replies {
			y.Report(y.now, 0, &wire.Report{Seq: y.stations[0].members[0].seq + 1, Values: []float64{1}})
			y.pass(time.Millisecond)
		}
		for end := y.now.Add(resendFor / 2); y.now < end && y.inUse == first; y.pass(time.Millisecond) {
			pinged := y.pinged()
			y.order(wire.Order{})
			for _, link := range pinged {
				if link != first {
					y.Receive(y.now, link, status(link))
				}
			}
			y.frames()
		}
		if (y.inUse == first) != c.stays {
			t.Errorf("%+v: it began on link %d, and uses %d", c, first, y.inUse)
		}
	}
}
