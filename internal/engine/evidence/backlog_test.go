package evidence

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// hearLate has a frame leave at sample k-2, and arrive at sample k.
func (b *bench) hearLate(k int64) {
	state := &b.stations[0]
	frame := wire.Frame{Station: "s", Incarnation: state.Incarnation, Seq: state.Seq + 1, Sampling: midway(k - 2)}
	b.Take(midway(k), 1, Moment{midway(k), midway(k)}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, EchoAge: 2 * time.Second, Frames: []wire.Frame{frame}}}}, b)
}

// congested has a queue of 2 s at sample 3.
func congested(t *testing.T) *bench {
	b := newBench(t)
	if b.hearLate(3); b.Congested(midway(3), rated) {
		t.Error("a slow link with no probes counts as congested")
	}
	if b.queue.asked.add(midway(3), 100*mostBacklog); !b.Congested(midway(3), rated) {
		t.Error("late frames after many probes do not count as congested")
	}
	return b
}

func TestCongestionEndsWithAPromptFrameOrWithNone(t *testing.T) {
	b := congested(t)
	if b.Congested(midway(4), rated) {
		t.Error("it outlasts the frames")
	}
	if b.hear(3, wire.Frame{}); b.Congested(midway(3), rated) {
		t.Error("it outlasts a prompt frame")
	}
}

func TestQuietProcessDoesNotShareASlowNeighboursQueue(t *testing.T) {
	b := congested(t)
	if wait := b.QueueWait(midway(3), b.process(2)); wait != 0 {
		t.Errorf("it is expected to wait %v", wait)
	}
}

func TestProbeIsRepeatedOnlyOnceTheQueueHasPassedIt(t *testing.T) {
	b := congested(t)
	probe := func(k int64) bool {
		b.hearLate(k)
		return b.RecordProbe(midway(k), ProbeRequest{Sensor: rated, From: k, Through: k})
	}
	if first, queued, lost := probe(3), probe(5), probe(7); !first || queued || !lost {
		t.Errorf("the first is sent: %v, one while that may be queued: %v, and one when it was lost: %v", first, queued, lost)
	}
}

func TestProcessHasItsOwnQueueBesideAPromptNeighbour(t *testing.T) {
	b := congested(t)
	if b.noteWait(midway(3), midway(3), b.process(2)); b.Congested(midway(3), rated) {
		t.Error("one late frame counts as a queue")
	}
	b.hearLate(4)
	if b.noteWait(midway(4), midway(4), b.process(2)); !b.Congested(midway(4), rated) {
		t.Error("the neighbour hides the queue")
	}
}

func TestLateFrameAllowsNoOtherRequestForAVouch(t *testing.T) {
	b := congested(t)
	b.hearLate(4)
	b.RecordVouchRequest(midway(4), 0, midway(5))
	if b.hearLate(5); !b.HoldsBackVouchRequest(midway(5), 0) {
		t.Error("it is asked again while its answer is in the queue")
	}
	if b.hearLate(7); b.HoldsBackVouchRequest(midway(7), 0) {
		t.Error("it is not asked again once the queue has passed")
	}
}
