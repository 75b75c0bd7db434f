package planner

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// missesASignal has a meter's station tell, a second later, that the signal of a sample is missing. It goes on speaking, but vouches for nothing.
func missesASignal(t *testing.T, period time.Duration, sample int64) *bench {
	m := within(1)
	m.period = period
	b := newBench(t, m)
	b.stride = 1000
	for at := 500 * ms; at < 15*time.Second; at += 500 * ms {
		b.after(at, func() { b.hear(0, wire.Frame{}) })
	}
	b.runUntil(time.Duration(sample)*period + time.Second)
	b.hear(0, wire.Frame{Health: []wire.Health{{Lag: 10 * ms, SilentFor: time.Second}}})
	return b
}

// returnsAt has the station tell that the meter is back, and vouch for it.
func (b *bench) returnsAt(at time.Duration) {
	b.after(clock.Time(at).Sub(b.now), func() {
		b.hear(0, wire.Frame{Vouch: &wire.Vouch{Through: b.now}, Health: []wire.Health{{Lag: 10 * ms}}})
	})
}

func TestSilentSensorWithRareSignalsIsWaitedForWhileItsNextMayBeOnItsWay(t *testing.T) {
	b := missesASignal(t, 5*time.Second, 1)
	b.returnsAt(10210 * ms)
	b.expect(10020*ms, request("sum(load)", 10, 3000), api.Answer)

	b = missesASignal(t, 5*time.Second, 1)
	if took := b.expect(10020*ms, request("sum(load)", 10, 3000), api.Refusal); took > 300*ms {
		t.Errorf("with no return, the refusal took %v", took)
	}
	if took := b.expect(10500*ms, request("sum(load)", 10, 3000), api.Refusal); took > 10*ms {
		t.Errorf("once that signal was missed too, the refusal took %v", took)
	}
}

func TestLongDeadlineWaitsForASignalThatTakesOverFiveSeconds(t *testing.T) {
	b := missesASignal(t, time.Second, 2)
	b.returnsAt(9600 * ms)
	b.expect(4100*ms, request("sum(load)", 10, 10_000), api.Answer)

	b = missesASignal(t, time.Second, 2)
	if took := b.expect(4100*ms, request("sum(load)", 10, 60_000), api.Refusal); took > 7*time.Second || b.replies[0].Reason != api.Unreachable {
		t.Errorf("with no return, it was refused as %s after %v", b.replies[0].Reason, took)
	}
}

// A station keeps the news of a return for wire.NoticeDelay, unless it is asked.
func TestStationIsAskedBeforeASensorThatHasJustFallenSilentIsGivenUp(t *testing.T) {
	for _, back := range []bool{true, false} {
		b := newBench(t, within(1))
		b.stride, b.deaf = 1000, true
		b.runUntil(2500 * ms)
		b.hear(0, wire.Frame{Health: []wire.Health{{Lag: 10 * ms, SilentFor: 500 * ms}}})
		b.send(2510*ms, request("sum(load)", 10, 1000))
		for b.Pending() > 0 && b.asked == 0 {
			b.step()
		}
		news, want := wire.Frame{}, api.Refusal
		if back {
			news, want = wire.Frame{Vouch: &wire.Vouch{Through: b.now}, Health: []wire.Health{{Lag: 10 * ms}}}, api.Answer
		}
		b.after(2*doubt, func() { b.hear(0, news) })
		if reply := b.await(); reply.Status != want || b.asked != 1 || b.now > clock.Time(3*time.Second) {
			t.Errorf("back is %v: %s at %v, after %d requests", back, reply.Status, time.Duration(b.now), b.asked)
		}
	}
}

// Its link has just slowed, so its lag seems shorter than it is, and its station soon calls it silent.
func TestSlowSensorsLateSignalIsWaitedForUntilTheDeadline(t *testing.T) {
	for _, sent := range []time.Duration{2030 * ms, 2400 * ms} {
		b := newBench(t, within(1).away(520*ms))
		b.stride, b.deaf = 1000, true
		b.after(clock.Time(2800*ms).Sub(b.now), func() {
			b.hear(0, wire.Frame{Health: []wire.Health{{Lag: 260 * ms, SilentFor: 800 * ms}}})
		})
		for at := 2820 * ms; at < 2960*ms; at += 20 * ms {
			b.after(clock.Time(at).Sub(b.now), func() { b.hear(0, wire.Frame{}) })
		}
		b.returnsAt(2960 * ms)
		b.expect(sent, request("min(load)", 10, 1000), api.Answer)
	}
}

// In a crowd, and among second tries, one round has queries with very different time left.
func TestRoundThatGivesUpOnOneQueryGoesOnForThoseWithMoreTime(t *testing.T) {
	for _, text := range []string{"min(load)", "sum(load)"} {
		b := missesASignal(t, time.Second, 2)
		for _, left := range []time.Duration{450 * ms, 4900 * ms} {
			b.Ask(b.now, 0, Ask{Request: request(text, 10, 5000), Left: left}, clock.Never)
		}
		b.returnsAt(3900 * ms)
		for b.Pending() > 0 {
			b.step()
		}
		if first, second := b.replies[0].Status, b.replies[1].Status; first != api.Refusal || second != api.Answer {
			t.Errorf("%s: the replies were %s and %s", text, first, second)
		}
	}
}
