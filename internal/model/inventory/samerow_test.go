package inventory

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/interval"
)

func oneRow(t *testing.T, labels map[string][]string) *Inventory {
	t.Helper()
	v, err := New([]Sensor{{ID: "a", Station: "s", Quantity: "load", Limits: interval.Interval{Hi: 9}, Period: time.Second, MaxRate: 1, Cost: 1, Latency: time.Millisecond}}, labels)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestRowsDifferByAnyLabel(t *testing.T) {
	v := oneRow(t, map[string][]string{"zone": {"1"}})
	for _, c := range []struct {
		labels map[string][]string
		same   bool
	}{
		{map[string][]string{"zone": {"1"}}, true},
		{map[string][]string{"zone": {"1"}, "feeder": {""}}, true},
		{map[string][]string{"zone": {"1"}, "feeder": {"7"}}, false},
		{map[string][]string{"zone": {"2"}}, false},
		{nil, false},
	} {
		if got := v.SameRow(0, oneRow(t, c.labels), 0); got != c.same {
			t.Errorf("with the labels %v, SameRow is %v", c.labels, got)
		}
	}
}

// A field of Sensor is compared without more ado. A new kind of column, which At leaves out, would not be.
func TestSameRowKnowsWhereEveryColumnIsKept(t *testing.T) {
	compared, indexes := []string{"numbers", "units", "sources", "reads", "assumed", "marks", "labels"}, []string{"Stations", "ids", "stations", "quantities"}
	for field := range reflect.TypeFor[Inventory]().Fields() {
		kind := field.Type.Kind()
		if bySensor := kind == reflect.Slice || kind == reflect.Map || field.Type == reflect.TypeFor[*Column]() || field.Type == reflect.TypeFor[texts](); bySensor &&
			field.Name != "rosters" && !slices.Contains(slices.Concat(compared, indexes), field.Name) {
			t.Errorf("if Inventory.%s holds anything about single sensors, SameRow must compare it; then list it here", field.Name)
		}
	}
}
