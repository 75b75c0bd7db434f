package station

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestNewGenerationNeverGetsAReportOlderThanTheLastOnes(t *testing.T) {
	y := newYard()
	report := func(seq uint32) { y.Report(y.now, 0, &wire.Report{Seq: seq, Values: []float64{1}}) }
	reported := func() (seqs []uint32) {
		y.pass(gatherFor + time.Millisecond)
		for _, f := range y.frames() {
			for _, r := range f.Reports {
				seqs = append(seqs, r.Seq)
			}
		}
		return seqs
	}
	report(4)
	first := reported()

	newer := status(y.inUse)
	newer.Generation++
	y.Receive(y.now, y.inUse, newer)
	report(2)
	second := reported()
	report(3)
	report(5)
	if second = append(second, reported()...); !slices.Equal(first, []uint32{4}) || !slices.Equal(second, []uint32{5}) {
		t.Errorf("the generations got reports %v and %v, want 4 and then only 5", first, second)
	}
}
