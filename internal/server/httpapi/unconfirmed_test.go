package httpapi

import (
	"math"
	"net/http"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
)

func TestUnconfirmedInventoryBlamesNoQueryAndBoundsNoValue(t *testing.T) {
	h, engine := newHandlerOf(t, nil, "id,quantity,min,max,feeder\na,load,0,10,1\n")
	for _, ready := range []bool{true, false} {
		reason := api.Overloaded
		if engine.changing.Store(true); !ready {
			reason = api.NoQuorum
			engine.leader.Store(0)
		}
		for text, want := range map[string]int{`sum(flow)`: 503, `sum(load{line=\"1\"})`: 503, `sum(load{feeder=\"2\"})`: 503, `sum(load`: 400} {
			if got := exchange(t, h, "POST /v1/query", `{"query":"`+text+`","accuracy":1,"deadline_ms":20}`, nil); got != want {
				t.Errorf("%s: status %d", text, got)
			}
		}
		var reply api.Reply
		exchange(t, h, "POST /v1/query", `{"query":"sum(load) by (feeder) > 50","deadline_ms":20}`, &reply)
		if reply.Reason != reason || reply.Verdict != api.Unknown || reply.Low != -math.MaxFloat64 || reply.High != math.MaxFloat64 || reply.Groups != nil {
			t.Errorf("got %+v", reply)
		}
	}
	if got := exchange(t, h, "GET /v1/catalog", "", nil); got != http.StatusServiceUnavailable {
		t.Errorf("the catalog has status %d", got)
	}
}

func TestShedLinesLoseTheirBoundsWithTheMajority(t *testing.T) {
	h, engine := newHandler(t, nil)
	s := &stream{Handler: h}
	shed := func() string {
		known := s.refusalCache.find(h.refusalBasis(), []byte(goodQuery))
		if known == nil {
			q := activeQuery{request: api.Request{Query: "sum(load)", Accuracy: api.Within(1), DeadlineMs: 20}, who: local, conn: new(connection), received: clock.Now()}
			var err error
			if known, err = s.cacheRefusal(q, []byte(goodQuery)); err != nil {
				t.Fatal(err)
			}
		}
		return string(known.refusal)
	}
	before := shed()
	engine.leader.Store(0)
	if after := shed(); !strings.Contains(before, `"overloaded","low":0,"high":30`) || !strings.Contains(after, `"no_quorum","low":-1.79`) {
		t.Errorf("got %s, and then %s", before, after)
	}
}

func TestRemovedServerServesNoTokenOfItsRegistry(t *testing.T) {
	h, engine := newHandler(t, nil)
	var added struct{ Token string }
	exchange(t, h, "POST /v1/tokens", `{"name":"contractor","role":"admin"}`, &added)
	h.IsSiteAdmin = func(secret string) bool { return secret == "first" }
	for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		for _, line := range []string{"GET /readyz", "POST /v1/query", "GET /v1/backup", "GET /v1/inventory?allow_stale=true"} {
			if got := exchange(t, h, line, goodQuery, nil, "Authorization", "Bearer "+added.Token); got != want {
				t.Errorf("%s: status %d, want %d", line, got, want)
			}
		}
		engine.removed.Store(true)
	}
	var reply api.Reply
	engine.asked = func(uint64) { t.Error("the engine was asked") }
	if exchange(t, h, "POST /v1/query", goodQuery, &reply, "Authorization", "Bearer first"); reply.Reason != api.NoQuorum || !reply.Unbounded() {
		t.Errorf("the first administrator got %+v", reply)
	}
}
