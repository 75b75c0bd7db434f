package query

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

func manyMeters(count int) *Catalog {
	var csv strings.Builder
	csv.WriteString("id,station,quantity,min,max\n")
	for i := range count {
		fmt.Fprintf(&csv, "m-%d,s%d,load,0,100\n", i, i/100)
	}
	return NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(csv.String()))))
}

func TestPatternOfManyLongNamesIsRunOrPaidForAsItGoes(t *testing.T) {
	long := testtool.MustGet(parsePattern(&matcher{value: "[a-z][a-z][a-c](((\ufdfa{10}){10}){6})"}, &meter{pause: neverPause}))
	if all := names(long); all != nil {
		t.Errorf("it is written out as %d bytes of names", bytesOf(all))
	}
	pauses := 0
	count := func(time.Duration) error { pauses++; return nil }
	testtool.MustGet(manyMeters(10).resolve("sum(load{id!~\"[a-z][a-z][a-c]\ufdfa{8}\"})", false, count))
	if pauses < 100 {
		t.Errorf("2,028 names that are slow to look up gave %d pauses", pauses)
	}
}

func TestLongListByManyGroupsIsRemembered(t *testing.T) {
	var listed []string
	for i := range 560 {
		listed = append(listed, fmt.Sprint("m-", 17*i))
	}
	c, text := manyMeters(10_000), `sum(load{id!~"`+strings.Join(listed, "|")+`"}) by (id)`
	q, keys := testtool.MustGet(c.Resolve(text, false)), map[string]bool{}
	for _, set := range q.Sets {
		keys[set.Key] = true
	}
	if c.Remembered(text, false) != q || len(keys) != 9440 {
		t.Errorf("it has %d distinct keys, and is remembered: %v", len(keys), c.Remembered(text, false) != nil)
	}
	if other := testtool.MustGet(c.Resolve(strings.Replace(text, "m-17|", "m-18|", 1), false)); other.Key == q.Key {
		t.Error("another list has the same key")
	}
}

func TestDecimalSumIsWorkedOutOnce(t *testing.T) {
	var sum DecimalSum
	sum.Add(interval.Point(0.1), 1)
	sum.Result(Sum, nil)
	sum.Add(interval.Point(0.2), 1)
	if got := sum.Result(Sum, nil); got != interval.Point(0.3) {
		t.Errorf("got %v", got)
	}
	if allocations := testing.AllocsPerRun(10, func() { sum.Result(Sum, nil) }); allocations > 0 {
		t.Errorf("asking again takes %v allocations", allocations)
	}
}

// longLabels has a group for each sensor, by four labels of that length.
func longLabels(sensors, length int) *inventory.Site {
	var csv strings.Builder
	csv.WriteString("id,station,quantity,min,max,a,b,c,d\n")
	for i := range sensors {
		label := fmt.Sprintf("z%0*d", length-1, i)
		fmt.Fprintf(&csv, "m-%d,s%d,load,0,100%s\n", i, i/100, strings.Repeat(","+label, 4))
	}
	return inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(csv.String()))))
}

func TestGroupsWithLongLabelsArePaidForAsTheyAreMade(t *testing.T) {
	const text = "sum(load) by (a, b, c, d)"
	c := NewSiteCatalog(longLabels(1000, 1000), 1, nil)
	if _, err := c.Within(text, false, new(10*time.Millisecond)); !errors.Is(err, ErrLengthy) {
		t.Errorf("4 MB of names were made in 10 ms of counted work: %v", err)
	}
	if q := testtool.MustGet(c.Resolve(text, false)); len(q.Sets) != 1000 || q.Size.Work < 40*time.Millisecond || !c.Remembers(text, false) {
		t.Errorf("with time enough it has %d groups, and took %v", len(q.Sets), q.Size.Work)
	}
}

func TestGroupsWhoseNamesCannotBeKeptAreFoundAndCostOthersNothing(t *testing.T) {
	whole := longLabels(MaxGroups, 1000)
	for _, site := range []*inventory.Site{whole, whole.Split(3500)} {
		c := NewSiteCatalog(site, 1, nil)
		testtool.MustGet(c.Resolve("max(load)", false))
		if q := testtool.MustGet(c.Resolve("sum(load) by (a, b, c, d)", false)); len(q.Sets) != MaxGroups {
			t.Errorf("it has %d groups", len(q.Sets))
		}
		if !c.Remembers("max(load)", false) || !c.Slice(0).cache.entries.Contains(cacheKey{text: "load", isSelector: true}) {
			t.Error("another caller's question was forgotten")
		}
	}
}
