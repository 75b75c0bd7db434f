package wire

import "math"

//msgp:vartuple Profile LevelPair

// Profile is what a sensor has learned from its own samples. The zero Profile says nothing.
type Profile struct {
	// The next sample is expected at the latest one, plus Level and Slope, and each later one a Slope further.
	Level, Slope float32
	// Errors of that forecast are Noise that passes, Wander that adds up, and Drift in each sample from a wrong Slope.
	// All are standard deviations.
	Noise, Wander, Drift float32
	// Jumps is the chance in a sample of a move that those do not explain, and Jump its usual size.
	Jumps, Jump float32
	// Moves is the chance that a sample differs from the one before.
	Moves float32
	Grain Grain
	// Young says that it rests on too few samples to be more than a guess.
	Young     bool
	LevelPair LevelPair
}

// Known reports whether the profile says anything, and makes sense. Nothing may be chosen from one that does not.
func (p *Profile) Known() bool {
	const huge = math.MaxFloat32
	known := p.Moves > 0 && p.Grain.Places <= MaxPlaces && p.LevelPair.Lo <= p.LevelPair.Hi && max(p.Level, -p.Level, p.Slope, -p.Slope) <= huge
	return known && min(p.Noise, p.Wander, p.Drift, p.Jump, p.Jumps, p.LevelPair.Exits, p.LevelPair.Misses) >= 0 &&
		max(p.Noise, p.Wander, p.Drift, p.Jump) <= huge && max(p.Moves, p.Jumps, p.LevelPair.Exits, p.LevelPair.Misses) <= 1
}

// LevelPair is two levels that a signal keeps returning to, in grains from its latest sample.
// There are none if Exits is zero.
type LevelPair struct {
	Lo, Hi int8
	// Exits is the chance that a sample is outside them.
	Exits float32
	// Pattern, unless it is zero, foretells the level of each sample from the latest on, and fails in Misses of them.
	Pattern Pattern
	Misses  float32
}
