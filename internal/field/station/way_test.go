package station

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// relayedYard has left server 0 for server 2, with one frame unacknowledged.
func relayedYard() (y *yard, lost wire.Frame) {
	y = newYard()
	y.waits = newWaits(100)
	y.Receive(y.now, 0, &wire.Down{Session: firstSession, Number: 40, Orders: []wire.Order{{Station: "s"}}})
	lost = y.vouch(firstPromise, firstPromise)
	for !slices.Contains(y.servers, 2) {
		y.pass(time.Millisecond)
	}
	y.sent, y.servers = nil, nil
	y.Receive(y.now, 2, &wire.Down{Session: firstSession})
	return y, lost
}

func TestMoveSendsTheUnacknowledgedFrameAgainWithFreshClocks(t *testing.T) {
	y, lost := relayedYard()
	if !slices.Equal(y.servers, []int{2, 2}) || !y.sent[0].Seek || y.sent[0].Way != 2 || y.sent[0].Heard != 40 {
		t.Fatalf("servers %v were sent %+v", y.servers, y.sent)
	}
	if f := y.sent[1].Frames; len(f) != 1 || f[0].Seq != lost.Seq || f[0].Vouch != lost.Vouch || f[0].Snapshot || f[0].Sampling != y.now {
		t.Errorf("in place of %+v it sent %+v", lost, f)
	}
}

func TestManyLostFramesAreSentAgainInOrderAndInSeveralMessages(t *testing.T) {
	y := newYard()
	for range 3 {
		for range wire.BatchEntries / 2 {
			y.Report(y.now, 0, &wire.Report{Seq: y.stations[0].members[0].seq + 1, Values: []float64{1}})
		}
		y.pass(20 * time.Millisecond)
	}
	y.sent = nil
	y.Receive(y.now, 1, &wire.Down{Session: wire.Summons})
	first := y.stations[0].acked + 1
	if len(y.sent) != 3 || len(y.sent[1].Frames) != 2 || y.sent[1].Frames[0].Seq != first || y.sent[2].Frames[0].Seq != first+2 {
		t.Errorf("it sent %d messages", len(y.sent))
	}
}

func TestRestartedStationSendsNoFrameOfItsLastStart(t *testing.T) {
	y := newYard()
	y.vouch(firstPromise, firstPromise)
	y.Restart(y.now, 0)
	y.sent = nil
	y.Receive(y.now, 1, &wire.Down{Session: wire.Summons})
	if len(y.sent) != 1 || len(y.sent[0].Frames) > 0 {
		t.Errorf("it sent %+v", y.sent)
	}
}

func TestOrdersHeldUpOnTheLastLinkAreObeyedOnlyIfNew(t *testing.T) {
	y, _ := relayedYard()
	for sensor, number := range []uint64{40, 41} {
		probe := wire.Order{Station: "s", Commands: []wire.Command{{Sensor: uint16(sensor), Probe: true}}}
		y.Receive(y.now, 0, &wire.Down{Session: firstSession, Number: number, Orders: []wire.Order{probe}})
	}
	if len(y.commands) != 1 || y.commands[0].Sensor != 1 || y.server != 2 {
		t.Errorf("the sensors got %+v, and the host is on server %d", y.commands, y.server)
	}
}

func TestHostGoesHomeOnlyForAPromptAnswerAndTriesLessOften(t *testing.T) {
	y, _ := relayedYard()
	var tries []clock.Time
	for _, answerAfter := range []time.Duration{300 * time.Millisecond, 2 * time.Millisecond} {
		if y.server != 2 {
			t.Fatal("a slow answer brought it home")
		}
		for y.servers = nil; !slices.Contains(y.servers, 0); y.pass(time.Millisecond) {
			y.Receive(y.now, 2, &wire.Down{Session: firstSession})
		}
		tries = append(tries, y.now)
		y.now = y.now.Add(answerAfter)
		y.Receive(y.now, 0, &wire.Down{Session: firstSession})
	}
	if y.server != 0 || tries[1].Sub(tries[0]) != 2*firstReturn {
		t.Errorf("after tries at %v it is on server %d", tries, y.server)
	}
}

func TestGreetingIsDeclinedOnlyIfTheSessionStillHolds(t *testing.T) {
	for keep, want := range map[uint64]uint64{0: firstSession + 2, firstSession + 1: firstSession + 2, firstSession: firstSession} {
		y := newYard()
		y.Receive(y.now, 1, &wire.Down{Session: firstSession + 2, Key: 7, Keep: keep})
		y.pass(time.Millisecond)
		if y.servers[0] != 1 || y.sent[0].Session != want {
			t.Errorf("told to keep from %d, it sent server %d %+v", keep, y.servers[0], y.sent[0])
		}
	}
}
