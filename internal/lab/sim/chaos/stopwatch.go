package chaos

import (
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// newStopwatch tells an engine that its work takes some microseconds, and now and then so long that it holds rounds back.
func newStopwatch(seed uint64) func() clock.Time {
	random, reading := rand.New(rand.NewPCG(seed, 0)), clock.Time(0)
	return func() clock.Time {
		longest := 20 * time.Microsecond
		if random.IntN(500) == 0 {
			longest = 30 * time.Millisecond
		}
		reading = reading.Add(time.Duration(random.Int64N(int64(longest))))
		return reading
	}
}

// pieceFor has a third of the seeds treat rounds over a few sensors as large, so that they pause wherever large ones can.
func pieceFor(seed uint64) int {
	if seed%3 != 2 {
		return 0
	}
	return 1 << (seed / 3 % 3)
}
