package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// strides is how many spacings of vouches are told apart: every sample, every second sample, and so on.
	strides = 5
	// needMemory is how many samples the use of vouches is averaged over.
	needMemory = 8
	// A vouch that is asked for costs twice one that comes unasked, so a standing order pays if about half are used.
	breakEven = 0.4
	// For secondTries after the stations have greeted a new leader, queries come with what was left of their deadlines.
	secondTries = 300 * time.Millisecond
)

// vouchNeed is how often questions have lately depended on a bank's vouches.
type vouchNeed struct {
	// use[i] is the share of recent samples in which a vouch at least every i+1 samples was wanted.
	use [strides]float32
	// tightest is the least stride that was wanted in sample, or zero if none has ever been.
	sample   int64
	tightest int8
	at       clock.Time
	// deadline is the shortest that was noted in sample.
	deadline time.Duration
}

// noteNeed records that in a sample a question with this deadline wanted a vouch at least once in stride samples.
func (e *Engine) noteNeed(now clock.Time, bank int32, sample int64, stride int, deadline time.Duration) {
	n := &e.needs[bank]
	if n.tightest == 0 || sample != n.sample && now > n.at {
		if sample < n.sample && sample > n.sample-needMemory && n.tightest != 0 {
			return // a round about an earlier instant
		}
		fade := fading(sample - n.sample)
		for i := range n.use {
			n.use[i] *= fade
		}
		n.sample, n.tightest, n.at, n.deadline = sample, strides+1, now, 0
	}
	if (n.deadline == 0 || deadline < n.deadline) && now.Sub(e.syncDue) > secondTries {
		n.deadline = deadline
		e.deadlines[bank].note(now, deadline)
	}
	for ; int(n.tightest) > stride; n.tightest-- {
		n.use[n.tightest-2] += 1.0 / needMemory
	}
}

func fading(samples int64) float32 {
	if samples < 0 || samples > 8*needMemory {
		return 0
	}
	fade := float32(1)
	for range samples {
		fade *= 1 - 1.0/needMemory
	}
	return fade
}

// stride is how many samples apart unasked vouches should be, or zero if they would not pay.
func (n *vouchNeed) stride(now clock.Time, period time.Duration) int {
	if n.tightest == 0 {
		return 0
	}
	fade := fading(int64(now.Sub(n.at) / period))
	for i, use := range n.use {
		if use*fade >= breakEven {
			return i + 1
		}
	}
	return 0
}
