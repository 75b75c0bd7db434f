package httpapi

import (
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
)

func TestUnbegunRefusalHoldsAReadingOutsideTheLimits(t *testing.T) {
	h, engine := newHandlerOf(t, nil, "id,quantity,min,max\nhot,load,0,100\n")
	before := h.Queries.desk.Grounds(clock.Now(), 0)
	engine.stretched.Store(query.NewStretched(engine.catalog.Inventory(), []inventory.Excursion{{ID: "hot", Reading: 150}}))
	var reply api.Reply
	exchange(t, h, "POST /v1/query", `{"query":"max(load)","accuracy":1,"deadline_ms":20}`, &reply)
	if reply.Reason != api.Overloaded || reply.High != 150 || !slices.Equal(reply.OutOfRange, []string{"hot"}) {
		t.Errorf("got %+v", reply)
	}
	if h.Queries.desk.Grounds(clock.Now(), 0) == before {
		t.Error("a stream would go on shedding with the declared limits")
	}
}
