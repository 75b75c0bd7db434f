package shape

import (
	"math"

	"halden.example/bracket/internal/model/wire"
)

const (
	// surprises is how many exits a history is expected to hold, beyond those that it shows.
	surprises = 0.3
	// contexts is how many ways the last two samples can fall on two levels. Looking further back foretold no better.
	contexts = 4
)

// levelPairOf finds the two levels that a meter dithers between: the latest, and the better of the two before it.
func levelPairOf(samples []float64, grain wire.Grain) (best wire.LevelPair) {
	value := samples[len(samples)-1]
	tried, tries := value, 0
	for i := len(samples) - 2; i >= 0 && tries < 2 && grain.Units != 0; i-- {
		other := samples[i]
		if other == value || other == tried {
			continue
		}
		tried, tries = other, tries+1
		grains := math.Round((other - value) / grain.Size())
		h := between(samples, min(value, other), max(value, other))
		if h.Exits != 0 && math.Abs(grains) <= math.MaxInt8 && (best.Exits == 0 || h.Exits < best.Exits) {
			best = h
			best.Lo, best.Hi = int8(min(grains, 0)), int8(max(grains, 0))
		}
	}
	return best
}

// weights has that of a sample of each age, and of all up to that age.
var weights = func() (w [History]struct{ own, upTo float64 }) {
	total := 0.0
	for age := range w {
		w[age].own = math.Pow(recency, float64(age))
		total += w[age].own
		w[age].upTo = total
	}
	return w
}()

// between scores two levels, if most samples are on them and the signal has gone both ways between them.
// It expects each sample at the level that most often followed the same two before it.
func between(samples []float64, lo, hi float64) (h wire.LevelPair) {
	// Most signals do not dither, which the weight of their hits shows without a division for each sample.
	on := 0.0
	for i, v := range samples {
		if v == lo || v == hi {
			on += weights[(len(samples)-1-i)&(History-1)].own
		}
	}
	if 2.001*on < weights[len(samples)-1].upTo {
		return h
	}
	var followed [contexts][2]float64
	context, turns, exits, hits, total := 0, 0, 0.0, 0.0, 0.0
	weight := math.Pow(recency, float64(len(samples)-1))
	for i, v := range samples {
		level := 0
		if v-lo > hi-v {
			level = 1
		}
		if v == lo || v == hi {
			followed[context][level] += weight
			if hits += weight; i > 0 && samples[i-1] == [2]float64{hi, lo}[level] {
				turns++
			}
		} else if v < lo || v > hi {
			exits += weight
		}
		context, total, weight = (2*context+level)%contexts, total+weight, weight/recency
	}
	if turns < 2 || 2*hits < total {
		return h
	}
	h.Exits = wire.Coarse(min(1, (exits+surprises)/total))
	misses := total
	for _, counts := range followed {
		misses -= max(counts[0], counts[1])
	}
	var pattern wire.Pattern
	for age := range wire.PatternBits {
		level := context % 2
		pattern |= wire.Pattern(level) << age
		if followed[context][1-level] > followed[context][level] {
			level = 1 - level
		}
		context = (2*context + level) % contexts
	}
	if 2*misses <= total && pattern != 0 && pattern != math.MaxUint32 {
		h.Pattern, h.Misses = pattern, wire.Coarse(min(1, (max(misses, 0)+surprises)/total))
	}
	return h
}
