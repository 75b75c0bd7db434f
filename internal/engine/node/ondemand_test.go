package node

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	ms      = time.Millisecond
	average = "avg(level)"
	// eachPeriod is the reads a minute if none were on demand.
	eachPeriod = 60 * meterCount
)

func TestReadsFollowWhatIsAsked(t *testing.T) {
	for _, c := range []struct {
		name               string
		lines              int
		trip, gap, timeout time.Duration
		query              string
		accuracy, most     float64
	}{
		{"loose", meterCount, 300 * ms, time.Second, time.Second, average, 2, 40},
		{"tight", meterCount, 300 * ms, time.Second, time.Second, average, 0.35, 260},
		{"max", meterCount, 300 * ms, time.Second, time.Second, "max(level)", 0.35, 40},
		{"topk", meterCount, 300 * ms, time.Second, time.Second, "topk(3, level)", 0.35, 60},
		{"quantile", meterCount, 300 * ms, time.Second, time.Second, "quantile(0.9, level)", 0.35, 100},
		{"round trip of 3 s, topk", meterCount, 3 * time.Second, time.Second, time.Second, "topk(3, level)", 1, 60},
		{"round trip of 3 s, quantile", meterCount, 3 * time.Second, time.Second, time.Second, "quantile(0.9, level)", 2, 100},
		{"count", meterCount, 300 * ms, time.Second, time.Second, "count(level > 45)", 2, 100},
		{"one line", 1, 300 * ms, time.Second, time.Second, average, 2, 50},
		{"one line, seldom", 1, 300 * ms, 30 * time.Second, time.Second, average, 2, 40},
		{"shorter than the round trip", meterCount, 300 * ms, time.Second, 100 * ms, average, 0.35, 400},
		{"round trip of 3 s", meterCount, 3 * time.Second, time.Second, time.Second, average, 2, 60},
		{"round trip of 3 s, max", meterCount, 3 * time.Second, time.Second, time.Second, "max(level)", 1, 40},
		{"round trip of 3 s, seldom", meterCount, 3 * time.Second, time.Minute, time.Second, average, 1, 30},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			m := newMeters(t, c.lines, c.trip)
			m.repeat(max(3, int(40*time.Second/c.gap)), c.gap, c.query, c.accuracy, c.timeout)
			refused, reads := m.repeat(max(4, int(2*time.Minute/c.gap)), c.gap, c.query, c.accuracy, c.timeout)
			if t.Logf("%.0f reads a minute", reads); refused > 0 || reads > c.most {
				t.Errorf("%d were refused, with %.0f reads a minute; want at most %v", refused, reads, c.most)
			}
			if m.longestQueue > 4*time.Second {
				t.Errorf("a request waited %v for its line", m.longestQueue)
			}
			if m.pass(c.gap + 10*time.Second); m.readsDuring(3*time.Minute) > 0 {
				t.Error("the meters are still read, though nobody asks")
			}
		})
	}
}

func TestOneRequestIsOneContactAndServesAllItsPoints(t *testing.T) {
	m := newMeters(t, meterCount, 300*ms)
	if reply := m.ask(`avg(level{id=~"p00[12]"})`, 0.2, time.Second); reply.Status != api.Answer || reply.Cost > 1 || m.reads != 1 {
		t.Errorf("%d reads gave %+v", m.reads, reply)
	}
	m.pass(3 * time.Second)
	reply := m.ask(`avg(level{meter="0"})`, 1, time.Second)
	if reply.Status != api.Answer || m.reads != 1 || m.node.Report(m.now).Probes != 1 {
		t.Errorf("%d reads gave %+v", m.reads, reply)
	}
	if reply.SampleAgeMs < 4300 || reply.SampleAgeMs > 4500 {
		t.Errorf("a value that may have been a period old when it was asked for, 3.35 s ago, is said to be %d ms old", reply.SampleAgeMs)
	}
}

