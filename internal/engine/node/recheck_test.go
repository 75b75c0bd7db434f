package node

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/api"
)

// askPaying waits for the deadline of a second. A budget of zero is no limit.
func (m *meters) askPaying(request api.Request, budget float64) *api.Reply {
	m.tickets++
	request.DeadlineMs = 1000
	m.node.Ask(m.now, m.tickets, Ask{Request: request, Left: 900 * ms, Client: "payer", Budget: budget})
	m.pass(time.Second)
	return m.replies[m.tickets]
}

func TestLimitThatEntersAReplyIsCheckedEachMinute(t *testing.T) {
	for _, text := range []string{`max(level{id="p009"})`, `min(level{id="p009"})`, `sum(level{id="p009"})`, `quantile(0.5, level{id="p009"})`, `sum(level{id="p009"}) > 50`} {
		for _, budget := range []float64{0, 1000} {
			m, request := newMeters(t, meterCount, 20*ms), api.Request{Query: text, Accuracy: api.Within(30)}
			m.offset = 75
			reply := m.askPaying(request, budget)
			m.offset = 200
			for range 62 {
				reply = m.askPaying(request, budget)
			}
			if reply.High < 200 {
				t.Errorf("%s with a budget of %v is still %v to %v", text, budget, reply.Low, reply.High)
			}
		}
	}
}

func TestVerdictOnNewSamplesNeedsANewRead(t *testing.T) {
	for _, trip := range []time.Duration{20 * ms, 4 * time.Second} {
		m, over := newMeters(t, meterCount, 20*ms), api.Request{Query: `max(level{id="p000"}) > 150`, DeadlineMs: 4000, SampledAfter: "now"}
		for range 2 {
			if reply := m.request(over); reply.Verdict != api.No {
				t.Errorf("within its limits, got %+v", reply)
			}
		}
		m.offset, m.trip = 200, trip
		if reply := m.request(over); reply.Verdict == api.No {
			t.Errorf("with reads of %v, got %+v", trip, reply)
		}
	}
}

func TestBadFirstReadSettlesNoVerdict(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	m.offset = math.NaN()
	for range 10 {
		if reply := m.askPaying(api.Request{Query: `max(level{id="p000"}) > 150`}, 0); reply.Verdict == api.No {
			t.Fatalf("got %+v", reply)
		}
		m.offset = 200
	}
}

func TestMeterThatAlwaysReadsBadlyIsGivenUp(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	m.offset = math.NaN()
	for second := range 300 {
		if reply := m.askPaying(api.Request{Query: `max(level{id="p000"}) > 150`}, 0); second > 5 && reply.Verdict != api.No {
			t.Fatalf("after %d s, got %+v", second, reply)
		}
	}
	if m.reads > 15 {
		t.Errorf("%d reads", m.reads)
	}
}

func TestBadReadBlindsABudgetOnlyBriefly(t *testing.T) {
	m, sum := newMeters(t, meterCount, 20*ms), api.Request{Query: `sum(level{id="p000"})`, Accuracy: api.Within(5)}
	m.offset = math.NaN()
	reply := m.askPaying(sum, 1)
	m.offset = 0
	for range 5 {
		reply = m.askPaying(sum, 1)
	}
	if reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}

func TestExtremeThatWasJustReadLeavesAReachablePart(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	m.dead[2] = true
	m.repeat(8, time.Second, `min(level{id=~"p0[0-2]0"})`, 1, time.Second)
	m.pass(30 * time.Second)
	m.age = 20 * time.Second
	m.ask(`sum(level{id="p000"})`, 0.5, time.Second)
	m.age = 0
	if reply := m.ask(`min(level{id=~"p0[0-2]0"})`, 0.5, time.Second); reply.Reachable == nil {
		t.Errorf("got %+v", reply)
	}
}

