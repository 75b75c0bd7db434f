package query

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPointIsDecimalInEveryListOfNumbers(t *testing.T) {
	inventory := testtool.MustGet(sheet.Read(strings.NewReader(
		"id,quantity,min,max,number:kv\na,load,0,9,0.4\nb,load,0,9,11.0\nc,load,0,9,1.5\nd,load,0,9,115\ne,load,0,9,\n")))
	const mistake = "a mistake"
	for _, c := range []struct {
		list, takes string
		respelt     bool
	}{
		{`0.4|11.0|`, "abe", true},
		{`1.5|`, "ce", true},
		{`(?:0.4|11.0)`, "ab", true},
		{`0\.4|11.0`, "ab", true},
		{`0.4|11.0|none`, "ab", true},
		{`^0.4|1.5$`, "ac", true},
		{`^0.4$|^1.5$`, "ac", true},
		{`(^1.5|^11.0)$`, "bc", true},
		{`0.4|`, "ae", false},
		{`0.4|11 kV`, mistake, false},
		{`0,4|1.5`, mistake, false},
		{`\Q1.5\E|0.4`, "ac", false},
		{`1.5|0.*`, "acd", false},
		{`11.`, "d", false},
	} {
		takes, respelt := mistake, false
		if q, err := NewCatalog(inventory).Resolve("sum(load{kv=~`"+c.list+"`})", false); err == nil {
			takes, respelt = "", q.Respelt
			for _, sensor := range q.Sets[0].Members {
				takes += inventory.ID(sensor)
			}
		}
		if takes != c.takes || respelt != c.respelt {
			t.Errorf("%s takes %s, respelt %v", c.list, takes, respelt)
		}
	}
}

func TestAnchorsInsideAPatternDoNotMakeItAListOfLabels(t *testing.T) {
	inventory := testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max,zone\na,load,0,9,A1\nb,load,0,9,b1\n")))
	// In a list, a1 would be refused as a misspelling of A1.
	if q, err := NewCatalog(inventory).Resolve(`sum(load{zone=~"^a1$|^b1$"})`, false); err != nil || len(q.Sets[0].Members) != 1 {
		t.Errorf("got %+v, %v", q, err)
	}
}
