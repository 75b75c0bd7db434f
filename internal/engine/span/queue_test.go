package span

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

// mill is a coordinator whose two partitions share a core, and read their rounds in the order of arrival.
type mill struct {
	*script
	*rand.Rand
	// A partition's report takes about work of the core, and then delay more. The core is busy until freeAt.
	work, delay time.Duration
	freeAt      clock.Time
	due         map[clock.Time][]*deal.Message
	questions   []*query.Question
	// Queries are counted if they arrive from countFrom on.
	countFrom      clock.Time
	asked, answers map[deal.Caller]int
	next           int
}

var flooder, sibling, stranger = deal.Caller{Client: "a", Name: "flood"}, deal.Caller{Client: "a", Name: "other"}, deal.Caller{Client: "b"}

func newMill(seed uint64, work, delay time.Duration) *mill {
	m := &mill{
		script: newScript(2), Rand: rand.New(rand.NewPCG(seed, 0)), work: work, delay: delay,
		due: map[clock.Time][]*deal.Message{}, asked: map[deal.Caller]int{}, answers: map[deal.Caller]int{},
	}
	m.server = m
	for i := range 2000 {
		m.questions = append(m.questions, testtool.MustGet(m.catalog.Resolve(fmt.Sprintf("count(load > 1.%04d)", i), false)))
	}
	return m
}

func (m *mill) Reply(q *Query, r *api.Reply, _ clock.Time) {
	if r != nil && r.Status == api.Answer && q.Arrived >= m.countFrom {
		m.answers[q.Caller]++
	}
}

// askNew asks a question that no open round has.
func (m *mill) askNew(caller deal.Caller, deadlineMs int) {
	q := &Query{Request: api.Request{Accuracy: api.Within(0), DeadlineMs: deadlineMs}, Caller: caller, Arrived: m.now, Met: m.vantage(), Floor: clock.Never}
	q.Deadline, m.next = waiting.In(m.now, q.deadline(), 0), m.next+1
	q.Follow(q.Met, m.questions[m.next%len(m.questions)], nil)
	if m.Ask(q); m.now >= m.countFrom {
		m.asked[caller]++
	}
}

func (m *mill) pass(d time.Duration, each func()) {
	for range d / time.Millisecond {
		each()
		for _, open := range m.step() {
			if open.Open == nil {
				m.report(open, nil)
				continue
			}
			m.freeAt = max(m.freeAt, m.now).Add(m.work/2 + time.Duration(m.Int64N(int64(m.work))))
			at := clock.Time(time.Duration(m.freeAt.Add(m.delay + time.Millisecond)).Truncate(time.Millisecond))
			m.due[at] = append(m.due[at], open)
			m.report(open, nil)
		}
		for _, open := range m.due[m.now] {
			total := tally.Total{Tally: tally.ArithmeticOf(m.questions[0]).Empty(), Sensors: 1}
			m.report(open, &deal.Report{Number: 1, InventoryVersion: 1, Idle: true, Took: m.work, Groups: []deal.Group{{Total: total}}})
		}
		delete(m.due, m.now)
	}
}

// offer has a caller ask at random, so many times a second, for one millisecond.
func (m *mill) offer(caller deal.Caller, rate float64, deadlineMs int) {
	for range int(rate/1000 + m.Float64()) {
		m.askNew(caller, deadlineMs)
	}
}

func (m *mill) drain(t *testing.T) {
	t.Helper()
	if m.pass(2*time.Second, func() {}); m.Busy() || m.queue.unread.work != 0 || len(m.queue.unread.parts)+len(m.flowOf) > 0 {
		t.Errorf("the queue still has %+v, and %d flows", m.queue.unread, len(m.flowOf))
	}
}

func TestAnswersLevelOffUnderAFloodAndOthersKeepTheirs(t *testing.T) {
	// Nothing tells the coordinator that these can read 100 and 400 rounds a second.
	for seed, work := range []time.Duration{5 * time.Millisecond, 1250 * time.Microsecond} {
		capacity := float64(time.Second / (2 * work))
		for _, times := range []float64{0.5, 2, 5, 10} {
			m := newMill(uint64(seed), work, 4*time.Millisecond)
			const warmUp = time.Second
			m.countFrom = clock.Time(warmUp)
			m.pass(warmUp+2*time.Second, func() {
				m.offer(flooder, times*capacity, 400)
				m.offer(sibling, capacity/20, 200)
				m.offer(stranger, capacity/20, 200)
			})
			m.drain(t)
			rate := float64(m.answers[flooder]+m.answers[sibling]+m.answers[stranger]) / 2
			if rate < 0.9*min(times, 1)*capacity || m.answers[sibling] < m.asked[sibling] || m.answers[stranger] < m.asked[stranger] {
				t.Errorf("at %v times %v a second, %v were answered: %v of %v", times, capacity, rate, m.answers, m.asked)
			}
		}
	}
}

