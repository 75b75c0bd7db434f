package shape

import (
	"math"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

// History is how many samples a profile is learned from.
const History = 64

const (
	// priorStep of its range is how far a sensor is supposed to move in a sample, until it has been seen to.
	// That guess weighs as much as priorSamples.
	priorStep, priorSamples = 1.0 / 800, 0.5
	// A step of more than jumpSteps typical ones is a jump.
	jumpSteps = 7
	// The estimate from single steps gives way to that from long strides if they differ oddStrides times, and to
	// replayed exits if they differ by oddReplay standard deviations. It then weighs as much as priorExits of those.
	oddStrides, oddReplay, priorExits = 4, 2, 3
	// recency is the weight of a sample against the one after it.
	recency = 0.99
	// trendScore is how many standard errors from zero a trend must be.
	trendScore = 3.5
	// A trend that is too weak to show, or the error in one that does, is taken as hiddenDrift mean steps over the root of their number.
	hiddenDrift = 0.7
	// longLag is the span, in samples, over which drift and a pull back to the mean show.
	longLag = 8
	// overshoot is how far, in steps, a random walk that is sampled now and then is past a limit when it is caught.
	overshoot = 0.58
)

// Learn returns the profile of a signal from its latest good samples, oldest first.
func Learn(samples []float64, limits interval.Interval) wire.Profile {
	var level, steps, strides, weights [History]float64
	trend := trendOf(samples)
	n, total := len(samples)-1, 0.0
	spread := interval.Point(samples[0])
	for i, v := range samples {
		level[i] = v - trend*float64(i)
		spread = spread.Hull(interval.Point(level[i]))
	}
	logSum, moves, moved := 0.0, 0, 0.0
	for i, weight := n-1, 1.0; i >= 0; i, weight = i-1, weight*recency {
		steps[i], weights[i], total = math.Abs(level[i+1]-level[i]), weight, total+weight
		if i+1 >= longLag {
			strides[i] = math.Abs(level[i+1] - level[i+1-longLag])
		}
		if steps[i] > 0 {
			_, exponent := math.Frexp(steps[i])
			logSum, moves, moved = logSum+float64(exponent)-0.5, moves+1, moved+weight
		}
	}
	prior := max(priorStep*limits.Width(), math.SmallestNonzeroFloat32)
	typical := prior
	if moves > 0 {
		typical = max(math.Exp2(logSum/float64(moves)), math.SmallestNonzeroFloat32)
	}
	if moves > 3 {
		prior = typical
	}
	p := wire.Profile{Trend: trend, Least: typical / 2}
	p.Ratio = math.Pow(max(2*spread.Width(), 150*typical)/p.Least, 1.0/(wire.Rungs-1))

	jump := jumpSteps * typical
	drift := hiddenDrift * meanStep(steps[:n], weights[:n], jump, prior) / math.Sqrt(total+1)
	ceiling := (moved + 0.5) / (total + 0.5)
	p.Still = float32(ceiling)
	half := p.Least
	for i := range p.Exits {
		rate := (walkRate(steps[:n], weights[:n], half, jump) + priorSamples*stepRate(prior/half)) / (total + priorSamples)
		if n >= 2*longLag && rate < 0.7/longLag {
			long := walkRate(strides[longLag-1:n], weights[longLag-1:n], half, 2*jump) / longLag / (total * float64(n-longLag+1) / float64(n))
			if long > oddStrides*rate || rate > oddStrides*long {
				rate = (rate + long) / 2
			}
		}
		if replayed, expected := replayedExits(level[:n+1], weights[:n], half), rate*total; math.Abs(replayed-expected) > oddReplay*math.Sqrt(expected) {
			rate = (replayed + priorExits) / (total + priorExits/rate)
		}
		// Wandering out of a band takes the square of its width, so it is drift that ends the wide ones.
		ceiling = min(ceiling, max(rate, drift/(half+drift)))
		p.Exits[i] = float32(ceiling)
		half *= p.Ratio
	}
	learnHaunts(&p, samples)
	return p
}

// meanStep leaves out the jumps.
func meanStep(steps, weights []float64, jump, prior float64) float64 {
	sum, total := priorSamples*prior, priorSamples
	for i, step := range steps {
		if step <= jump {
			sum, total = sum+weights[i]*step, total+weights[i]
		}
	}
	return sum / total
}

// stepRate is how much one step of x half-widths adds to the rate of exits of a random walk.
func stepRate(x float64) float64 {
	if x > 1 {
		return 1
	}
	x /= 1 + overshoot*x
	return x * x
}

func walkRate(steps, weights []float64, half, jump float64) (sum float64) {
	perHalf := 1 / half
	for i, step := range steps {
		if step > jump { // one jump says little about the size of the next
			sum += weights[i] * step / (step + half)
		} else {
			sum += weights[i] * stepRate(step*perHalf)
		}
	}
	return sum
}

// replayedExits counts the pushes that a band of this half-width, recentred at each, would have caused.
func replayedExits(level, weights []float64, half float64) (exits float64) {
	centre := level[0]
	for i, v := range level[1:] {
		if math.Abs(v-centre) > half {
			centre, exits = v, exits+weights[i]
		}
	}
	return exits
}

// trendOf is the mean step of the latest samples, or zero if chance could explain it.
func trendOf(samples []float64) float64 {
	for _, span := range [...]int{longLag, 3 * longLag, History} {
		n := min(span, len(samples)-1)
		if n < longLag/2 {
			break
		}
		recent := samples[len(samples)-1-n:]
		mean, squares := (recent[n]-recent[0])/float64(n), 0.0
		for i := range n {
			off := recent[i+1] - recent[i] - mean
			squares += off * off
		}
		// Few samples give a poor estimate of the error, so they must show more.
		score := trendScore * (1 + 4/float64(n))
		if mean != 0 && mean*mean*float64(n*(n-1)) > score*score*squares {
			return mean
		}
	}
	return 0
}
