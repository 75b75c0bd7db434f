package tally

import (
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestSharesThatTieAreBothListed(t *testing.T) {
	catalog := query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max,number:rating\na,load,0,2000,400\nb,load,0,2000,630\n"))))
	for _, text := range []string{"max(load / rating)", "min(load / rating)", "topk(1, load / rating)", "bottomk(1, load / rating)"} {
		a := ArithmeticOf(testtool.MustGet(catalog.Resolve(text, false)))
		list := func(first, second float64) *api.Reply {
			x, y := a.Contender(0, "a", interval.Point(first)), a.Contender(1, "b", interval.Point(second))
			whole, lists := interval.Point(min(x.Term.Lo, y.Term.Lo)), Lists{Arithmetic: a, Reply: new(api.Reply)}
			lists.Add(0, slices.DeleteFunc([]Contender{x, y}, func(c Contender) bool { return !a.Contends(c.Term, whole) }), whole)
			return lists.Reply
		}
		for percent := 1.0; percent <= 200; percent++ {
			if r := list(percent*400/100, percent*630/100); len(r.Certain)+len(r.Possible) != 2 {
				t.Fatalf("%s names %v and %v, with both at %v%%", text, r.Certain, r.Possible, percent)
			}
		}
		if r := list(476, 749.8); len(r.Certain) != 1 || len(r.Possible) != 0 {
			t.Errorf("%s names %v and %v with no tie", text, r.Certain, r.Possible)
		}
	}
}
