package span_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	seeds     = flag.Uint64("seeds", testtool.Sample(20), "how many seeds each search runs")
)

// exam sends random queries to all the servers for a while, and judges every reply against the truth.
func (s *site) exam(t *testing.T, lasts time.Duration, meanwhile func()) (calls []*call) {
	t.Helper()
	for end := s.now.Add(lasts); s.now < end; s.pass(time.Duration(s.IntN(100)) * tick) {
		meanwhile()
		calls = append(calls, s.ask(1+s.IntN(4), request(s.Rand), 0))
	}
	s.pass(2200 * time.Millisecond)
	for _, p := range s.partitions {
		for _, m := range p.members {
			if m.node.Pending() != 0 {
				t.Errorf("%d rounds have outlived their time", m.node.Pending())
			}
		}
	}
	for _, c := range calls {
		if s.judge(t, c); c.reply == nil && c.fallbacks == nil && !s.barred {
			t.Fatalf("no reply: %v", c)
		}
	}
	return calls
}

func search(t *testing.T, trial func(t *testing.T, seed uint64, s *site)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			trial(t, seed, newSearchedSite(seed))
		})
	}
}

func newSearchedSite(seed uint64) *site {
	s := newSite(seed, 1+int(seed%4))
	s.slowBeats = s.IntN(5)
	s.pass(100 * time.Millisecond)
	return s
}

func demandAnswers(t *testing.T, calls []*call) {
	t.Helper()
	for _, c := range calls {
		if c.reply == nil || c.reply.Status != api.Answer || c.repliedAt > c.due() {
			t.Errorf("needless: %v", c)
		}
	}
}

func TestHealthySiteAnswersEverything(t *testing.T) {
	search(t, func(t *testing.T, _ uint64, s *site) { demandAnswers(t, s.exam(t, 5*time.Second, func() {})) })
}

func TestAnotherReplicaStandsInForASilentOne(t *testing.T) {
	search(t, func(t *testing.T, _ uint64, s *site) {
		s.partitions[1].members[0].deaf, s.loss, s.delay = true, 0.05, 2
		demandAnswers(t, s.exam(t, 3*time.Second, func() {}))
	})
}

func TestQueryWaitsForASilentReplicaOnlyOnce(t *testing.T) {
	for deaf := range 3 {
		s := newSite(1, 2)
		s.partitions[2].members[deaf].deaf = true
		if c := s.ask(1, api.Request{Query: `sum(tenth{station="s1"})`, Accuracy: api.Within(1000), DeadlineMs: 1000}, 0); s.await(t, c).Status != api.Answer || c.repliedAt.Sub(c.sent) >= 80*time.Millisecond {
			t.Error(c, c.repliedAt.Sub(c.sent))
		}
	}
}

func TestNobodyWaitsForAReplicaThatItsServerLacks(t *testing.T) {
	for _, text := range []string{"sum(tenth)", `sum(tenth{station="s1"})`} {
		s := newSite(1, 2)
		for _, m := range s.partitions[2].members {
			m.missing = true
		}
		s.after(1, func() { s.partitions[2].members[2].missing = false })
		if c := s.ask(1, api.Request{Query: text, Accuracy: api.Within(1000), DeadlineMs: 1000}, 0); s.await(t, c).Status != api.Answer || c.repliedAt.Sub(c.sent) >= 40*time.Millisecond {
			t.Error(c, c.repliedAt.Sub(c.sent))
		}
	}
}

func TestQueriesAreNotPassedRoundWhenAllReplicasAreBehind(t *testing.T) {
	s, opens := newSite(1, 2), 0
	for _, m := range s.partitions[2].members {
		m.skips = 60
	}
	s.tap = func(m *deal.Message) {
		if m.Open != nil {
			opens++
		}
	}
	for range 300 {
		s.ask(1, api.Request{Query: `sum(load{station="s1"})`, Accuracy: api.Within(5), DeadlineMs: 1000}, 0)
		s.pass(5 * tick)
	}
	s.pass(time.Second)
	if demandAnswers(t, s.calls); opens > 100 {
		t.Errorf("300 queries that had been passed on caused %d Opens", opens)
	}
}

// moveAStation may leave a partition with none of a question's sensors, or give a question that lay in one partition a second.
// The station's field stays where it was, so it is silent from then on.
func (s *site) moveAStation() {
	moves := map[string]uint64{fmt.Sprint("s", s.IntN(stations)): uint64(1 + s.IntN(len(s.partitions)-1))}
	s.edit(testtool.MustGet(s.catalog.Site().Moved(moves)))
}

func (s *site) editOtherSensors() {
	id := membersOf(testtool.MustGet(s.catalog.Resolve("sum(tenth)", false)))[0][0]
	s.edit(testtool.MustGet(s.catalog.Site().WithOutOfService(id, fmt.Sprint("since ", s.now))))
}

func TestRepliesAreTrueUnderFaultsAndAnswersReturn(t *testing.T) {
	search(t, func(t *testing.T, _ uint64, s *site) {
		s.loss, s.delay = s.Float64()/2, s.IntN(40)
		s.exam(t, 4*time.Second, func() {
			s.partitions[1+s.IntN(len(s.partitions)-1)].members[s.IntN(3)].deaf = s.IntN(2) == 0
			if s.IntN(10) == 0 {
				s.editOtherSensors()
			}
		})
		s.loss, s.delay = 0, 0
		for _, p := range s.partitions {
			p.members[0].deaf = false
		}
		demandAnswers(t, s.exam(t, time.Second, func() {}))
	})
}

