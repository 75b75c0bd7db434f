package planner

import (
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestCostlySelectorThatWaitsAcrossAChangeIsFoundAwayFromThePlanner(t *testing.T) {
	text := "sum(load{id!~`" + strings.Repeat(`\w`, 200) + "`})"
	b := newBench(t, within(5))
	ask := Ask{Request: request(text, 50, 1000), Left: 965 * ms}
	testtool.MustGet(ask.Resolve(b.catalog))
	b.Ask(b.now, 1, ask, clock.Never)
	next := query.NewCatalog(b.catalog.Inventory())
	b.Use(b.now, next, b.store)
	if b.runUntil(1600 * ms); next.Remembers(text, false) || len(b.wanted) != 1 || len(b.replies) > 0 {
		t.Fatalf("the planner found the sensors itself, or asked for %q", b.wanted)
	}
	testtool.MustGet(next.Resolve(text, false))
	if b.runUntil(2500 * ms); len(b.replies) != 1 || b.replies[0].Status != api.Answer || b.Pending() != 0 {
		t.Errorf("the replies are %+v", b.replies)
	}
}
