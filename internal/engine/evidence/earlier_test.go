package evidence

import (
	"testing"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// Sample 1 reads 50. The band of sample 2 is narrow and wholly to one side, and that of sample 3 is wide enough to hold 50 again.
func TestEarlierSampleReachesEachBandSince(t *testing.T) {
	for slope, want := range map[float32]interval.Interval{2: {Lo: 50, Hi: 51}, -2: {Lo: 49, Hi: 50}} {
		b := newBench(t)
		promise := wire.Promise{Number: 4, Start: 1, Lo: 49, Hi: 51, Slope: slope, Beat: wire.Beat{Every: 2}, Ease: 10}
		b.hear(1, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 2, Sample: 1, Values: []float64{50}, Promise: promise}}})
		b.vouch(3)
		for _, use := range []Use{Earlier, AtStill} {
			view := b.View(b.Sensor(unrated).SampleGroup, Instant{At: midway(1)})
			view.For(use, midway(3))
			if got, _, _ := view.At(unrated); got != want {
				t.Errorf("with a slope of %v, use %d gives %v", slope, use, got)
			}
		}
	}
}

// The bands of samples 1 and 3 are both on one side of the cut, and that of sample 2 is on the other.
func TestEarlierSideAllowsForEachBandSince(t *testing.T) {
	for _, pattern := range []wire.Pattern{0b010, 0b101} {
		b := newBench(t)
		promise := wire.Promise{Number: 4, Start: 1, Lo: 40, Hi: 60, Pattern: pattern}
		b.hear(1, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 2, Sample: 1, Values: []float64{promise.At(1).Lo}, Promise: promise}}})
		b.vouch(3)
		view := b.View(b.Sensor(unrated).SampleGroup, Instant{At: midway(1)})
		if sides := b.Sides(view.Row().AtStill(), []int32{unrated}, 50, nil); sides.Above|sides.Below != 0 {
			t.Errorf("pattern %b gives %+v", pattern, sides)
		}
	}
}

func TestEarlierSampleHoldsEachReportSince(t *testing.T) {
	b := newBench(t)
	for i, v := range []float64{50, 90, 20, 50} {
		b.hear(int64(1+i), wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: uint32(2 + i), Sample: int64(1 + i), Values: []float64{v}}}})
	}
	for sample, want := range map[int64]interval.Interval{1: {Lo: 20, Hi: 90}, 3: {Lo: 20, Hi: 50}, 4: {Lo: 50, Hi: 50}} {
		for _, use := range []Use{Earlier, AtStill} {
			view := b.View(b.Sensor(unrated).SampleGroup, Instant{At: midway(sample)})
			view.For(use, midway(4))
			if got, _, _ := view.At(unrated); got != want {
				t.Errorf("use %d gives %v for sample %d", use, got, sample)
			}
		}
	}
}
