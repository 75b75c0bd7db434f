package shape

import "halden.example/bracket/internal/wire"

// contexts is how many ways the last two samples can fall on two levels. Looking further back foretold no better.
const contexts = 4

// dither foretells a signal that switches between two levels in a rhythm, as a meter that counts whole pulses does.
// Each sample is expected at the level that most often followed the same two before it.
func dither(samples []float64) (wire.Haunt, bool) {
	last := len(samples) - 1
	other := last
	for other >= 0 && samples[other] == samples[last] {
		other--
	}
	if other < 0 || len(samples) < longLag {
		return wire.Haunt{}, false
	}
	haunt := wire.Haunt{Lo: min(samples[other], samples[last]), Hi: max(samples[other], samples[last])}
	var followed [contexts][2]int
	context := 0
	for _, v := range samples {
		level := 0
		if v-haunt.Lo > haunt.Hi-v {
			level = 1
		}
		if v == haunt.Lo || v == haunt.Hi {
			followed[context][level]++
		}
		context = (2*context + level) % contexts
	}
	misses := len(samples)
	for _, counts := range followed {
		misses -= max(counts[0], counts[1])
	}
	if 2*misses > len(samples) {
		return wire.Haunt{}, false
	}
	haunt.Exits = float32((float64(misses) + surprises) / float64(len(samples)))
	for age := range wire.PatternBits {
		level := context % 2
		haunt.Pattern |= wire.Pattern(level) << age
		if followed[context][1-level] > followed[context][level] {
			level = 1 - level
		}
		context = (2*context + level) % contexts
	}
	return haunt, haunt.Pattern != 0
}
