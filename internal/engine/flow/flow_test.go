package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const ms = time.Millisecond

// line is a control, and one process behind a link that carries so many reports a second.
type line struct {
	Control
	gauge    Gauge
	now      clock.Time
	capacity float64
	// own is the link's delay when it is empty.
	own time.Duration
	// queued is the replies that wait, and carried all that have come.
	queued, carried float64
	longest         time.Duration
}

func newLine(capacity float64) *line {
	l := &line{now: clock.Time(time.Hour), capacity: capacity, own: 5 * ms}
	l.Control = NewControl(l.now)
	l.SetSize(10_000)
	l.pass(time.Second, Need{})
	return l
}

// send returns how many of a need's probes there was room for.
func (l *line) send(n Need) (sent int) {
	for room := l.RoomFor(l.now, n); sent < n.Probes && room.Take(&l.gauge); {
		sent++
	}
	l.Sent(l.now, &l.gauge, sent, !n.Whole)
	l.queued += float64(sent)
	return sent
}

// pass brings a frame every 10 ms. It sends all that there is room for of a need, which is spread over each step.
func (l *line) pass(d time.Duration, n Need) {
	const gap = 10 * ms
	n.Probes /= int(Step / gap)
	for range d / gap {
		l.now = l.now.Add(gap)
		l.send(n)
		replies := min(l.queued, l.capacity*gap.Seconds())
		l.queued, l.carried = l.queued-replies, l.carried+replies
		wait := time.Duration(l.queued / l.capacity * float64(time.Second))
		l.longest = max(l.longest, wait)
		l.Came(l.now, &l.gauge, l.own+wait, int(replies), 0)
	}
}

var (
	heavy = Need{Probes: 10_000, Patient: true, Share: 1, Left: 5 * time.Second}
	small = Need{Probes: 30, Whole: true, Left: 150 * ms}
)

func TestPatientProbesUseALinkWithoutFillingIt(t *testing.T) {
	for _, capacity := range []float64{1000, 3000, 20_000} {
		l := newLine(capacity)
		l.pass(3*time.Second, heavy)
		l.carried, l.longest = 0, 0
		if l.pass(20*time.Second, heavy); l.carried < 0.75*20*capacity || l.longest > 150*ms {
			t.Errorf("a link for %v a second carried %.0f, and had a queue of %v", capacity, l.carried/20, l.longest)
		}
	}
}

func TestOnlyPatientProbesWaitOnALinkThatHasHadNoQueue(t *testing.T) {
	l := newLine(1000)
	if sent := l.send(heavy); sent > 500 {
		t.Errorf("%d patient probes left at once", sent)
	}
	if sent := l.send(Need{Probes: 50_000, Share: 1, Left: 400 * ms}); sent != 50_000 {
		t.Errorf("only %d urgent probes left", sent)
	}
}

// filled has just had a queue of 2 s.
func filled() *line {
	l := newLine(1000)
	l.send(Need{Probes: 2000})
	l.pass(500*ms, Need{})
	return l
}

func TestNothingIsSentThatCannotComeBackInTime(t *testing.T) {
	l := filled()
	if sent := l.send(small); sent > 0 {
		t.Errorf("%d probes joined a queue of %v", sent, l.Wait(l.now, &l.gauge))
	}
	if l.pass(2*time.Second, Need{}); l.send(small) != small.Probes {
		t.Error("a small plan still waits once the queue has cleared")
	}
}

func TestModestCallerGoesBeforeAHeavyOne(t *testing.T) {
	l, greedy := filled(), Need{Probes: 10_000, Share: 1, Left: 500 * ms}
	l.pass(4*time.Second, greedy)
	for range 20 {
		if l.pass(230*ms, greedy); l.send(small) != small.Probes {
			t.Fatalf("it waits at a queue of %v", l.Wait(l.now, &l.gauge))
		}
	}
}

func TestLinkIsNarrowOnlyForAWhile(t *testing.T) {
	l := filled()
	if !l.IsFull(l.now, &l.gauge) || l.PushShare(l.now, &l.gauge) == 1 {
		t.Error("a long queue goes unnoticed")
	}
	if l.pass(2*time.Second+memory, Need{}); l.Limits(l.now, false) || l.PushShare(l.now, &l.gauge) < 1 {
		t.Error("it outlasts its memory")
	}
}

func TestLongerWayIsSoonToldFromAQueue(t *testing.T) {
	l := newLine(100_000)
	l.send(Need{Probes: 1000})
	l.own += 400 * ms
	if l.pass(200*ms, Need{}); !l.IsFull(l.now, &l.gauge) {
		t.Fatal("it does not look like a queue at first")
	}
	if l.pass(4*steadyFor, Need{}); l.Wait(l.now, &l.gauge) > 0 || l.send(small) == 0 {
		t.Error("it still counts as one")
	}
}

func TestLateFramesAfterFewRequestsAreNoQueue(t *testing.T) {
	l := newLine(1000)
	l.own += 400 * ms
	if l.pass(300*ms, Need{}); l.Limits(l.now, false) || l.gauge.LongDelay(l.now) == 0 {
		t.Error("it counts as narrow, or is not known to be late")
	}
}

func TestPromptProcessIsNotHeldBackByItsNeighboursQueue(t *testing.T) {
	l, prompt := newLine(1000), new(Gauge)
	l.send(Need{Probes: 2000})
	for range 50 {
		l.pass(10*ms, Need{})
		l.Came(l.now, prompt, ms, 0, 0)
	}
	if room := l.RoomFor(l.now, small); !room.Take(prompt) || room.Take(&l.gauge) {
		t.Error("the two are treated alike")
	}
}

func TestInventedNamesGainNothingAgainstAnotherClient(t *testing.T) {
	var s Shares
	s.Add(Caller{"a", "report"}, 1000)
	if heavy, modest := s.Of(0, Caller{"a", "report"}, 10), s.Of(0, Caller{"a", "script"}, 10); heavy < 0.9 || modest > 0.1 {
		t.Errorf("two names of one client have %.2f and %.2f", heavy, modest)
	}
	s.Add(Caller{"b", ""}, 10)
	if invented, other := s.Of(0, Caller{"a", "new"}, 10), s.Of(0, Caller{"b", ""}, 10); invented < 0.9 || other > 0.1 {
		t.Errorf("a new name has %.2f, and the other client %.2f", invented, other)
	}
}

func TestUnevenLinkIsNotTakenForANarrowOne(t *testing.T) {
	l, random, limited := newLine(1000), rand.New(rand.NewPCG(1, 0)), 0
	for i := range 3000 {
		l.now = l.now.Add(20 * ms)
		l.Came(l.now, &l.gauge, time.Duration(random.IntN(300))*ms, 0, 5)
		if i > 500 && l.IsFull(l.now, &l.gauge) {
			limited++
		}
	}
	if limited > 0 {
		t.Errorf("it counted as full at %d frames", limited)
	}
}

func TestSteadyQueueOfAnotherPartitionIsNotAddedTo(t *testing.T) {
	l := newLine(1000)
	l.pass(3*time.Second, heavy)
	l.own += 60 * ms
	if l.pass(3*time.Second, Need{}); l.send(heavy) > 0 {
		t.Error("it is taken for the link's own delay")
	}
}
