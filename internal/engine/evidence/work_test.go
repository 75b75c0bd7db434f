package evidence

import (
	"testing"

	"halden.example/bracket/internal/model/wire"
)

func TestBurstIsDividedIntoBatchesOfBoundedWorkInItsOrder(t *testing.T) {
	b := newBench(t)
	arrivals, sent := []Arrival{{Process: 1}, {Process: 2}, {Process: 3}}, uint64(0)
	for _, a := range []*Arrival{&arrivals[0], &arrivals[2]} {
		for range 100 {
			sent++
			a.Frames = append(a.Frames, wire.Frame{Seq: sent, Incarnation: a.Process, Reports: make([]wire.Report, 19)})
		}
	}
	taken, bare := uint64(0), 0
	for _, batch := range b.Batches(arrivals) {
		if work := b.Work(batch); work > batchWork+20 {
			t.Errorf("a batch has a work of %d", work)
		}
		for _, a := range batch.Arrivals {
			if len(a.Frames) == 0 {
				bare++
			}
			for _, f := range a.Frames {
				if taken++; f.Seq != taken || f.Incarnation != a.Process {
					t.Fatalf("frame %d came as %d, from process %d", f.Seq, taken, a.Process)
				}
			}
		}
	}
	if taken != sent || bare != 1 {
		t.Errorf("%d of %d frames came, and %d arrivals without any", taken, sent, bare)
	}
}
