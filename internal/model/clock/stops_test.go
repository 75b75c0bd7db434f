package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// exchange is one round trip that begins when our clock reads now, and theirs is ahead.
func exchange(s *Stops, now Time, ahead, up, down time.Duration) Time {
	back := now.Add(up + down)
	s.Answered(back, now)
	s.Hear(back, now.Add(ahead+up))
	return back
}

func TestUnseenBoundsEveryStopOnAnyLink(t *testing.T) {
	const ms = time.Millisecond
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		some := func(most int) time.Duration { return time.Duration(random.IntN(2)*random.IntN(most)) * ms }
		var s Stops
		var times []Time
		var losses []time.Duration
		now, lost := exchange(&s, 0, 0, ms, ms), time.Duration(0)
		for range 100 {
			times, losses = append(times, now), append(losses, lost)
			lost += some(1000) * time.Duration(random.IntN(5)/4)
			left := now.Add(some(60_000) + 1)
			now = exchange(&s, left, lost, some(700), some(700))
			i := random.IntN(len(times))
			if most, until, ok := s.Unseen.Since(times[i]); !ok || until != left || most < lost-losses[i] {
				t.Fatalf("seed %d: %v was lost, and the bound is %v (%v) until %v of %v", seed, lost-losses[i], most, ok, until, left)
			}
		}
	}
}

func TestUnseenIsARoundTripAndTheDriftOnAClockThatRan(t *testing.T) {
	const ms = time.Millisecond
	var s Stops
	now := Time(0)
	for now < Time(24*time.Hour) {
		now = exchange(&s, now.Add(3*time.Second), 0, 5*ms, 5*ms)
	}
	for _, ago := range []time.Duration{time.Second, time.Minute, time.Hour} {
		if most, _, ok := s.Unseen.Since(now.Add(-ago)); !ok || most > 20*ms+ago/400 {
			t.Errorf("%v may have been lost in %v", most, ago)
		}
	}
	if _, _, ok := s.Unseen.Since(0); ok {
		t.Error("a witness was believed about a time before it knew the clock")
	}
	exchange(&s, now.Add(time.Second), -time.Hour, 5*ms, 5*ms)
	if _, _, ok := s.Unseen.Since(now); ok {
		t.Error("a witness that began anew was believed")
	}
}
