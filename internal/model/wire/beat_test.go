package wire

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

func TestStillBeatIsTheSamplesThatAreCurrentAtStills(t *testing.T) {
	const every = 4500 * time.Millisecond
	for _, period := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, time.Second, 1500 * time.Millisecond, 2 * time.Second} {
		for phase := time.Millisecond; phase <= every; phase += 37 * time.Millisecond {
			beat := StillBeat(period, every, phase)
			if !beat.OfStills() || beat.Stride() != float64(every)/float64(period) {
				t.Fatalf("a period of %v has %+v", period, beat)
			}
			for k := int64(-100); k < 100; k++ {
				if want := NextBeat(clock.StartOf(k, period)-1, every, phase) < clock.StartOf(k+1, period); beat.Has(k) != want {
					t.Fatalf("with a period of %v and a phase of %v, %+v has sample %d: %v", period, phase, beat, k, !want)
				}
			}
		}
	}
	for _, period := range []time.Duration{time.Millisecond, 997 * time.Millisecond, 3 * time.Second, time.Minute} {
		if beat := StillBeat(period, every, time.Second); beat != (Beat{}) {
			t.Errorf("a period of %v has %+v", period, beat)
		}
	}
}