func TestFirstReadCountsForTheQueryThatCausedIt(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	for _, want := range []struct {
		probed int
		why    api.Why
	}{{1, api.WhyProbed}, {0, api.WhyTightEnough}} {
		reply := m.ask(`avg(level{meter="0"})`, 1, time.Second)
		if x := reply.Explain[3]; m.reads != 1 || reply.Probed != want.probed || reply.Cost != float64(want.probed) || x.Why != want.why || x.Probed != (want.probed > 0) {
			t.Errorf("%d reads gave %d probed, a cost of %v and %+v, want %+v", m.reads, reply.Probed, reply.Cost, x, want)
		}
	}
}

// The read is dated to before the station's first frame.
func TestFedNeighbourDoesNotChangeTheAgeOfARead(t *testing.T) {
	age := func(otherRows ...string) int64 {
		m := newMeters(t, meterCount, 20*ms, otherRows...)
		m.age = 2500 * ms
		return m.ask(`avg(level{meter="0"})`, 1, time.Second).SampleAgeMs
	}
	if alone, beside := age(), age("z,yard,warmth,0,100,1,on_demand,z,feed://z"); alone == 0 || beside != alone {
		t.Errorf("it is %d ms old alone, and %d ms beside a fed sensor", alone, beside)
	}
}

func TestAccuracyFinerThanAPeriodAllowsIsRefusedAndCostsNoMoreThanPolling(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	if reply := m.ask(average, 0, time.Second); reply.Reason != api.TooSlow || reply.High-reply.Low > 2*rate*1.1 {
		t.Errorf("got %+v", reply)
	}
	if _, reads := m.repeat(300, 100*ms, average, 0, time.Second); reads > 1.05*eachPeriod {
		t.Errorf("%.0f reads a minute", reads)
	}
	if refused, _ := m.repeat(10, time.Second, average, 2*rate*1.2, time.Second); refused > 1 {
		t.Errorf("an accuracy within reach was refused %d times", refused)
	}
}

func TestLongDeadlineGivesASharedLineTimeForAllItsMeters(t *testing.T) {
	m := newMeters(t, 1, 300*ms)
	for range 2 {
		if reply := m.ask(average, 1, 20*time.Second); reply.Status != api.Answer || reply.Unreachable > 0 {
			t.Errorf("got %+v", reply)
		}
		m.pass(20 * time.Minute)
	}
	if m.reads > 2*meterCount+4 || m.longestQueue > 4*time.Second {
		t.Errorf("%d reads, of which one waited %v", m.reads, m.longestQueue)
	}
}

func TestSensorIsReadBeforeItsLimitsSettleAQuestionAndThenOnceAMinute(t *testing.T) {
	const never = "count(level > 150)"
	m := newMeters(t, meterCount, 300*ms)
	m.offset = 200
	if reply := m.ask(never, 0, time.Second); reply.Status == api.Answer && reply.High == 0 || len(reply.OutOfRange) == 0 {
		t.Errorf("readings beyond the limits gave %+v", reply)
	}
	m.offset = 0
	m.repeat(5, time.Second, never, 0, time.Second)
	if refused, reads := m.repeat(180, time.Second, never, 0, time.Second); refused > 0 || reads < meterCount/2 || reads > meterCount {
		t.Errorf("%d were refused, with %.0f reads a minute", refused, reads)
	}
}

