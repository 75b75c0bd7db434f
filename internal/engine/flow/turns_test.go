package flow

import (
	"testing"
	"time"
)

var busy = Need{Probes: 100, Whole: true, Left: 2 * time.Second}

// The link still counts as narrow for some seconds, and would otherwise take turns for all that time.
func TestLongerRouteEndsTheTurnsThatItBegan(t *testing.T) {
	l := newLine(1e6)
	l.pass(time.Second, busy)
	l.own += 400 * ms
	if l.pass(400*ms, busy); !l.TakesTurns(l.now, &l.gauge) {
		t.Fatal("the rise did not look like a queue")
	}
	if l.pass(2*time.Second, busy); !l.IsNarrow(l.now, &l.gauge) || l.TakesTurns(l.now, &l.gauge) {
		t.Error("it takes turns on a link with no queue, or no longer counts as narrow")
	}
}

func TestKnownBugRiseOfAWideLinksDelayLooksLikeAQueue(t *testing.T) {
	l := newLine(1e6)
	l.pass(time.Second, busy)
	l.own += 400 * ms
	if l.pass(time.Second, busy); !l.Rations(l.now, &l.gauge) || l.send(small) > 0 {
		t.Error("it is not rationed, or probes still leave, so update docs/known-issues.md")
	}
}

func TestKnownBugQuietProcessWaitsForItsNeighboursQueue(t *testing.T) {
	var quiet Gauge
	l := filled()
	if room := l.RoomFor(l.now, small); room.Take(&quiet, false) {
		t.Error("its probe may leave, so update docs/known-issues.md")
	}
}