func TestEditsOfOtherSensorsRefuseNothing(t *testing.T) {
	search(t, func(t *testing.T, _ uint64, s *site) {
		demandAnswers(t, s.exam(t, 3*time.Second, func() {
			if s.IntN(4) == 0 {
				s.editOtherSensors()
			}
		}))
	})
}

func TestSensorThatMovesCountsOnce(t *testing.T) {
	search(t, func(t *testing.T, _ uint64, s *site) {
		s.exam(t, 2*time.Second, s.moveAStation)
	})
}

func TestQueryThatAnEditSpreadsOverTwoPartitionsCountsBoth(t *testing.T) {
	s := newSite(1, 3)
	c := s.ask(1, api.Request{Query: `sum(load{station=~"s[03]"})`, Accuracy: api.Within(5), SampledAfter: "now", DeadlineMs: 2000}, 0)
	s.edit(testtool.MustGet(s.catalog.Site().Moved(map[string]uint64{"s3": 2})))
	if s.await(t, c).InventoryVersion != 2 {
		t.Error(c)
	}
}

func TestOverlappingRoundsOfOneQuestionAreKeptApart(t *testing.T) {
	s := newSite(1, 4)
	s.delay = 15
	for range 200 {
		s.ask(1, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 1000}, 0)
		s.pass(10 * tick)
	}
	s.pass(time.Second)
	for _, c := range s.calls {
		s.judge(t, c)
	}
	demandAnswers(t, s.calls)
}

func TestDeadPartitionStandsAtItsLimitsAndBecomesUnreachable(t *testing.T) {
	s := newSite(1, 3)
	s.partitions[3].setDeaf(true)
	if first := s.exam(t, 8*time.Second, func() {})[0]; first.reply.Unreachable != 0 {
		t.Errorf("at once, %v", first)
	}
	for _, c := range s.exam(t, 5*time.Second, func() {}) {
		var lost []string
		if own, err := s.catalog.Slice(3).Resolve(c.Query, false); err == nil {
			lost = slices.Concat(membersOf(own)...)
		}
		r := c.reply
		blamed := r.Reason == api.Unreachable && slices.ContainsFunc(r.Blockers, func(id string) bool { return slices.Contains(lost, id) })
		if r.Unreachable != len(lost) || r.Status == api.Refusal && !blamed || c.due().Sub(c.repliedAt) < 500*time.Millisecond {
			t.Errorf("after 5 s, %v at %v", c, c.repliedAt.Sub(c.sent))
		}
	}
}

// A partition whose servers have stopped for a moment is no reason to refuse while there is overtime.
func TestAbsentPartitionIsAwaitedInOvertime(t *testing.T) {
	s := newSite(1, 3)
	s.pass(2 * time.Second)
	s.partitions[3].setDeaf(true)
	s.after(int(170*time.Millisecond/tick), func() { s.partitions[3].setDeaf(false) })
	c := &call{Request: api.Request{Query: "sum(load)", Accuracy: api.Within(500), DeadlineMs: 300}, sent: s.now}
	s.calls = append(s.calls, c)
	s.servers[0].front.Ask(0, node.Ask{Request: c.Request, Left: 160 * time.Millisecond, Overtime: 120 * time.Millisecond})
	if reply := s.await(t, c); reply.Status != api.Answer {
		t.Errorf("after %v got %+v", c.repliedAt.Sub(c.sent), reply)
	}
}

func TestNoReplyLeavesBeforeTheSitesBarrier(t *testing.T) {
	s := newSite(1, 2)
	s.barred = true
	for _, text := range []string{"sum(load)", `sum(load{station="s0"})`} {
		s.ask(1, api.Request{Query: text, Accuracy: api.Within(50), DeadlineMs: 1000}, 0)
	}
	s.pass(1200 * time.Millisecond)
	for _, c := range s.calls {
		if c.reply != nil || c.fallbacks != nil || c.replies != 1 {
			t.Errorf("%v, and %d fallbacks", c, len(c.fallbacks))
		}
	}
}

func TestPartitionDisownsAnotherInventoryOrAnInstantBeforeItsStart(t *testing.T) {
	s := newSite(1, 1)
	m, early := s.partitions[1].members[0], 2*time.Second
	for i, c := range []struct {
		version    uint64
		age, since time.Duration
		void       bool
	}{{1, 0, 0, false}, {2, 0, 0, true}, {1, early, 0, true}, {1, 0, early, true}} {
		var last *deal.Report
		open := &deal.Open{Query: "sum(load)", InventoryVersion: c.version, Deadline: time.Second, Left: time.Second}
		open.Instant = deal.Dating{Age: c.age, Since: c.since, Echo: m.clock().Add(-c.age - c.since)}
		m.node.FromFront(m.clock(), m.clock(), &deal.Message{Round: deal.Round{Number: uint64(i)}, Era: m.node.Era(), Open: open}, nil, func(a *deal.Message) { last = a.Report })
		if s.pass(100 * time.Millisecond); last.Void != c.void {
			t.Errorf("%+v does not hold", c)
		}
	}
}
