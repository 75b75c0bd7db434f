package cover

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// line is sensors that measure about 230, with their true values.
type line struct {
	contenders []Contender
	values     []float64
}

// cachedAs gives the interval of a sensor that last reported this value. The physical limits are 0 and 280.
var cachedAs = map[string]func(r *rand.Rand, last float64) (lo, hi float64){
	"equal widths": func(_ *rand.Rand, last float64) (float64, float64) { return last - 1.5, last + 1.5 },
	"wide":         func(_ *rand.Rand, last float64) (float64, float64) { return last - 6, last + 6 },
	"mixed widths": mixedWidth,
	"floors": func(_ *rand.Rand, last float64) (float64, float64) {
		if last < 227 {
			return last - 1.5, last + 1.5
		}
		return 222 + 0.4*(last-222), 280
	},
	"some at limits": func(r *rand.Rand, last float64) (float64, float64) {
		if r.IntN(20) == 0 {
			return 0, 280
		}
		return mixedWidth(r, last)
	},
	"all at limits": func(*rand.Rand, float64) (float64, float64) { return 0, 280 },
}

func mixedWidth(r *rand.Rand, last float64) (float64, float64) {
	half := 1.5 * math.Exp(r.NormFloat64())
	return last - half, last + half
}

func drawLine(r *rand.Rand, kind string, n int) line {
	l := line{make([]Contender, n), make([]float64, n)}
	for i := range n {
		last := 230 + 2*r.NormFloat64()
		lo, hi := cachedAs[kind](r, last)
		l.contenders[i] = Contender{Sensor: int32(i), Lo: lo, Hi: hi, Cost: drawCost(r), Guess: last, Doubt: min(1, (hi-lo)/4)}
		l.values[i] = max(lo, min(hi, last+r.NormFloat64()*min(1, (hi-lo)/4)))
	}
	return l
}

func bounds(c []Contender) (floor, ceiling float64) {
	floor, ceiling = math.Inf(1), math.Inf(1)
	for _, x := range c {
		floor, ceiling = min(floor, x.Lo), min(ceiling, x.Hi)
	}
	return floor, ceiling
}

func (l line) probe(x *Contender) { x.Lo, x.Hi = l.values[x.Sensor], l.values[x.Sensor] }

// solve probes in rounds, and fails unless they reach the accuracy.
func (l line) solve(t *testing.T, accuracy float64, rounds int) (cost float64, used int) {
	t.Helper()
	c := slices.Clone(l.contenders)
	for ; used < rounds; used++ {
		_, ceiling := bounds(c)
		for i := range c {
			c[i].Quick, c[i].CanWait = used+1 < rounds, used+1 < rounds
		}
		batch, _ := Lowest(c, ceiling, accuracy)
		if len(batch) == 0 {
			break
		}
		for i := range batch {
			cost += batch[i].Cost
			l.probe(&batch[i])
		}
	}
	if floor, ceiling := bounds(c); floor < ceiling-accuracy {
		t.Fatalf("[%v, %v] after %d rounds is wider than %v", floor, ceiling, used, accuracy)
	}
	return cost, used
}

// hindsight is the least cost for one who knows the values: some sensor sets the ceiling, and all far below it are probed.
func (l line) hindsight(accuracy float64) float64 {
	_, ceiling := bounds(l.contenders)
	least, best := slices.Min(l.values), math.Inf(1)
	for setter := -1; setter < len(l.values); setter++ {
		top := ceiling
		if setter >= 0 {
			top = min(top, l.values[setter])
		}
		if least < top-accuracy {
			continue
		}
		cost := 0.0
		for i, x := range l.contenders {
			if i == setter || x.Lo < top-accuracy {
				cost += x.Cost
			}
		}
		best = min(best, cost)
	}
	return best
}

// exhaustive tries every subset of probes.
func (l line) exhaustive(accuracy float64) float64 {
	best := math.Inf(1)
	for subset := range 1 << len(l.values) {
		c, cost := slices.Clone(l.contenders), 0.0
		for i := range c {
			if subset>>i&1 == 1 {
				l.probe(&c[i])
				cost += c[i].Cost
			}
		}
		if floor, ceiling := bounds(c); floor >= ceiling-accuracy {
			best = min(best, cost)
		}
	}
	return best
}

func TestLowestAgainstExhaustiveSearch(t *testing.T) {
	for kind := range cachedAs {
		r := rand.New(rand.NewPCG(1, 1))
		var spent, atOnce, least float64
		for range 300 {
			l, accuracy := drawLine(r, kind, 1+r.IntN(9)), float64(r.IntN(3))/2
			best := l.exhaustive(accuracy)
			batch, _ := l.solve(t, accuracy, 1)
			rounds, _ := l.solve(t, accuracy, 4)
			if best != l.hindsight(accuracy) || rounds < best {
				t.Fatalf("%s: exhaustive %v, hindsight %v, rounds %v, one batch %v", kind, best, l.hindsight(accuracy), rounds, batch)
			}
			spent, atOnce, least = spent+rounds, atOnce+batch, least+best
		}
		if spent > min(1.35*least, atOnce) {
			t.Errorf("%s: spent %v where %v would do", kind, spent, least)
		}
	}
}

func TestRoundsComeCloseToHindsight(t *testing.T) {
	const trials = 400
	for kind := range cachedAs {
		r := rand.New(rand.NewPCG(2, 2))
		var hindsight float64
		var cost, used [5]float64
		for range trials {
			l, accuracy := drawLine(r, kind, 300), []float64{0.2, 0.5, 1}[r.IntN(3)]
			hindsight += l.hindsight(accuracy) / trials
			for _, rounds := range []int{1, 2, 4} {
				paid, taken := l.solve(t, accuracy, rounds)
				cost[rounds], used[rounds] = cost[rounds]+paid/trials, used[rounds]+float64(taken)/trials
			}
		}
		t.Logf("%s: one batch %.1f, two rounds %.1f (%.1f used), four %.1f (%.1f used), hindsight %.1f",
			kind, cost[1], cost[2], used[2], cost[4], used[4], hindsight)
		if cost[4] > 1.25*hindsight || cost[2] > 1.65*hindsight {
			t.Errorf("%s: too dear", kind)
		}
		if kind == "all at limits" && used[4] > 1.001 {
			t.Errorf("took %v rounds where every sensor has to be probed", used[4])
		}
	}
}

// Each pass includes copying the contenders back into their first order. The ceiling leaves nearly all in contention.
func BenchmarkLowest48000(b *testing.B) {
	for _, kind := range []string{"wide", "mixed widths", "all at limits"} {
		b.Run(kind, func(b *testing.B) {
			c := drawLine(rand.New(rand.NewPCG(3, 3)), kind, 48_000).contenders
			for i := range c {
				c[i].Quick, c[i].CanWait = true, true
			}
			work := slices.Clone(c)
			for b.Loop() {
				copy(work, c)
				Lowest(work, 232, 0.5)
			}
		})
	}
}
