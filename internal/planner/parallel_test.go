package planner

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/api"
)

func TestGroupThatIsReadInChunksLosesNoPartAndNoNeed(t *testing.T) {
	const size, wide = 7*chunkParts + 3, 1300
	meters, truth := make([]meter, size), 0.0
	for i := range meters {
		meters[i] = within(float64(10+i%70), float64(i%2))
		truth += meters[i].value
	}
	meters[wide] = within(50, 40)
	truth += 50 - float64(10+wide%70)
	b := newBench(t, meters...)
	b.vouchEvery(1)
	b.expect(1600*time.Millisecond, request("sum(load)", size+1, 500), api.Answer, wide)
	reply := b.replies[len(b.replies)-1]
	if half := float64(size / 2); math.Abs(reply.Low-(truth-half)) > 1e-3 || math.Abs(reply.High-(truth+half)) > 1e-3 {
		t.Errorf("got [%v, %v], want %v either side of %v", reply.Low, reply.High, half, truth)
	}
	for bank, need := range b.needs {
		if need.Stride == 0 && meters[bank].lo != meters[bank].hi {
			t.Fatalf("bank %d's vouches were not noted as needed", bank)
		}
	}
}