func TestSensorIsOverdueFromAnUnansweredRead(t *testing.T) {
	const first = `avg(level{meter="0"})`
	m := newMeters(t, meterCount, 300*ms)
	m.ask(first, 0.2, time.Second)
	m.dead[0] = true
	m.pass(time.Minute)
	if reply := m.ask(first, 10, time.Second); reply.Status != api.Answer || reply.Unreachable > 0 {
		t.Errorf("with no read needed: %+v", reply)
	}
	if reply := m.ask(first, 1, time.Second); reply.Reason != api.TooSlow || reply.High-reply.Low > 7 {
		t.Errorf("with a read just unanswered: %+v", reply)
	}
	m.pass(4500 * ms)
	if reply := m.ask(first, 10, time.Second); reply.Low > 0 || reply.High < 100 || reply.Unreachable != pointsEach {
		t.Errorf("5 s later: %+v", reply)
	}
	m.pass(10 * time.Second)
	if reads := m.readsDuring(5 * time.Minute); reads > 5 {
		t.Errorf("a dead meter that nobody asks about was tried %d times in five minutes", reads)
	}
	m.dead[0] = false
	if m.pass(time.Minute + time.Second); m.node.Report(m.now).Unreachable > 0 {
		t.Error("the meter is back, but still unreachable")
	}
}

func TestSensorIsOverdueFromTheLossOfItsLink(t *testing.T) {
	m := newMeters(t, meterCount, 300*ms)
	m.ask(average, 1, time.Second)
	m.pass(time.Second)
	m.linkDown = true
	m.pass(6 * time.Second)
	if reply := m.ask(average, 10, time.Second); reply.Low > 0 || reply.High < 100 || reply.Unreachable != meterCount*pointsEach {
		t.Errorf("got %+v", reply)
	}
	m.linkDown = false
	m.pass(3 * time.Second)
	if reply := m.ask(average, 1, time.Second); reply.Status != api.Answer || reply.Unreachable > 0 {
		t.Errorf("once the link is back: %+v", reply)
	}
}

func TestBrokenRateIsNoLongerReliedOn(t *testing.T) {
	const point = `avg(level{id="p000"})`
	m := newMeters(t, meterCount, 300*ms)
	m.ask(point, 0.2, time.Second)
	for _, offset := range []float64{30, 60, 10} {
		m.offset = offset
		m.pass(5 * time.Second)
		reply := m.ask(point, map[bool]float64{true: 0.2, false: 5}[offset == 30], time.Second)
		if live := m.value(0, m.now); reply.Status != api.Answer || !slices.IsSorted([]float64{reply.Low - 2*rate, live, reply.High + 2*rate}) {
			t.Errorf("after a jump to %v: %+v", live, reply)
		}
	}
}

