package planner

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestRecalledPartIsReadAgainForARoundThatNeedsItsVouchesSooner(t *testing.T) {
	for _, text := range []string{"sum(load)", "count(load > 60)"} {
		b := newBench(t, within(1))
		for i, deadlineMs := range []int{1000, 1000, 1000, 200} {
			b.send(2100*ms+time.Duration(i)*50*ms, request(text, 5, deadlineMs))
			b.await()
		}
		if len(b.needs) != 1 || b.needs[0].Deadline != 200*ms {
			t.Errorf("%s with the shorter deadline noted %+v", text, b.needs)
		}
	}
}

func TestSampleIsNotTakenToReachBackPastAJumpOfItsClock(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(2500 * ms)
	station := b.store.Station(0)
	jump := wire.Frame{Station: station.Name, Incarnation: 1, Seq: station.Seq + 1, Sampling: b.now.Add(time.Second)}
	batch := evidence.Batch{Arrivals: []evidence.Arrival{{Process: 1, Move: 1, EchoAge: doubt, Frames: []wire.Frame{jump}}}}
	b.store.Take(b.now, 1, evidence.Moment{Earliest: b.now, Latest: b.now}, &batch, b)
	only := &b.reader.layOut([]int32{0}).parts[0]
	for _, age := range []time.Duration{0, 100 * ms} {
		r := &round{lane: &lane{deadline: time.Second}, instant: evidence.Instant{At: b.now.Add(-age)}}
		if sure := b.reader.summaryOf(b.now, r, only) != nil; sure != (age == 0) {
			t.Errorf("%v before the jump, the sample is sure: %v", age, sure)
		}
	}
}

func TestPartThatIsIdleForALongDeadlineIsNotRecalledForOneThatItsProbeWouldMiss(t *testing.T) {
	b := newBench(t, within(5).away(400*ms))
	b.runUntil(2500 * ms)
	q := testtool.MustGet(b.catalog.Resolve("sum(load)", false))
	set := b.reader.layOut(q.Sets[0].Members)
	set.memoryOf(b.now, q)
	g := &group{layout: set, memory: set.memoryOf(b.now, q)}
	r := &round{lane: &lane{Arithmetic: tally.ArithmeticOf(q), deadline: time.Second}, instant: evidence.Instant{At: b.now}, needsNoted: true}
	if !b.reader.readQuickly(b.now, r, g, 0) || !b.reader.recall(b.now, r, g, 0, 0) {
		t.Fatal("it is not recalled for the long one")
	}
	if r.lane.deadline = 200 * ms; b.reader.recall(b.now, r, g, 0, 0) {
		t.Error("it is recalled")
	}
}

func TestListAddsUpAlthoughAnEarlierTallyWasNarrower(t *testing.T) {
	near := within(1)
	near.rate = 2
	b := newBench(t, near, within(40).cut(2))
	b.vouchEvery(100)
	count := request("count(load > 46)", 0, 5000)
	count.Hurry = true
	b.send(2100*ms, count)
	count.List = true
	b.send(2200*ms, count)
	// The rate had settled the near one from sample 1. From sample 5 it no longer does.
	b.after(2900*ms, func() { b.hear(0, b.report(0, 5, 5, true)) })
	b.runUntil(8 * time.Second)
	if r := b.replies[len(b.replies)-1]; len(r.Possible) == 0 || float64(len(r.Certain)) != r.Low || float64(len(r.Certain)+len(r.Possible)) != r.High {
		t.Errorf("got %+v", r)
	}
}