func TestSmallBudgetChecksEveryLimitInTurn(t *testing.T) {
	m, over := newMeters(t, meterCount, 20*ms), api.Request{Query: "max(level) > 150", DeadlineMs: 1000}
	m.request(over)
	began := m.now
	for range 5 {
		m.pass(70 * time.Second)
		m.askPaying(over, 0.5)
	}
	for meter := range meterCount {
		if m.node.store.Probe(int32(meter*pointsEach)).SentAt < began {
			t.Errorf("meter %d was never read again", meter)
		}
	}
}

func TestReadDatedBeforeTheFloorIsRepeated(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	m.age = 400 * ms
	if reply := m.request(api.Request{Query: `max(level{id="p000"}) > 150`, DeadlineMs: 3000, SampledAfter: "now"}); reply.Verdict != api.No || m.reads > 4 {
		t.Errorf("%d reads gave %+v", m.reads, reply)
	}
}

func TestCountOnNewSamplesAwaitsItsReadLateInTheDeadline(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	m.ask(`sum(level{id="p000"})`, 1, time.Second)
	m.offset = 200
	if reply := m.request(api.Request{Query: `count(level{id="p000"} > 150)`, DeadlineMs: 2000, SampledAfter: "now"}); reply.High < 1 {
		t.Errorf("got %+v", reply)
	}
}

func TestBadMetersThatBlockNothingLeaveABudgetItsSavings(t *testing.T) {
	m, loose := newMeters(t, meterCount, 20*ms), api.Request{Query: "sum(level)", Accuracy: api.Within(15000)}
	m.ask(`sum(level{id=~"p1.."})`, 50, time.Second)
	m.offset = math.NaN()
	m.ask(`sum(level{id=~"p0.."})`, 50, time.Second)
	for range 10 {
		m.askPaying(loose, 1)
	}
	m.offset = 0
	if reply := m.askPaying(api.Request{Query: `sum(level{id=~"p1[0-3]0"})`, Accuracy: api.Within(1)}, 1); reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}

func TestDecisionAwaitsNoReadThatItsBudgetDenies(t *testing.T) {
	m, over := newMeters(t, meterCount, 20*ms), api.Request{Query: "max(level) > 150", DeadlineMs: 1000}
	m.request(over)
	m.pass(70 * time.Second)
	m.node.Ask(m.now, 100, Ask{Request: over, Left: 900 * ms, Client: "payer", Budget: 0.3})
	if m.pass(200 * ms); m.replies[100] == nil {
		t.Error("it still waits")
	}
}

func TestLimitThatSettlesOneSideOfARangeIsChecked(t *testing.T) {
	for _, budget := range []float64{0, 0.15} {
		m, outside := newMeters(t, meterCount, 20*ms), api.Request{Query: `count(level{id="p009"} < 20 or > 150) > 0`}
		m.offset = 75
		reply := m.askPaying(outside, 0)
		if reply.Verdict != api.No {
			t.Fatalf("within its limits, got %+v", reply)
		}
		m.offset = 200
		for range 67 {
			reply = m.askPaying(outside, budget)
		}
		if reply.Verdict == api.No {
			t.Errorf("with a budget of %v, got %+v", budget, reply)
		}
	}
}

func TestIntervalDoesNotKeepAVerdictFromItsCheck(t *testing.T) {
	const sum, budget = `sum(level{id=~"p00[09]"})`, 0.15
	m, figure := newMeters(t, meterCount, 20*ms), api.Request{Query: sum, Accuracy: api.Within(150), DeadlineMs: 1000}
	m.offset = 75
	reply := m.askPaying(api.Request{Query: sum + " > 100"}, 0)
	m.offset = 200
	for range 67 {
		m.tickets++
		m.node.Ask(m.now, m.tickets, Ask{Request: figure, Left: 900 * ms, Client: "payer", Budget: budget})
		reply = m.askPaying(api.Request{Query: sum + " > 100"}, budget)
	}
	if reply.High < 400 {
		t.Errorf("got %+v", reply)
	}
}
