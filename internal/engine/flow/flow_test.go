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
	fleeting        bool
}

func newLine(capacity float64) *line {
	l := &line{now: clock.Time(time.Hour), capacity: capacity, own: 5 * ms}
	l.Control = NewControl(l.now)
	l.SetSize(10_000, 10_000)
	l.pass(time.Second, Need{})
	return l
}

// send returns how many of a need's probes there was room for.
func (l *line) send(n Need) (sent int) {
	for room := l.RoomFor(l.now, n); sent < n.Probes && room.Take(&l.gauge, l.fleeting); {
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

func TestPatientProbesStartSlowly(t *testing.T) {
	if sent := newLine(1000).send(heavy); sent > 500 {
		t.Errorf("%d left at once", sent)
	}
}

var urgent = Need{Probes: 500_000, Share: 1, Left: 400 * ms}

func TestUrgentWaveIsAsLargeAsTheLinkAllows(t *testing.T) {
	wide, narrow := newLine(1e6), newLine(2000)
	if wide.pass(200*ms, urgent); wide.carried < 50_000 {
		t.Errorf("a wide link carried only %.0f", wide.carried)
	}
	if narrow.pass(10*time.Second, urgent); narrow.longest > 1500*ms {
		t.Errorf("a narrow link had a queue of %v", narrow.longest)
	}
}

func TestSmallPlansKeepToTheWindowOnlyOnceALinkHasBeenFull(t *testing.T) {
	wave := func(l *line) (sent int) {
		for range 200 {
			sent += l.send(small)
		}
		return sent
	}
	if sent := wave(newLine(1000)); sent != 200*small.Probes {
		t.Errorf("only %d left on a link that has had no queue", sent)
	}
	l := filled()
	l.pass(time.Minute, Need{})
	if sent := wave(l); sent < 300 || sent > 1000 {
		t.Errorf("%d left a minute after it was full", sent)
	}
	l.capacity = 1e6
	if l.pass(time.Second, urgent); wave(l) != 200*small.Probes {
		t.Error("they still wait once it has proved wide")
	}
}

func TestProbesThatServeNobodyAreSentOnlyToTryTheLink(t *testing.T) {
	l := filled()
	l.pass(2*time.Second, Need{})
	l.carried, l.fleeting = 0, true
	if l.pass(time.Second, urgent); l.carried > 0 {
		t.Errorf("%.0f were sent just after a queue", l.carried)
	}
	l.capacity = 1e6
	if l.pass(5*time.Second, urgent); l.carried < 50_000 {
		t.Errorf("only %.0f were sent once the link had widened", l.carried)
	}
}

func TestPushesAreLimitedUntilTheLinkHasCarriedAWave(t *testing.T) {
	l := newLine(1e6)
	if l.flood(2000); l.PushShare(l.now, &l.gauge) == 1 {
		t.Error("a whole wave may get bands that push in every sample")
	}
	if l.pass(20*ms, Need{}); l.PushShare(l.now, &l.gauge) < 1 {
		t.Error("they stay limited")
	}
}

// Frames are far apart in a long queue, and each is much later than the last.
func TestGrowingQueueIsNoJitter(t *testing.T) {
	l, fresh := newLine(1000), new(Gauge)
	l.flood(2000)
	for i := range 10 {
		l.now = l.now.Add(400 * ms)
		l.Came(l.now, fresh, time.Duration(i)*380*ms, 25, 0)
	}
	if wait := l.Wait(l.now, fresh, true); wait < 3*time.Second {
		t.Errorf("a queue of 3.4 s counts as %v", wait)
	}
}

func (l *line) flood(probes int) {
	l.Sent(l.now, &l.gauge, probes, true)
	l.queued += float64(probes)
}

// filled has just had a queue of 2 s.
func filled() *line {
	l := newLine(1000)
	l.flood(2000)
	l.pass(500*ms, Need{})
	return l
}

func TestNothingIsSentThatCannotComeBackInTime(t *testing.T) {
	l := filled()
	if sent := l.send(small); sent > 0 {
		t.Errorf("%d probes joined a queue of %v", sent, l.Wait(l.now, &l.gauge, true))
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
			t.Fatalf("it waits at a queue of %v", l.Wait(l.now, &l.gauge, true))
		}
	}
}

func TestLinkIsNarrowOnlyForAWhile(t *testing.T) {
	l := filled()
	if !l.IsFull(l.now, &l.gauge) || l.PushShare(l.now, &l.gauge) == 1 {
		t.Error("a long queue goes unnoticed")
	}
	if l.pass(2*time.Second+memory, Need{}); l.Limits(l.now, Need{}) || l.PushShare(l.now, &l.gauge) < 1 {
		t.Error("it outlasts its memory")
	}
}

func TestLongerWayIsSoonToldFromAQueue(t *testing.T) {
	l := newLine(100_000)
	l.flood(1000)
	l.own += 400 * ms
	if l.pass(200*ms, Need{}); !l.IsFull(l.now, &l.gauge) {
		t.Fatal("it does not look like a queue at first")
	}
	if l.pass(4*steadyFor, Need{}); l.Wait(l.now, &l.gauge, true) > 0 || l.send(small) == 0 {
		t.Error("it still counts as one")
	}
}

func TestLateFramesAfterFewRequestsAreNoQueue(t *testing.T) {
	l := newLine(1000)
	l.own += 400 * ms
	if l.pass(300*ms, Need{}); l.Limits(l.now, Need{}) || l.gauge.LongDelay(l.now) == 0 {
		t.Error("it counts as narrow, or is not known to be late")
	}
}

func TestPromptProcessIsNotHeldBackByItsNeighboursQueue(t *testing.T) {
	l, prompt := newLine(1000), new(Gauge)
	l.flood(2000)
	for range 50 {
		l.pass(10*ms, Need{})
		l.Came(l.now, prompt, ms, 0, 0)
	}
	if room := l.RoomFor(l.now, small); !room.Take(prompt, false) || room.Take(&l.gauge, false) {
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

func TestQueueThatAProcessKeepsSteadyIsNotTheLinksOwn(t *testing.T) {
	l := filled()
	l.pass(2*time.Second, Need{})
	l.own += 70 * ms
	for range 40 {
		l.gauge.Rationed(l.now)
		l.pass(250*ms, Need{Whole: true})
	}
	if wait := l.gauge.LastWait(); wait != 70*ms || !l.IsFull(l.now, &l.gauge) {
		t.Errorf("it counts as %v, or the link no longer as full", wait)
	}
	if l.pass(4*time.Second, Need{Whole: true}); l.gauge.LastWait() > 0 {
		t.Error("it still counts once the process has stopped saying so")
	}
}

func TestVouchesAloneCanFillTheLinkOfASmallPartition(t *testing.T) {
	l := newLine(1000)
	l.SetSize(1000, 10_000)
	for i := range 50 {
		l.now = l.now.Add(20 * ms)
		l.Vouched(&l.gauge)
		l.Came(l.now, &l.gauge, l.own+time.Duration(i)*5*ms, 0, 0)
	}
	if !l.IsNarrow(l.now, &l.gauge) {
		t.Error("a growing queue goes unnoticed")
	}
}

func TestFullLinkIsRationedUnlessItIsUneven(t *testing.T) {
	for unevenness, want := range map[int]bool{30: true, 600: false} {
		l, random := filled(), rand.New(rand.NewPCG(1, 0))
		for range 60 {
			l.now = l.now.Add(20 * ms)
			l.Came(l.now, &l.gauge, time.Duration(330-unevenness/2+random.IntN(unevenness))*ms, 0, 5)
		}
		if !l.IsFull(l.now, &l.gauge) || l.Rations(l.now, &l.gauge) != want {
			t.Errorf("with waits that differ by up to %d ms, it is not full, or whether it is rationed is not %v", unevenness, want)
		}
	}
}

func TestSlightlyUnevenLinkTakesNoTurnsForLong(t *testing.T) {
	l, random := filled(), rand.New(rand.NewPCG(1, 0))
	if !l.TakesTurns(l.now, &l.gauge) {
		t.Error("a full one takes none")
	}
	for end := l.now.Add(turnsFor); l.now < end; {
		l.now = l.now.Add(50 * ms)
		l.Came(l.now, &l.gauge, l.own+time.Duration(random.IntN(80))*ms, 0, 5)
	}
	if l.TakesTurns(l.now, &l.gauge) {
		t.Error("it still takes turns")
	}
}
