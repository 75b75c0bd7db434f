package breach

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func siteOfOne(station string, limit float64) *inventory.Site {
	row := inventory.Sensor{ID: "m", Station: station, Quantity: "load", Limits: interval.Interval{Hi: limit}, Period: time.Second, MaxRate: math.Inf(1), Cost: 1}
	return inventory.SiteOf(testtool.MustGet(inventory.New([]inventory.Sensor{row}, nil)))
}

func TestFormerLimitsEndOnlyWithAValueUnderTheNewOnes(t *testing.T) {
	key := Key{ID: "m"}
	frame := func(station string, version, seq uint64) Place { return Place{station, version, 7, 1, seq} }
	for name, logged := range map[string]*Stretch{"nothing": nil, "an excursion": {150, 150, frame("a", 1, 5)}, "a backup's": {Low: 150, High: 150}} {
		for _, station := range []string{"a", "b"} {
			l := new(Ledger).Amended(&Amendment{Breaches: []Breach{{Key: key, Stretch: logged}}})
			l = l.Amended(&Amendment{Breaches: l.Narrowed(siteOfOne("a", 100), siteOfOne(station, 60), 2)})
			l = l.Amended(&Amendment{Ends: []End{{key, frame("a", 1, 9)}}})
			if s := l.Find(key).Stretch; s == nil || s.High < 100 || s.IsUnproven() != (logged == nil) {
				t.Errorf("with %s logged, station %s has %+v", name, station, s)
			}
			if l = l.Amended(&Amendment{Ends: []End{{key, frame(station, 2, 10)}}}); len(l.Breaches) > 0 {
				t.Errorf("with %s logged, a value at station %s ends nothing", name, station)
			}
		}
	}
}

func TestWiderLimitsLogNothing(t *testing.T) {
	if all := new(Ledger).Narrowed(siteOfOne("a", 60), siteOfOne("a", 100), 2); all != nil {
		t.Errorf("got %+v", all)
	}
}
