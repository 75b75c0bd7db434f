package query

import (
	"fmt"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestUnresolvedQuestionHasTheUnitAndTheMistakesOfAResolvedOne(t *testing.T) {
	c := NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,unit,min,max,feeder,number:rating\na,load,kW,0,10,1,5\nb,voltage,V,0,20,1,5\n"))))
	for _, text := range []string{
		"sum(load)", "max(LOAD)", "count(load > 1)", "max(load / rating)", "topk(1, voltage)", "sum(load) + 2 * sum(voltage)",
		"2 * sum(load)", "sum(load) + sum(voltage)", "sum(lod)", `sum(load{feedr="1"})`,
	} {
		for _, show := range [][]string{nil, {"feeder"}, {"feedr"}} {
			r := &api.Request{Query: text, Accuracy: api.Within(1), DeadlineMs: 200, Show: show}
			want, wantErr := c.Check(r)
			if got, err := c.Unresolved(r); fmt.Sprint(err) != fmt.Sprint(wantErr) {
				t.Errorf("%s with %v: %v, want %v", text, show, err, wantErr)
			} else if err == nil && got.Unbounded(api.Overloaded).Unit != want.Unit {
				t.Errorf("%s is in %q, want %q", text, got.Unit, want.Unit)
			}
		}
	}
}
