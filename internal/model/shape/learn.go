package shape

import (
	"math"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// History is how many samples a profile is learned from.
const History = 64

const (
	// priorStep of its range is how far a sensor is supposed to move in a sample, until it has been seen to.
	// That guess weighs as much as priorSamples, and so does a guess of one jump in priorCalm samples.
	priorStep, priorSamples, priorCalm = 0.001, 0.6, 32.0
	// A step of more than jumpSteps typical ones is a jump.
	jumpSteps = 6.0
	// recency is the weight of a sample against the one after it. For gustShare of the errors' size it is only gust.
	recency, gust, gustShare = 0.975, 0.65, 0.3
	// hiddenDrift of the wander, over the root of the samples, is a slope too weak to see.
	hiddenDrift = 0.4
	// In weighing the smoothers a sample counts as evidenceShare of one, since real errors are not Gaussian.
	evidenceShare = 0.72
)

// smoothers are settings of Holt's method: each error moves the level by follow of itself, and the slope by turn of that.
// odds is how likely each is beforehand.
var smoothers = [...]struct{ follow, turn, odds float64 }{
	{1, 0, 1}, {0.7, 0, 1}, {0.45, 0, 1}, {0.25, 0, 1}, {0.1, 0, 1},
	{1, 0.02, 0.33}, {0.6, 0.02, 0.33}, {0.25, 0.02, 0.33},
	{1, 0.4, 0.07}, {0.5, 0.4, 0.07}, {1, 1, 0.1},
}

// flatSmoothers come first, and never turn.
const flatSmoothers = 5

// gains is what an error does to each smoother, by the number of steps seen. While those are few, each counts as it would in their mean.
var gains = func() (g [History][len(smoothers)]struct{ level, slope float64 }) {
	for seen := range g {
		for i, s := range smoothers {
			follow := max(s.follow, 1/float64(seen+1))
			if g[seen][i].level = follow - 1; s.turn > 0 {
				g[seen][i].slope = follow * max(s.turn, 1/float64(seen+3))
			}
		}
	}
	return g
}()

// Learn returns the profile of a signal from its latest good samples, oldest first.
func Learn(samples []float64, limits interval.Interval) wire.Profile {
	var buffer [History]float64
	steps := buffer[:len(samples)-1]
	moves, total := 0.0, 0.0
	for i := range steps {
		steps[i] = samples[i+1] - samples[i]
		moves, total = moves*recency, total*recency+1
		if steps[i] != 0 {
			moves++
		}
	}
	p := wire.Profile{Grain: grainOf(samples), Moves: wire.Coarse((moves + priorSamples) / (total + priorSamples))}
	p.Young = len(samples) <= fewestMoves
	typical := typicalStep(steps, p.Grain.Size(), max(priorStep*limits.Width(), tiny))
	takeOutJumps(&p, steps, typical)
	forecast(&p, steps, typical)
	p.LevelPair = levelPairOf(samples, p.Grain)
	return p
}

// typicalStep is the geometric mean, which jumps hardly move.
func typicalStep(steps []float64, grain, prior float64) float64 {
	logs, n := priorSamples*log2(prior), priorSamples
	for _, step := range steps {
		if size := greater(math.Abs(step), grain/4); size > 0 {
			logs, n = logs+log2(greater(size, tiny)), n+1
		}
	}
	return math.Exp2(logs / n)
}

// takeOutJumps counts the steps that are far larger than usual and than those just before, and makes them NaN.
func takeOutJumps(p *wire.Profile, steps []float64, typical float64) {
	jumps := priorSamples / 2
	logs, total, lately := jumps*log2(4*jumpSteps*typical), jumps*priorCalm, typical
	for i, step := range steps {
		jumps, logs, total = jumps*recency, logs*recency, total*recency+1
		size, limit := math.Abs(step), jumpSteps*lately
		if lately < typical {
			limit = jumpSteps * typical
		}
		if size > limit {
			steps[i], jumps, logs = math.NaN(), jumps+1, logs+log2(size)
			size = min(size, 2*limit)
		}
		lately += (size - lately) * 2 * (1 - recency)
	}
	p.Jumps, p.Jump = wire.Coarse(jumps/total), wire.Coarse(math.Exp2(logs/jumps))
}

// forecast runs every smoother over the steps, and mixes them by the likelihood of their errors.
func forecast(p *wire.Profile, steps []float64, typical float64) {
	// Levels are kept relative to the latest sample.
	var level, slope, squares, lately [len(smoothers)]float64
	count, recent, seen := 0.0, 0.0, 0
	var usual [History]float64 // The steps that are no jumps, numbered from 1.
	for _, step := range steps {
		if !math.IsNaN(step) {
			count, recent, seen = count*recency+1, recent*gust+1, seen+1
			usual[seen] = step
		}
	}
	// Each smoother takes four steps while it is in registers.
	at := 1
	for ; at+3 <= seen; at += 4 {
		gain, step := (*[4][len(smoothers)]struct{ level, slope float64 })(gains[at:]), (*[4]float64)(usual[at:])
		for i := range flatSmoothers {
			a := step[0] - level[i]
			b := step[1] - gain[0][i].level*a
			c := step[2] - gain[1][i].level*b
			d := step[3] - gain[2][i].level*c
			level[i] = gain[3][i].level * d
			a, b, c, d = a*a, b*b, c*c, d*d
			squares[i], lately[i] = (((squares[i]*recency+a)*recency+b)*recency+c)*recency+d, (((lately[i]*gust+a)*gust+b)*gust+c)*gust+d
		}
		for i := flatSmoothers; i < len(smoothers); i++ {
			s := slope[i]
			a := step[0] - level[i] - s
			s += gain[0][i].slope * a
			b := step[1] - gain[0][i].level*a - s
			s += gain[1][i].slope * b
			c := step[2] - gain[1][i].level*b - s
			s += gain[2][i].slope * c
			d := step[3] - gain[2][i].level*c - s
			level[i], slope[i] = gain[3][i].level*d, s+gain[3][i].slope*d
			a, b, c, d = a*a, b*b, c*c, d*d
			squares[i], lately[i] = (((squares[i]*recency+a)*recency+b)*recency+c)*recency+d, (((lately[i]*gust+a)*gust+b)*gust+c)*gust+d
		}
	}
	for ; at <= seen; at++ {
		gain := &gains[at]
		for i := range smoothers {
			miss := usual[at] - level[i] - slope[i]
			level[i], slope[i] = gain[i].level*miss, slope[i]+gain[i].slope*miss
			squares[i], lately[i] = squares[i]*recency+miss*miss, lately[i]*gust+miss*miss
		}
	}
	prior, least := priorSamples*typical*typical, math.Inf(1)
	for _, s := range squares {
		least = min(least, s+prior)
	}
	var sum struct{ weight, level, slope, noise, wander, drift float64 }
	for i, s := range smoothers {
		weight := s.odds * math.Exp2(evidenceShare*count/2*(log2(least)-log2(squares[i]+prior)))
		variance := (1-gustShare)*(squares[i]+prior)/(count+priorSamples) + gustShare*(lately[i]+prior)/(recent+priorSamples)
		lasting := variance * s.follow * s.follow
		sum.weight += weight
		sum.level += weight * level[i]
		sum.slope += weight * slope[i]
		sum.noise += weight * (variance - lasting)
		sum.wander += weight * lasting
		sum.drift += weight * lasting * (hiddenDrift*hiddenDrift/(count+1) + s.turn/2)
	}
	p.Noise = wire.Coarse(math.Sqrt(sum.noise / sum.weight))
	p.Wander, p.Drift = wire.Coarse(math.Sqrt(sum.wander/sum.weight)), wire.Coarse(math.Sqrt(sum.drift/sum.weight))
	// What is far smaller than its own error is not worth its bits.
	if level := sum.level / sum.weight; math.Abs(level) > float64(p.Wander)/16 {
		p.Level = wire.Coarse(level)
	}
	if slope := sum.slope / sum.weight; math.Abs(slope) > float64(p.Drift)/4 {
		p.Slope = wire.Fine(slope)
	}
}

// greater is max for sizes, which are never negative. The builtin takes five times as long, for the sake of NaN and -0.
func greater(a, b float64) float64 {
	return math.Float64frombits(max(math.Float64bits(a), math.Float64bits(b)))
}

// tiny stands in for a size of zero.
const tiny = 1e-30

// log2 is within 0.09 of the logarithm, exact at powers of two, and rises steadily between them.
func log2(x float64) float64 { return float64(math.Float64bits(x))/(1<<52) - 1023 }
