package workload

import (
	"cmp"
	"math"
	"time"

	"halden.example/bracket/internal/model/interval"
)

// signal is a kind of generated series. A sample is a pure function of a seed and its number, so a
// series needs no memory however long it runs, and a checker in another process gets the same values.
type signal struct {
	// Each sensor rests at its own level in levels, and never leaves limits.
	levels, limits interval.Interval
	// wander is the typical change from one sample to the next of a slow random drift.
	wander float64
	// noise is the size of an error that is new with every sample.
	noise float64
	// step is the size of jumps between plateaus that last about stepEvery samples.
	step      float64
	stepEvery int64
	// swing is the amplitude of a sine wave of swingEvery samples.
	swing      float64
	swingEvery float64
	// badShare of the samples are bad readings, in runs of badRun.
	badShare float64
	// surge is how far an event moves the sensors that it strikes.
	surge float64
	// perUnit is how many steps a meter has to the unit, or zero for two decimals.
	perUnit float64
}

const (
	// The drift sums straight lines between random points 1, 4, ... 1024 samples apart. Doubling their
	// height with each makes it spread like a random walk, for about a thousand samples.
	octaves = 6
	badRun  = 8
)

// The independent random streams of one series. The octaves follow streamDrift.
const (
	streamLevel = iota
	streamVigour
	streamNoise
	streamStep
	streamOffset
	streamBad
	streamDrift
)

func (g *signal) steps() float64 { return cmp.Or(g.perUnit, 100) }

// at is sample k, while an event has the given strength.
func (g *signal) at(seed uint64, k int64, event float64) float64 {
	if g.badShare > 0 && share(seed, streamBad, k/badRun) < g.badShare {
		return math.NaN()
	}
	change := g.noise*draw(seed, streamNoise, k) + g.surge*event
	for octave := range octaves {
		shift := 2 * octave
		// Shifted, so that sensors do not all turn at the same sample.
		at := k + int64(seed>>40)
		from, to := draw(seed, streamDrift+octave, at>>shift), draw(seed, streamDrift+octave, at>>shift+1)
		along := float64(at&(1<<shift-1)) / float64(int(1)<<shift)
		change += g.wander * float64(int(1)<<octave) * (from + (to-from)*along)
	}
	offset := share(seed, streamOffset, 0)
	if g.step > 0 {
		hold := g.stepEvery/2 + int64(offset*float64(g.stepEvery)) + 1
		change += g.step * draw(seed, streamStep, (k+int64(seed>>40))/hold)
	}
	if g.swing > 0 {
		change += g.swing * math.Sin(2*math.Pi*(float64(k)/g.swingEvery+offset))
	}
	// Sensors differ in how much they move, from a fifth of the full amount to all of it.
	vigour := 0.6 + 0.4*draw(seed, streamVigour, 0)
	// The sum of two draws makes extreme levels rare.
	level := g.levels.Mid() + g.levels.Width()/4*(draw(seed, streamLevel, 0)+draw(seed, streamLevel, 1))
	return g.metered(level + vigour*change)
}

// metered rounds a value to the meter's steps, within its limits.
func (g *signal) metered(value float64) float64 {
	return min(max(math.Round(value*g.steps())/g.steps(), g.limits.Lo), g.limits.Hi)
}

// greatestChange bounds the difference between one sample and the next.
func (g *signal) greatestChange(period time.Duration) float64 {
	bound := 4*g.wander + 2*g.noise + 2*g.step + 2/g.steps() + math.Abs(g.surge)*min(1, float64(period)/float64(eventRamp))
	if g.swing > 0 {
		bound += 2 * math.Pi * g.swing / g.swingEvery
	}
	return bound
}

// draw hashes its arguments to a number in [-1, 1).
func draw(seed uint64, stream int, k int64) float64 {
	return float64(int64(mix(seed+uint64(k)*0x9e3779b97f4a7c15+uint64(stream)*0xd1b54a32d192ed03))>>11) / (1 << 52)
}

// share hashes its arguments to a number in [0, 1).
func share(seed uint64, stream int, k int64) float64 { return (draw(seed, stream, k) + 1) / 2 }

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
