package mqtt

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

func TestBrokersBacklogIsDatedBeforeAProvenStop(t *testing.T) {
	const gap, provenAt = 50 * time.Millisecond, clock.Time(time.Second)
	d := newDating(0)
	for now := clock.Time(0); now < 3*provenAt; now = now.Add(gap) {
		if now == provenAt {
			d.stopped(now)
		}
		d.askedAt = now
		d.answered(now, gap)
		if since := now.Sub(provenAt); since < longestCatchUp && d.after >= provenAt || since > longestCatchUp+gap && now.Sub(d.after) > gap {
			t.Errorf("%v after the proof, messages are dated %v back", since, now.Sub(d.after))
		}
	}
}
