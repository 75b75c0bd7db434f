package workload

import "time"

// An event, such as a tripped line, moves all the sensors of one area together and draws operators to it.
// There is one in every eventEvery.
const (
	eventEvery = 45 * time.Second
	// It builds up over eventRamp, and has died away again after eventLength.
	eventRamp, eventLength = 3 * time.Second, 20 * time.Second
	// eventReach is the share of the site that it strikes.
	eventReach = 0.08
)

type event struct {
	at time.Duration
	// from is where its area begins, as a share of the way along the network.
	from float64
}

func nthEvent(seed uint64, n int64) event {
	return event{
		at:   time.Duration(n)*eventEvery + time.Duration(share(seed, 0, n)*float64(eventEvery-eventLength)),
		from: share(seed, 1, n) * (1 - eventReach),
	}
}

// eventStrength is from 0 to 1.
func eventStrength(seed uint64, place float64, at time.Duration) float64 {
	e := nthEvent(seed, int64(at/eventEvery))
	if place < e.from || place >= e.from+eventReach {
		return 0
	}
	return max(0, min(1, float64(min(at-e.at, e.at+eventLength-at))/float64(eventRamp)))
}
