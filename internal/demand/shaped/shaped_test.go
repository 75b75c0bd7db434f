package shaped

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

func TestEverNewLargeSetsAreSoonForgottenAndARecurringOneIsNot(t *testing.T) {
	sensors, everyone := make([]inventory.Sensor, 20_000), make([]int32, 20_000)
	for i := range sensors {
		everyone[i], sensors[i] = int32(i), inventory.Sensor{
			ID: fmt.Sprint(i), Station: fmt.Sprint(i / 1000), Quantity: "load",
			Limits: interval.Interval{Hi: 100}, Period: time.Hour, MaxRate: math.Inf(1), Cost: 1,
		}
	}
	inv, err := inventory.New(sensors, nil)
	if err != nil {
		t.Fatal(err)
	}
	p, count := New(evidence.NewStore(inv, evidence.LayoutOf(inv))), &query.Question{Aggregate: query.Count}
	for i := range 1500 {
		now := clock.Time(0).Add(time.Duration(i) * 50 * time.Millisecond)
		p.Asked(now, count, &query.Set{Key: fmt.Sprint(i), Members: everyone}, 1, time.Second)
		p.Asked(now, count, &query.Set{Key: "recurring", Members: everyone}, 1, time.Second)
		p.Renewals(now)
	}
	if recurring := p.demands[key{"recurring", query.Count}]; len(p.demands) > 300 || recurring.thresholds.born != 0 {
		t.Errorf("%d demands are kept, and the recurring one dates from %v", len(p.demands), recurring.thresholds.born)
	}
}

func TestNewLeaderLeavesTermsAloneUntilItCouldHaveSeenTheDemand(t *testing.T) {
	inv, err := inventory.New([]inventory.Sensor{{
		ID: "a", Station: "s", Quantity: "load", Limits: interval.Interval{Hi: 100}, Period: time.Second, MaxRate: math.Inf(1), Cost: 1,
	}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	p, soon, later := New(evidence.NewStore(inv, evidence.LayoutOf(inv))), clock.Time(time.Second), clock.Time(5*time.Second)
	p.Renewals(0)
	if pushed, probed := p.Terms(soon, 0, true), p.Terms(soon, 0, false); pushed.Rule != wire.Unchanged || probed.Rule != wire.Priced {
		t.Errorf("at first a push gets %+v, and a probe carries %+v", pushed, probed)
	}
	if terms := p.Terms(later, 0, true); terms.Rule != wire.Priced || terms.PushFor != 0 {
		t.Errorf("with nobody asking, a push still gets %+v", terms)
	}
}

func TestRepricingOfManyOverlappingSumsIsCapped(t *testing.T) {
	sensors, everyone := make([]inventory.Sensor, 20_000), make([]int32, 20_000)
	for i := range sensors {
		everyone[i], sensors[i] = int32(i), inventory.Sensor{
			ID: fmt.Sprint(i), Station: fmt.Sprint(i / 1000), Quantity: "load",
			Limits: interval.Interval{Hi: 100}, Period: time.Second, MaxRate: math.Inf(1), Cost: 1,
		}
	}
	inv, err := inventory.New(sensors, nil)
	if err != nil {
		t.Fatal(err)
	}
	p, sum := New(evidence.NewStore(inv, evidence.LayoutOf(inv))), &query.Question{Aggregate: query.Sum}
	for i := range maxClaims {
		p.Asked(0, sum, &query.Set{Key: fmt.Sprint(i), Members: everyone}, 1, time.Second)
	}
	repriced := func(now clock.Time) (n int) {
		p.Terms(now, 0, false)
		for _, d := range p.all {
			if d.price.due > now {
				n++
			}
		}
		return n
	}
	if first, later := repriced(0), repriced(clock.Time(100*time.Millisecond)); first == 0 || first > maxClaims/4 || later <= first {
		t.Errorf("one probe repriced %d of %d sums, and %d had been by the next", first, maxClaims, later)
	}
}
