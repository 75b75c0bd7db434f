package evidence

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/wire"
)

func TestOnlyAValueNarrowsAStretch(t *testing.T) {
	b := newBench(t)
	report := func(k int64, v float64) {
		b.hear(k, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: uint32(k + 1), Sample: k, Values: []float64{v}}}})
	}
	report(1, 110)
	b.Recall([]inventory.Excursion{{ID: "b", Reading: 150}, {ID: "b", Reading: -10}, {ID: "a", Reading: 150}})
	b.expect(unrated, midway(20), -10, 150)
	b.expect(rated, midway(20), 0, 100)
	if b.edit(func(s *inventory.Sensor) { s.MaxRate = 20 }); len(b.Excursions()) != 2 {
		t.Errorf("after an edit it has %v", b.Excursions())
	}
	b.hear(2, wire.Frame{Snapshot: true, Health: []wire.Health{{Sensor: unrated, Lag: time.Millisecond}}})
	b.hear(3, wire.Frame{Health: []wire.Health{{Sensor: unrated, Lag: time.Millisecond, Bad: true, OutOfRange: new(110.0)}}})
	report(4, math.NaN())
	b.expect(unrated, midway(4), -10, 150)
	report(5, 40)
	b.expect(unrated, midway(20), 0, 100)
}