func TestOneFalseReadNeverNarrowsLaterAnswers(t *testing.T) {
	const point = `avg(level{id="p000"})`
	m := newMeters(t, meterCount, 300*ms)
	for _, m.offset = range []float64{0, 30, 0} {
		m.pass(5 * time.Second)
		m.ask(point, 0.2, time.Second)
	}
	// Each reply is checked against the live value.
	if refused, _ := m.repeat(50, 700*ms, point, 5, time.Second); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

func TestSampledAfterReadsADeviceWhoseRateWouldDo(t *testing.T) {
	const point = `avg(level{id="p000"})`
	m := newMeters(t, meterCount, 300*ms)
	m.ask(point, 0.2, time.Second)
	m.pass(100 * ms)
	m.offset = 30
	reply := m.request(api.Request{Query: point, Accuracy: api.Within(5), DeadlineMs: 3000, SampledAfter: "now"})
	if reply.Status != api.Answer || reply.Low < 45 || m.reads > 3 {
		t.Errorf("%d reads gave %+v", m.reads, reply)
	}
}

func TestDeviceIsReadAgainAtOnceIfAnAnswerDependsOnIt(t *testing.T) {
	const point = `avg(level{id="p000"})`
	m := newMeters(t, meterCount, 20*ms)
	// A read leaves the width of about one period, and a third of a period later that is too much.
	if refused, _ := m.repeat(30, 350*ms, point, 2*rate*1.2, 300*ms); refused > 0 {
		t.Errorf("an accuracy within reach was refused %d times", refused)
	}
}

func TestSampledAfterWaitsBeforeItRepeatsAReadThatWasDatedBack(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	m.age = 700 * ms
	reply := m.request(api.Request{Query: `avg(level{id="p000"})`, Accuracy: api.Within(5), DeadlineMs: 10000, SampledAfter: "now"})
	if reply.Status != api.Answer || m.reads > 3 {
		t.Errorf("%d reads gave %+v", m.reads, reply)
	}
}

func TestMarginWidensAReadWithoutAgeingIt(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	const margin = 2 * time.Second
	m.dead[0] = true // Its only reply is the one below, which comes once its period of lag has passed.
	m.inField(1200*ms, func() {
		report := m.points[0].Report(0, m.now.Add(-m.trip-m.requests[0].Period-margin).Sample(wire.LiveSample), m.value(0, m.now))
		report.Margin = uint64(margin / wire.LiveSample)
		m.host.Read(m.now, 0, report, m.trip)
	})
	reply := m.request(api.Request{Query: `avg(level{id="p000"})`, Accuracy: api.Within(5), DeadlineMs: 1500, SampledAfter: "now"})
	if reply.Status != api.Answer || reply.High-reply.Low < 2*rate*margin.Seconds() {
		t.Errorf("it gave %+v", reply)
	}
}

func TestReadThatIsDatedBackStandsAlthoughItsRateIsDistrusted(t *testing.T) {
	const point = `avg(level{id="p000"})`
	m := newMeters(t, meterCount, 20*ms)
	m.age = 3 * time.Second
	for _, m.offset = range []float64{0, 30, 0} {
		m.pass(20 * time.Second)
		m.ask(point, 0.5, time.Second)
	}
	if refused, _ := m.repeat(20, 700*ms, point, 5, time.Second); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

// peerAsks brings another server's request for the first meter, which it made then and dated that far ahead.
func (m *meters) peerAsks(made clock.Time, ahead time.Duration) {
	k := made.Add(ahead).Sample(wire.LiveSample)
	m.node.actOnPeers(evidence.Moment{Earliest: made, Latest: made}, &evidence.Requests{Layout: m.node.store.Layout.ID, Probes: []evidence.ProbeRequest{{From: k, Through: k}}})
}

func TestPeersRequestIsReadIfTheLastReadHasEndedAlthoughItsReplyIsStillOnItsWay(t *testing.T) {
	m := newMeters(t, meterCount, 100*ms)
	m.peerAsks(m.now, 0)
	m.pass(50 * ms)
	m.peerAsks(m.now, 0) // The read under way serves this one.
	for m.busy[0] {
		m.pass(2 * ms)
	}
	m.pass(4 * ms)
	m.peerAsks(m.now, 0)
	if m.pass(time.Second); m.reads != 2 {
		t.Errorf("it made %d reads", m.reads)
	}
}

func TestPeersRequestThatItsReplyHasOvertakenIsNotAwaited(t *testing.T) {
	m := newMeters(t, meterCount, 2*ms)
	made := m.now
	m.peerAsks(made, 0)
	m.pass(40 * ms)
	// Its doubt about the station's clock is longer than the read took.
	if m.peerAsks(made, 30*ms); m.reads != 1 || m.node.store.Probe(0).InFlight {
		t.Errorf("after %d reads it has %+v", m.reads, m.node.store.Probe(0))
	}
}

// withBrokenRate has had the first meter jump.
func withBrokenRate(t *testing.T, trip time.Duration) *meters {
	m := newMeters(t, meterCount, trip)
	for _, m.offset = range []float64{0, 30, 0} {
		m.pass(5 * time.Second)
		m.ask(`avg(level{id="p000"})`, 0.2, 2*time.Second)
	}
	return m
}

func TestReadWithABrokenRateSaysNothingOfAnEarlierInstant(t *testing.T) {
	m := withBrokenRate(t, 400*ms)
	for i := range 40 {
		m.offset = 0
		m.pass(4*time.Second + time.Duration(i)*70*ms)
		jumpsAt := m.now.Add(200 * ms)
		m.after(200*ms, func() { m.offset = 30 })
		reply := m.ask(`avg(level{id="p000"})`, 1, 2*time.Second)
		if instant := clock.Time(reply.InstantMs) * clock.Time(ms); reply.Status != api.Answer || reply.Low > 40 && instant < jumpsAt {
			t.Fatalf("of a jump at %v it says %+v", jumpsAt.Sub(0), reply)
		}
		m.pass(300 * ms)
	}
}

func TestSlowLinkDoesNotMakeAReadWithABrokenRateOutlastItsPeriod(t *testing.T) {
	const text = `avg(level{id="p000"})`
	m := withBrokenRate(t, 20*ms)
	m.downBy = 900 * ms
	if refused, _ := m.repeat(20, 2300*ms, text, 5, 5*time.Second); refused > 0 {
		t.Errorf("%d were refused on a link that is quicker than the period", refused)
	}
	for before := m.reads; m.reads == before; {
		m.pass(ms)
	}
	m.pass(200 * ms)
	m.trip, m.offset = time.Minute, 30
	if reply := m.ask(text, 5, 5*time.Second); reply.High < m.value(0, m.now) {
		t.Errorf("got %+v", reply)
	}
}

func TestBrokenRateDoesNotBoundTheAgeOfARead(t *testing.T) {
	m := withBrokenRate(t, 20*ms)
	m.age = 10 * time.Second
	m.pass(3 * time.Second)
	if reply := m.ask(`avg(level{id="p000"})`, 5, time.Second); reply.Low > 0 || reply.High < 100 {
		t.Errorf("got %+v", reply)
	}
	m.age = 0
	if refused, _ := m.repeat(5, time.Second, `avg(level{id="p000"})`, 5, time.Second); refused > 0 {
		t.Errorf("%d were refused once it was fresh", refused)
	}
}

// send does not wait for the reply.
func (m *meters) send(request api.Request) (ticket uint64) {
	m.tickets++
	m.node.Ask(m.now, m.tickets, Ask{Request: request, Left: time.Duration(request.DeadlineMs-request.SpentMs) * ms * 9 / 10})
	return m.tickets
}

func TestVerdictByLimitsNeverComesBeforeTheFirstRead(t *testing.T) {
	for name, c := range map[string]struct {
		beside            bool
		deadlineMs, spent int
	}{"alone": {false, 2000, 0}, "beside another question": {true, 2000, 0}, "in a second try": {false, 2000, 1100}, "with little time": {false, 200, 0}} {
		m := newMeters(t, meterCount, 500*ms)
		if m.offset = 200; c.beside {
			m.send(api.Request{Query: `max(level{meter="0"})`, Accuracy: api.Within(1), DeadlineMs: c.deadlineMs})
			m.pass(100 * ms)
		}
		ticket := m.send(api.Request{Query: `max(level{meter="0"}) > 150`, DeadlineMs: c.deadlineMs, SpentMs: c.spent})
		if m.pass(2 * time.Second); m.replies[ticket].Verdict != api.Unknown {
			t.Errorf("%s: got %+v", name, m.replies[ticket])
		}
		m.offset = 0
		m.ask(`max(level{meter="1"})`, 1, 2*time.Second)
		if reply := m.request(api.Request{Query: `max(level{meter="1"}) > 150`, DeadlineMs: c.deadlineMs}); reply.Verdict != api.No {
			t.Errorf("%s: a meter that has been read gave %+v", name, reply)
		}
	}
}

func TestLimitsOfAnUnreadSensorDoNotCompleteADecision(t *testing.T) {
	m := newMeters(t, meterCount, 100*ms)
	m.ask(`sum(level{id="p000"})`, 1, time.Second)
	m.offset = 200
	if reply := m.request(api.Request{Query: `sum(level{id=~"p000|p010"}) > 150`, DeadlineMs: 1000}); reply.Verdict == api.No {
		t.Errorf("got %+v", reply)
	}
}

func TestWaitingQueryDropsARateThatBreaksMeanwhile(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	before := m.ask(`sum(level{id=~"p0[0-3]."})`, 10, time.Second)
	m.offset, m.trip = 30, 1500*ms
	m.pass(3 * time.Second)
	m.node.store.Sensor(40).Lag = m.trip / 2
	ticket := m.send(api.Request{Query: `sum(level{id=~"p0[0-3].|p040"})`, Accuracy: api.Within(50), DeadlineMs: 5000})
	m.pass(200 * ms)
	m.trip = 20 * ms
	m.ask(`avg(level{id="p000"})`, 0.2, time.Second)
	m.pass(5 * time.Second)
	if reply := m.replies[ticket]; reply.Status != api.Answer || reply.High < before.Low+pointsEach*m.offset {
		t.Errorf("a whole meter is known to have jumped since %v, but it is now %v to %v", before.Low, reply.Low, reply.High)
	}
}

func TestLaterReadDoesNotUndoAWaitingQuery(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	m.ask(`sum(level{id="p000"})`, 1, time.Second)
	at := evidence.Instant{At: m.now}
	width := func() float64 {
		view := m.node.store.View(0, at)
		have, _, _ := view.At(0)
		return have.Width()
	}
	before := width()
	if m.repeat(5, time.Second, `sum(level{id="p000"})`, 0, time.Second); width() > 1.1*before {
		t.Errorf("the width at one instant went from %v to %v", before, width())
	}
}

func TestAgeOfAReadCountsFromWhenItWasAskedFor(t *testing.T) {
	for _, text := range []string{`sum(level{id="p000"})`, `count(level{id="p000"} > 30)`} {
		m := newMeters(t, meterCount, 800*ms)
		m.ask(text, 0.5, 5*time.Second)
		m.pass(5 * time.Minute)
		m.trip = 2 * time.Second
		if reply := m.ask(text, 0.5, 10*time.Second); reply.Status != api.Answer || reply.SampleAgeMs < 2000 {
			t.Errorf("got %+v", reply)
		}
	}
}

func TestSensorOutsideItsLimitsIsFollowedUntilItIsBack(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	over := api.Request{Query: `max(level{id="p000"}) > 300`, DeadlineMs: 1000}
	m.offset = 100
	m.request(over)
	m.offset = 400
	m.pass(2 * time.Second)
	if reply := m.request(over); reply.Verdict == api.No {
		t.Errorf("got %+v", reply)
	}
	m.offset = 0
	if m.pass(3 * time.Second); m.readsDuring(time.Minute) > 0 {
		t.Error("it is still read, although it is back")
	}
}

func TestFirstReadIsAwaitedAlthoughItsStationTakesItForSilent(t *testing.T) {
	m := newMeters(t, meterCount, 3*time.Second)
	m.offset = 200
	ticket := m.send(api.Request{Query: `max(level{meter="0"}) > 150`, DeadlineMs: 10000})
	m.pass(100 * ms)
	m.trip = 20 * ms
	m.repeat(8, 500*ms, `sum(level{meter="1"})`, 0, 400*ms)
	if reply := m.replies[ticket]; reply == nil || reply.Verdict != api.Unknown {
		t.Errorf("got %+v", reply)
	}
}

func TestFirstReadsKeepToABudget(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	for ticket, request := range []api.Request{{Query: "sum(level)", Accuracy: api.Within(100)}, {Query: "max(level) > 150"}} {
		request.DeadlineMs = 1000
		m.node.Ask(m.now, uint64(100+ticket), Ask{Request: request, Left: 900 * ms, Client: "frugal", Budget: 0.3})
		if m.pass(time.Second); m.reads > 3 || m.replies[uint64(100+ticket)].Status != api.Refusal {
			t.Errorf("%d reads gave %+v", m.reads, m.replies[uint64(100+ticket)])
		}
	}
	if reply := m.request(api.Request{Query: "max(level) > 150", DeadlineMs: 1000}); reply.Verdict != api.No || m.reads != meterCount {
		t.Errorf("without a budget, %d reads gave %+v", m.reads, reply)
	}
}
