package mqtt

import (
	"testing"
	"time"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
)

// The simulation's broker catches up quickly. This one answers pings at once, and takes nearly as long as it may over what has waited.
func TestBacklogOfAPausedBrokerIsDatedFromBeforeItsPause(t *testing.T) {
	const step, gap = 5 * time.Millisecond, 125 * time.Millisecond
	for pause := step; pause < 3*time.Second; pause += step {
		for began := clock.Time(time.Second); began < clock.Time(time.Second+gap); began = began.Add(step) {
			d, woke := newDating(0), began.Add(pause)
			caughtUp := woke.Add(min(pause, longestCatchUp) - feed.Prompt)
			for now := clock.Time(0); now < caughtUp.Add(time.Second); now = now.Add(step) {
				if !d.awaited && now >= d.due {
					d.awaited, d.askedAt = true, now
				}
				if d.awaited && (now < began || now >= woke) {
					d.answered(now, gap)
				}
				if now < caughtUp && d.after > began.Add(feed.Prompt) {
					t.Fatalf("after a pause of %v, a message is dated %v too late", pause, d.after.Sub(began))
				}
			}
			if d.after < caughtUp {
				t.Fatalf("a second after a pause of %v was made good, new messages still seem old", pause)
			}
		}
	}
}

func TestDatesAdvanceAlthoughEveryAnswerIsLate(t *testing.T) {
	const trip = 900 * time.Millisecond
	d := newDating(0)
	for now := clock.Time(trip); now < clock.Time(time.Minute); now = now.Add(trip) {
		if d.answered(now, 0); now.Sub(d.after) > 6*trip {
			t.Fatalf("at %v, new messages seem %v old", now.Sub(0), now.Sub(d.after))
		}
		d.askedAt = now
	}
}