func TestCrowdsThatDrainAreNotHeldBack(t *testing.T) {
	m := newMill(1, 250*time.Microsecond, 4*time.Millisecond)
	for range 3 {
		for range 500 {
			m.askNew(flooder, 300)
		}
		m.pass(time.Second, func() {})
	}
	if m.drain(t); m.answers[flooder] != 1500 {
		t.Errorf("%d of 1500 were answered", m.answers[flooder])
	}
}

func TestSlownessThatNoBoundCouldMendCostsNoAnswers(t *testing.T) {
	m := newMill(1, 50*time.Microsecond, 100*time.Millisecond)
	m.pass(4*time.Second, func() { m.offer(flooder, 300, 1000) })
	if m.drain(t); m.answers[flooder] != m.asked[flooder] {
		t.Errorf("%d of %d were answered", m.answers[flooder], m.asked[flooder])
	}
}

func TestCrowdsDoNotKeepTheBoundThatAFloodBrought(t *testing.T) {
	m := newMill(1, 250*time.Microsecond, 4*time.Millisecond)
	m.countFrom = clock.Time(2*time.Second + time.Second/2)
	m.pass(2*time.Second, func() { m.offer(flooder, 3000, 400) })
	for range 8 {
		m.pass(900*time.Millisecond, func() {})
		for range 500 {
			m.askNew(flooder, 300)
		}
	}
	if m.drain(t); m.answers[flooder] != 4000 {
		t.Errorf("%d of 4000 were answered", m.answers[flooder])
	}
}

func TestShortDeadlinesOfOneCallerPassItsLongOnes(t *testing.T) {
	m := newMill(1, time.Millisecond, 4*time.Millisecond)
	m.askNew(flooder, 200)
	m.pass(200*time.Millisecond, func() {})
	for range 500 {
		m.askNew(flooder, 5000)
	}
	m.pass(2*time.Second, func() { m.offer(flooder, 50, 200) })
	if m.drain(t); m.answers[flooder] != m.asked[flooder] {
		t.Errorf("%d of %d were answered", m.answers[flooder], m.asked[flooder])
	}
}

func TestQueryWithTooLittleTimeLeftOpensNoRound(t *testing.T) {
	for left, opens := range map[time.Duration]int{5 * time.Millisecond: 0, 50 * time.Millisecond: 2} {
		m := newMill(1, 10*time.Millisecond, 0)
		m.askNew(flooder, 200)
		m.pass(200*time.Millisecond, func() {})
		m.askNew(flooder, 200)
		m.arrivals[0].Deadline = waiting.In(m.now, left, 0)
		if sent := len(m.step()); sent != opens || m.Busy() != (opens > 0) {
			t.Errorf("with %v left for 20 ms of work, %d partitions were asked", left, sent)
		}
	}
}

func TestOnlyTheWorkThatWouldBeAheadCountsAgainstARound(t *testing.T) {
	const ms = time.Millisecond
	var all account
	for range 10 {
		all.add(1, 10*ms, "a", "flood")
	}
	for _, c := range []struct {
		owner, name string
		work, done  time.Duration
	}{{"a", "flood", 10 * ms, 110 * ms}, {"a", "flood", ms, 11 * ms}, {"a", "other", 10 * ms, 20 * ms}, {"b", "", 10 * ms, 20 * ms}, {"b", "", 500 * ms, 600 * ms}} {
		if done := all.doneBy(c.work, c.owner, c.name); done != c.done {
			t.Errorf("%+v would be done after %v", c, done)
		}
	}
}

func TestThousandsOfLongDeadlinesAreAnsweredAFewHundredAtATime(t *testing.T) {
	const crowd = 3000
	m := newMill(1, time.Millisecond, 0)
	for range crowd {
		for caller, deadlineMs := range map[deal.Caller]int{flooder: 60_000, stranger: 500} {
			m.next = 0 // All ask the same.
			m.askNew(caller, deadlineMs)
		}
	}
	before, most := map[deal.Caller]int{}, map[deal.Caller]int{}
	m.pass(100*time.Millisecond, func() {
		for caller, answers := range m.answers {
			before[caller], most[caller] = answers, max(most[caller], answers-before[caller])
		}
	})
	if m.answers[flooder] != crowd || most[flooder] > mostUnhurried || most[stranger] != crowd {
		t.Errorf("the answers were %v, and the most in one tick %v", m.answers, most)
	}
	m.drain(t)
}
