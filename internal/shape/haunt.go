package shape

import (
	"cmp"
	"slices"

	"halden.example/bracket/internal/wire"
)

const (
	// minRestlessness is the least restlessness at which a signal is taken to keep to its range.
	minRestlessness = 0.25
	// surprises is how many exits a window's length of samples is expected to hold, beyond those that the past shows.
	surprises = 0.25
)

// learnHaunts adds the ranges that the signal keeps returning to, where they beat a band centred on its value.
// A meter that dithers between two levels needs only half the width if its band is not centred.
func learnHaunts(p *wire.Profile, samples []float64) {
	var found []wire.Haunt
	var buffer [History]float64
	for size := longLag; size < 2*len(samples) && size <= History; size *= 2 {
		recent := samples[max(0, len(samples)-size):]
		restless := restlessness(recent)
		if restless < minRestlessness {
			continue
		}
		sorted := buffer[:copy(buffer[:], recent)]
		slices.Sort(sorted)
		for outside := 0; outside <= len(sorted)/4; outside = max(1, 2*outside) {
			if haunt, ok := narrowest(sorted, recent, outside, restless); ok && float64(haunt.Exits) < ExitRate(p, (haunt.Hi-haunt.Lo)/2) {
				found = append(found, haunt)
			}
		}
	}
	if haunt, ok := dither(samples); ok && haunt.Exits < p.Still {
		found = append(found, haunt)
	}
	copy(p.Haunts[:], best(found, len(p.Haunts)))
}

// restlessness is 1 for independent samples, and near 0 for a signal that wanders or shifts. It is von Neumann's ratio, halved.
func restlessness(samples []float64) float64 {
	mean, steps, spread := 0.0, 0.0, 0.0
	for _, v := range samples {
		mean += (v - samples[0]) / float64(len(samples))
	}
	for i, v := range samples {
		spread += (v - samples[0] - mean) * (v - samples[0] - mean)
		if i > 0 {
			steps += (v - samples[i-1]) * (v - samples[i-1])
		}
	}
	if spread == 0 {
		return 0
	}
	return min(1, steps/spread/2)
}

// narrowest is the narrowest range that holds all but so many of the samples.
func narrowest(sorted, recent []float64, outside int, restless float64) (wire.Haunt, bool) {
	n, first := len(sorted), 0
	span := n - 1 - outside
	for i := 1; i <= outside; i++ {
		if sorted[i+span]-sorted[i] < sorted[first+span]-sorted[first] {
			first = i
		}
	}
	lo, hi := sorted[first], sorted[first+span]
	away := func(v float64) bool { return v < lo || v > hi }
	exits := surprises + float64(outside)
	// An end that was reached only once will be passed about as often again, and sooner by a signal that wanders.
	for _, once := range [...]bool{sorted[first+1] != lo, sorted[first+span-1] != hi} {
		if once {
			exits += 1 / (restless * restless)
		}
	}
	// One stray sample is expected to be followed by a return. Two are taken for a move.
	return wire.Haunt{Lo: lo, Hi: hi, Exits: float32(min(1, exits/float64(n)))}, !away(recent[n-1]) || !away(recent[n-2])
}

// best keeps at most limit haunts, none both wider and more often left than another.
func best(found []wire.Haunt, limit int) []wire.Haunt {
	slices.SortStableFunc(found, func(a, b wire.Haunt) int {
		if wa, wb := a.Width(), b.Width(); wa != wb {
			return cmp.Compare(wa, wb)
		}
		return cmp.Compare(a.Exits, b.Exits)
	})
	kept := found[:0]
	for _, haunt := range found {
		if len(kept) == 0 || haunt.Exits < kept[len(kept)-1].Exits {
			kept = append(kept, haunt)
		}
	}
	for len(kept) > limit {
		least := 1
		gain := func(i int) float64 { return float64(kept[i-1].Exits) - float64(kept[i].Exits) }
		for i := 2; i < len(kept); i++ {
			if gain(i) < gain(least) {
				least = i
			}
		}
		kept = slices.Delete(kept, least, least+1)
	}
	return kept
}
