package server

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPatchIsInForceOnEveryServerAndOutlivesThem(t *testing.T) {
	s := newSite(t, 3, false)
	s.startField()
	check := func(want int) {
		t.Helper()
		for n := range s.configs {
			var reply api.Reply
			s.do(n, "POST /v1/query", `{"query":"sum(load{feeder=\"2\"})","accuracy":1,"deadline_ms":5000}`, &reply)
			if reply.Sensors != want || reply.Status != api.Answer {
				t.Errorf("server %d gave %+v, want an answer over %d sensors", n, reply, want)
			}
		}
	}
	s.do(s.follower(), "PATCH /v1/inventory?dry_run=true", "id,feeder\na,2\n", nil)
	check(1)
	var applied admin.Applied
	s.do(s.follower(), "PATCH /v1/inventory", "id,feeder\na,2\n", &applied)
	if applied.InventoryVersion != 2 || applied.Sensors != 3 || len(applied.Changes.Edited) != 1 {
		t.Errorf("got %+v", applied)
	}
	check(2)
	s.do(1, "PATCH /v1/inventory", "id,feeder,max\nb,2,30\n", nil)
	check(3)
	before := s.export()
	for n := range s.configs {
		s.stops[n]()
	}
	for n := range s.configs {
		s.start(n)
	}
	s.awaitReady(1)
	if after := s.export(); after != before {
		t.Errorf("a restart changed\n%s to\n%s", before, after)
	}
}

func TestPatchSentJustAfterTheLeaderIsLostIsMade(t *testing.T) {
	s := newSite(t, 3, false, func(c *Config) { c.Sandbox = &url.URL{Scheme: "http", Host: c.HTTP} })
	leader, follower := s.status(1).Leader, s.follower()
	s.do(leader, "POST /sandbox/isolate?on=true", "", nil)
	var applied admin.Applied
	s.do(follower, "PATCH /v1/inventory", "id,feeder\na,2\n", &applied)
	if applied.InventoryVersion != 2 || !slices.Equal(applied.Unconfirmed, []int{leader}) {
		t.Errorf("got %+v", applied)
	}
}

func TestOperatorChangesOnlyLabelsAndMarks(t *testing.T) {
	s := newSite(t, 3, true)
	clientWith := func(role string) operator {
		var issued admin.IssuedToken
		s.do(1, "POST /v1/tokens", `{"name":"a-`+role+`","role":"`+role+`"}`, &issued)
		return operator{s, s.connect(issued.Secret)}
	}
	reader, shift := clientWith("reader"), clientWith("operator")
	for _, c := range []struct {
		who              operator
		line, body, code string
	}{
		{reader, "PATCH /v1/inventory", "id,feeder\na,2\n", "forbidden"},
		{reader, "PUT /v1/out-of-service/a", `{"reason":"flooded"}`, "forbidden"},
		{shift, "PATCH /v1/inventory", "id,feeder,max\na,2,99\n", "forbidden"},
		{shift, "PATCH /v1/inventory", "id,station\na,south\n", "forbidden"},
		{shift, "PATCH /v1/inventory", "id,source\na,modbus://meter/input/1?type=int16\n", "forbidden"},
		{shift, "PUT /v1/inventory", sensorsCSV, "forbidden"},
		{shift, "POST /v1/tokens", `{"name":"mine","role":"admin"}`, "forbidden"},
		{shift, "GET /v1/backup", "", "forbidden"},
		{shift, "GET /v1/status", "", ""},
		{shift, "PATCH /v1/inventory", "id,feeder,max,out_of_service\na,2,10,meter swap\n", ""},
		{shift, "PUT /v1/out-of-service/b", `{"reason":"flooded"}`, ""},
		{shift, "DELETE /v1/out-of-service/b", "", ""},
	} {
		before := s.export()
		err := s.callServer(c.who.client, s.follower(), c.line, c.body, nil)
		if c.code == "" && err != nil || c.code != "" && (codeOf(err) != c.code || s.export() != before) {
			t.Errorf("%s %q gave %v", c.line, c.body, err)
		}
	}
	if got := s.export(); !strings.Contains(got, "meter swap,2") {
		t.Errorf("got\n%s", got)
	}
}

func TestPatchNeitherUndoesNorIsUndone(t *testing.T) {
	s := newSite(t, 1, false)
	anyone, old := operator{s, s.admin}, s.export()
	s.do(1, "PATCH /v1/inventory", "id,feeder\na,2\n", nil)
	anyone.isRefused(sensorsCSV, `feeder of sensor "a"`)
	anyone.isRefused(old, `feeder of sensor "a"`)
	if err := s.callServer(s.admin, 1, "PATCH /v1/inventory", withMax(old, "a", 20), nil); codeOf(err) != "conflict" {
		t.Errorf("a stale row of an export gave %v", err)
	}
	testtool.Must(t, s.callServer(s.admin, 1, "PATCH /v1/inventory", withMax(without(old, "a"), "b", 20), nil))
}
