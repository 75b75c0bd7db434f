package evidence

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestSidesNeverClaimMoreThanTheEvidence(t *testing.T) {
	random, placed := rand.New(rand.NewPCG(1, 1)), 0
	b, seq := newBench(t), uint32(1)
	for k := int64(1); k < 2000; k++ {
		sensor, value := uint16(random.IntN(2)), 49+2*random.Float64()
		switch seq++; random.IntN(8) {
		case 0:
			value = math.NaN()
			fallthrough
		case 1, 2:
			promise := wire.Promise{Number: 2 * seq, Start: k, Lo: 48.1, Hi: 51.9}
			b.hear(k, wire.Frame{Reports: []wire.Report{{Sensor: sensor, Seq: seq, Sample: k, Values: []float64{value}, Promise: promise}}})
		case 3:
			b.vouch(k)
		}
		// Some instants lie on a sample boundary, and some before the latest evidence.
		view := b.View(0, Instant{At: midway(k).Add(time.Duration(random.IntN(8)-4) * time.Second / 2)})
		for _, sensor := range []int32{rated, unrated} {
			have, _, _ := view.At(sensor)
			for _, cut := range []float64{have.Lo, math.Nextafter(have.Hi, 0), 100 * random.Float64()} {
				sides := b.Sides(view.Samples(), []int32{sensor}, cut, nil)
				if sides.Above != 0 && have.Lo <= cut || sides.Below != 0 && have.Hi > cut {
					t.Fatalf("sample %d: %+v against %g, but sensor %d is in %v", k, sides, cut, sensor, have)
				}
				placed += int(sides.Above + sides.Below)
			}
		}
	}
	if placed < 500 {
		t.Errorf("only %d sensors were placed", placed)
	}
}
