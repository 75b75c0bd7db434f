package engine

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/fetch"
)

const (
	// strides is how many spacings of vouches are told apart: every sample, every second sample, and so on.
	strides = 5
	// needMemory is how many samples the use of vouches is averaged over.
	needMemory = 8
	// A vouch that is asked for costs twice one that comes unasked, so a standing order pays if about half are used.
	breakEven = 0.4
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

// need says that in a sample a question with this deadline wanted a vouch of a bank at least once in stride samples.
type need struct {
	bank, stride int32
	sample       int64
	deadline     time.Duration
}

// fileNeed keeps a need for noteNeeds, unless it is no news.
func (e *Engine) fileNeed(into *filing, wanted need) {
	n := &e.needs[wanted.bank]
	if wanted.sample != n.sample || wanted.stride < int32(n.tightest) || n.deadline == 0 || wanted.deadline < n.deadline {
		into.needs = append(into.needs, wanted)
	}
}

// noteNeeds records the needs that reads have found.
func (e *Engine) noteNeeds(now clock.Time) {
	for _, s := range e.shards {
		for batch := range slices.Chunk(s.needs, fetchBatch) {
			for _, wanted := range batch {
				fetch.Value(&e.needs[wanted.bank])
				e.deadlines[wanted.bank].fetch(wanted.deadline)
			}
			for _, wanted := range batch {
				e.noteNeed(now, wanted)
			}
		}
		s.needs = s.needs[:0]
	}
}

func (e *Engine) noteNeed(now clock.Time, wanted need) {
	n, sample, deadline := &e.needs[wanted.bank], wanted.sample, wanted.deadline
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
	if n.deadline == 0 || deadline < n.deadline {
		n.deadline = deadline
		e.deadlines[wanted.bank].note(now, deadline)
	}
	for ; int32(n.tightest) > wanted.stride; n.tightest-- {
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
