package admin

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
)

// An earlier release let a capacity fall below the margin.
func TestMarginThatOneGroupCannotClearStillGuardsTheOthers(t *testing.T) {
	a := groupedAdmin(t)
	set := func(feeder, capacity, refusal string) {
		t.Helper()
		expect(t, a, SetGroup, "", "", `{"label": "feeder", "value": "`+feeder+`", "numbers": {"capacity": `+capacity+`}}`, refusal)
	}
	set("1", "0", "")
	stored := api.Standing{Name: "near", Request: api.Request{Query: "sum(load) by (feeder) > capacity"}, ClearMargin: 20}
	a.Registry.Apply(testtool.MustGet((&registry.Change{Base: a.Registry.State().Revision, PutQuestions: []api.Standing{stored}}).Encode()))
	set("2", "10", "cannot reach")
	set("2", "50", "")
	set("1", "5", "")
}
