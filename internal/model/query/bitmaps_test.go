package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// Values are skewed, so that a selector mixes common ones, which have bitmaps, with rare ones.
func TestEveryIndexFindsWhatALookAtEverySensorDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	value := func() string { return fmt.Sprint("v", min(7, int(random.ExpFloat64()*1.5))) }
	sensors, labels := make([]inventory.Sensor, 4099), map[string][]string{}
	for i := range sensors {
		sensors[i] = inventory.Sensor{
			ID: fmt.Sprint("s", i), Station: fmt.Sprint("st", i/25), Quantity: value(), Limits: interval.Interval{Hi: 1}, Period: time.Second, Cost: 1,
		}
		for _, label := range []string{"a", "b", "c"} {
			labels[label] = append(labels[label], value())
		}
	}
	v, err := inventory.New(sensors, labels)
	testtool.Must(t, err)
	c := NewCatalog(v)
	for range 2000 {
		quantity, matchers := value(), []string{}
		code, _ := v.Quantities().Lookup(quantity)
		want := slices.Clone(v.Quantities().Sensors(code))
		for range 1 + random.IntN(3) {
			column, symbol, listed := v.Column(string(rune('a'+random.IntN(3)))), []string{"=", "=", "!=", "=~"}[random.IntN(4)], []string{value()}
			if symbol == "=~" {
				listed = append(listed, value())
			}
			matchers = append(matchers, condition(column.Name(), symbol, strings.Join(listed, "|")))
			want = slices.DeleteFunc(want, func(i int32) bool { return slices.Contains(listed, column.Of(i)) == (symbol == "!=") })
		}
		text, got := fmt.Sprintf("sum(%s{%s})", quantity, strings.Join(matchers, ",")), []int32(nil)
		if q, err := c.Resolve(text, false); err == nil {
			got = q.Sets[0].Members
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%s has %d sensors, want %d", text, len(got), len(want))
		}
	}
}
