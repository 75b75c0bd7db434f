package span

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestStandInAddsScaledLimitsInPortions(t *testing.T) {
	var file strings.Builder
	file.WriteString("id,station,quantity,min,max,number:rating\n")
	for i := range 20_000 {
		fmt.Fprintf(&file, "s%d,st%d,load,0,3,4\n", i, i/100)
	}
	catalog := query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(file.String()))))
	l := newLimits(testtool.MustGet(catalog.Resolve("sum(load / rating) > 0", false)), nil)
	if first, second := l.decimals(0), l.decimals(0); first != nil || !slices.Equal(second, []string{"0/1", "15000/1"}) {
		t.Errorf("got %v, and then %v", first, second)
	}
}
