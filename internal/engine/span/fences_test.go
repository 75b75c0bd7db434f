package span

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

// The reports come before the site's barrier, and that brings a fence.
func TestReportsFromBeforeAFenceAreNotUsed(t *testing.T) {
	for _, fences := range []deal.Fences{nil, {0, 7}} {
		s := newScript(2)
		a := s.ask("sum(load)", 1000)
		for _, open := range s.step() {
			s.report(open, &deal.Report{Number: 1, InventoryVersion: 1, Idle: true, Groups: []deal.Group{{Total: tally.Total{Tally: a.Empty(), Sensors: 1}}}})
		}
		site := s.vantage()
		site.Fences = fences
		if s.Tick(s.now, site); (s.answered == 0) != (fences != nil) {
			t.Errorf("with the fences %v, %d were answered", fences, s.answered)
		}
	}
}

func TestRelayedReplyFromBeforeAFenceIsNotUsed(t *testing.T) {
	for _, fences := range []deal.Fences{nil, {0, 7}} {
		s := newScript(2)
		r, site := NewRelay(2, 1, s), s.vantage()
		site.Confirmed.At = -clock.Never
		r.Tick(s.now, site)
		q := &Query{Request: api.Request{Query: `sum(load{station="s0"})`}, Deadline: waiting.In(s.now, time.Second, 0), Met: site, Floor: clock.Never}
		q.Follow(site, testtool.MustGet(s.catalog.Resolve(q.Request.Query, false)), nil)
		r.Ask(s.now, q)
		r.Take(s.now, 1, &deal.Message{Partition: 1, Round: s.sent[0].Round, Reply: &deal.Reply{Final: true, Reply: &api.Reply{Status: api.Answer, InventoryVersion: 1}}})
		site = s.vantage()
		site.Fences = fences
		if r.Tick(s.now, site); (s.answered == 0) != (fences != nil) {
			t.Errorf("with the fences %v, %d were answered", fences, s.answered)
		}
	}
}
