package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

func TestWheelIsNeverEarlyAndAtMostOneSlotLate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	now := clock.Time(-3 * time.Second)
	w := NewWheel[clock.Time](now)
	waiting := 0
	add := func() {
		at := now.Add(time.Duration(random.Int64N(int64(time.Microsecond << random.IntN(24)))))
		w.Add(at, at)
		waiting++
	}
	for range 1000 {
		add()
	}
	for waiting > 0 {
		w.Run(w.Next().Add(time.Duration(random.IntN(3))*time.Millisecond), func(at clock.Time, wanted *clock.Time) {
			if at < now || at < *wanted || at-*wanted > 1<<slotBits {
				t.Fatalf("an item for %d came at %d, after one at %d", *wanted, at, now)
			}
			now, waiting = at, waiting-1
			if random.IntN(10) > 0 {
				add()
			}
		})
	}
	if w.Next() != clock.Never {
		t.Error("an empty wheel has something due")
	}
}
