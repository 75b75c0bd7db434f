package evidence

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// hearLate has a frame leave at sample k-2, and arrive at sample k.
func (b *bench) hearLate(k int64) {
	state := &b.stations[0]
	frame := wire.Frame{Station: "s", Incarnation: state.Incarnation, Seq: state.Seq + 1, Sampling: midway(k - 2)}
	b.Take(midway(k), 1, Moment{midway(k), midway(k)}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, EchoAge: 2 * time.Second, Frames: []wire.Frame{frame}}}}, b)
}

// congested has a queue of 2 s at sample 4.
func congested(t *testing.T) *bench {
	b := newBench(t)
	b.Flow.Sent(midway(3), &b.process(1).Gauge, 10_000, true)
	if b.hearLate(3); b.Congested(midway(3), rated) {
		t.Error("one late frame counts as a queue")
	}
	if b.hearLate(4); !b.Congested(midway(4), rated) {
		t.Error("late frames after many probes do not count as congested")
	}
	return b
}

func TestQueueEndsWithAPromptFrameOrWithNone(t *testing.T) {
	b := congested(t)
	process := b.process(1)
	if wait := b.QueueWait(midway(5), process); wait < time.Second {
		t.Errorf("a queue of 2 s counts as %v, while its next frame may still be in it", wait)
	}
	// A frame that left as the last one came has had its time by then.
	if wait := b.QueueWait(midway(6).Add(time.Millisecond), process); wait != 0 {
		t.Errorf("a queue of %v outlasts the frames", wait)
	}
	if b.Congested(midway(9), rated) || b.Lateness(midway(9), process) != 0 {
		t.Error("a silent link stays full for over 5 s")
	}
	if b.hear(4, wire.Frame{}); b.QueueWait(midway(4), process) != 0 || b.LinkTrip(midway(4), process) != process.RoundTrip {
		t.Error("it outlasts a prompt frame")
	}
	for k := int64(5); k <= 9; k++ {
		if b.hear(k, wire.Frame{}); b.Congested(midway(k), rated) != (k < 9) {
			t.Errorf("%d s after its queue, a link with prompt frames is wrongly full, or wrongly not", k-4)
		}
	}
}

func TestQuietProcessDoesNotShareASlowNeighboursQueue(t *testing.T) {
	b := congested(t)
	quiet := b.process(2)
	if wait := b.QueueWait(midway(4), quiet); wait != 0 {
		t.Errorf("it is expected to wait %v", wait)
	}
	if quiet.AnswerDue = midway(4); b.QueueWait(midway(4), quiet) < time.Second {
		t.Error("its answer is overdue, and it is still expected to be prompt")
	}
}

func TestProbeIsRepeatedOnlyOnceTheQueueHasPassedIt(t *testing.T) {
	b := congested(t)
	probe := func(at clock.Time, k int64) bool {
		return b.RecordProbe(at, ProbeRequest{Sensor: rated, From: k, Through: k})
	}
	if first, queued, lost := probe(midway(4), 4), probe(midway(5), 5), probe(midway(7), 7); !first || queued || !lost {
		t.Errorf("the first is sent: %v, one while that may be queued: %v, and one when it was lost: %v", first, queued, lost)
	}
}

func TestLateFrameAllowsNoOtherRequestForAVouch(t *testing.T) {
	b := newBench(t)
	b.hearLate(4)
	b.RecordVouchRequest(midway(4), 0, midway(5))
	if b.hearLate(5); !b.HoldsBackVouchRequest(midway(5), 0) {
		t.Error("it is asked again while its answer is in the queue")
	}
	if b.hearLate(7); b.HoldsBackVouchRequest(midway(7), 0) {
		t.Error("it is not asked again once the queue has passed")
	}
}

func TestBriefWaitInTheServersIsNoQueueOnTheLink(t *testing.T) {
	for waited, queued := range map[time.Duration]bool{200 * time.Millisecond: false, 2 * time.Second: true} {
		b := newBench(t)
		process := b.process(1)
		b.Flow.Sent(midway(3), &process.Gauge, 10_000, true)
		now := midway(3)
		for range 4 {
			now = now.Add(50 * time.Millisecond)
			b.noteAnswers(now, process, answers{leftAt: now.Add(-waited), cameAt: now.Add(-waited)})
		}
		if wait, late := b.QueueWait(now, process), b.Lateness(now, process); wait > 0 != queued || late < waited {
			t.Errorf("a wait of %v counts as a queue of %v, and %v is allowed for it", waited, wait, late)
		}
	}
}

// A sensor that had no value when it was probed replies with a later sample than was asked for.
func TestReplyThatBeginsTooLateStillLeavesTheBacklog(t *testing.T) {
	b := newBench(t)
	b.RecordProbe(midway(1), ProbeRequest{Sensor: unrated, From: 1, Through: 1})
	b.process(1).backlog.add(midway(1), 4*mostBacklog)
	b.hear(3, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 2, Sample: 3, Values: []float64{50}}}})
	if inFlight := b.ProbesInFlight(midway(3)); inFlight > 0 || !b.RecordProbe(midway(4), ProbeRequest{Sensor: unrated, From: 4, Through: 4}) {
		t.Errorf("%v probes count as in flight, or the next is held back", inFlight)
	}
}
