package shaped

import (
	"slices"
	"testing"

	"halden.example/bracket/internal/clock"
)

func TestEverySensorServesItsOwnOfManyScatteredSets(t *testing.T) {
	const sensors, sets = 1000, 250
	c, demands := newClaims(sensors), make([]demand, sets)
	for sensor := range int32(sensors) {
		d := &demands[sensor%sets]
		d.members = append(d.members, sensor)
	}
	for i := range demands {
		c.attach(&demands[i])
	}
	c.remove(&demands[0])
	for sensor := range int32(sensors) {
		var want []*demand
		if sensor%sets != 0 {
			want = []*demand{&demands[sensor%sets]}
		}
		if got := slices.Collect(c.on(sensor)); !slices.Equal(got, want) {
			t.Fatalf("sensor %d serves %v, not %v", sensor, got, want)
		}
	}
}

func TestStalestDemandGivesWay(t *testing.T) {
	const stalest = 7
	c, demands := newClaims(1), make([]demand, maxClaims+1)
	for i := range demands {
		if demands[i].members = []int32{0}; i != stalest {
			demands[i].last = clock.Time(i + 1)
		}
		c.attach(&demands[i])
	}
	served := slices.Collect(c.on(0))
	for i := range demands {
		if d, kept := &demands[i], i != stalest; d.attached != kept || slices.Contains(served, d) != kept {
			t.Errorf("demand %d: attached is %t, and served is %t", i, d.attached, slices.Contains(served, d))
		}
	}
}

func TestStandingDemandIsFoundOnlyInRangesThatHoldAMember(t *testing.T) {
	const sensors = 3 * blockSize
	for member := range int32(sensors) {
		c := newClaims(sensors)
		c.attach(&demand{members: []int32{member}, standing: true})
		c.attach(&demand{members: []int32{0, sensors - 1}})
		for first := range int32(sensors) {
			for end := first + 1; end <= sensors; end++ {
				if got := c.anyStanding(first, end); got != (first <= member && member < end) {
					t.Fatalf("member %d, from %d up to %d: %t", member, first, end, got)
				}
			}
		}
	}
}
