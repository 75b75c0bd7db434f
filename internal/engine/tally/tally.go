// Package tally adds up what is known of some sensors at one instant, and says how narrow that must become for a query.
//
// The invariant: a tally holds raw sums, and the magnitude of their terms. Nothing is rounded outward, divided or negated until
// a Total gives its bounds. So the tallies of any sets that share no sensor can be joined, in any order and wherever they were made.
package tally

import (
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
//msgp:vartuple Tally Total Blocker Contender
//msgp:ignore Arithmetic Goal Blame Lists
//msgp:replace clock.Time with:int64

// Tally is the joined terms of some sensors at one instant.
type Tally struct {
	// What is known is split three ways: the sensors that block, those whose evidence is on its way, and the rest.
	Proven           interval.Interval
	Blocked, Awaited interval.Interval
	// Magnitude is the sum of the terms' sizes, which bounds the error of rounding.
	Magnitude float64
	// Expected is what will be known of all that do not block, without more probes.
	Expected interval.Interval
	// Hoped is how much narrower the blockers will be if those that may yet be heard are.
	Hoped float64
	// Straddled joins those of them that are spent.
	Straddled interval.Interval
	// SampledAt is when the oldest sample behind it was taken, or Never.
	SampledAt clock.Time

	// The rest count sensors. Unsolicited ones need a vouch that has yet to be asked for.
	Coming, Doubtful, Unsolicited int32
	Blockers, Unreachable, Spent  int32
	AwaitedSensors                int32
}

// Empty is the tally of no sensors.
func (a Arithmetic) Empty() Tally {
	return Tally{Proven: a.None(), Expected: a.None(), Blocked: a.None(), Awaited: a.None(), Straddled: a.None(), SampledAt: clock.Never}
}

// Add adds u to t.
func (a Arithmetic) Add(t, u *Tally) {
	t.Proven, t.Expected, t.Blocked = a.Join(t.Proven, u.Proven), a.Join(t.Expected, u.Expected), a.Join(t.Blocked, u.Blocked)
	t.Magnitude += u.Magnitude
	t.SampledAt = min(t.SampledAt, u.SampledAt)
	t.Hoped += u.Hoped
	t.Coming += u.Coming
	t.Doubtful += u.Doubtful
	t.Unsolicited += u.Unsolicited
	t.Blockers += u.Blockers
	t.Unreachable += u.Unreachable
	if u.Spent > 0 {
		t.Straddled, t.Spent = a.Join(t.Straddled, u.Straddled), t.Spent+u.Spent
	}
	if u.AwaitedSensors > 0 {
		t.Awaited, t.AwaitedSensors = a.Join(t.Awaited, u.Awaited), t.AwaitedSensors+u.AwaitedSensors
	}
}

// Known joins all that the evidence proves.
func (t *Tally) Known(a Arithmetic) interval.Interval {
	return a.Join(a.Join(t.Proven, t.Awaited), t.Blocked)
}

// SpentWidth is the width that only another instant can remove. Some sensor must be spent.
func (t *Tally) SpentWidth(a Arithmetic) float64 {
	if a.Extreme {
		return min(t.Expected.Hi, t.Straddled.Hi) - t.Straddled.Lo
	}
	return t.Straddled.Width()
}

// Waiting reports whether the tally may improve with nothing more being sent.
func (t *Tally) Waiting() bool { return t.Coming+t.Doubtful+t.Unsolicited > 0 }

// AddSettled adds the joined terms of sensors that neither block nor await anything.
func (t *Tally) AddSettled(a Arithmetic, terms interval.Interval, magnitude float64, sampledAt clock.Time) {
	t.Proven, t.Expected, t.Magnitude = a.Join(t.Proven, terms), a.Join(t.Expected, terms), t.Magnitude+magnitude
	t.SampledAt = min(t.SampledAt, sampledAt)
}
