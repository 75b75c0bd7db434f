package shaped

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

const (
	// The thresholds that a set's demand begins with are mostly standing ones, and count only firstSightings as news.
	firstSightings = 0.2
	// Before any has been seen, priorNovelty new thresholds a second are expected, anywhere in the range.
	// Those that follow a first are expected within about priorSpread of the range from it.
	priorNovelty, priorSpread = 0.02, 0.1
	// The pace of new thresholds rests on the last paceMemory of them at most, so that a rush shows at once.
	paceMemory = 16
	// A rush has begun if, at that pace, all the thresholds so far would have come rushRatio times sooner than they did.
	rushRatio = 3
	// There are two grains to each power of ten, such as 10 and 5, from the range's own downwards.
	grains = 7
	// People are taken to keep to a grain that roundShare of their thresholds were on.
	roundShare = 0.75
	// A sensor is told of sideRounds round numbers beyond each end of its interval, if that holds at most maxRounds.
	sideRounds, maxRounds = 4, 30
)

// novelty is where the thresholds that nobody has asked yet are likely to fall: near earlier ones, and on round numbers.
type novelty struct {
	born   clock.Time
	limits interval.Interval
	period time.Duration
	// weight counts first sightings, fading since at. sum and squares add up their places.
	weight, sum, squares float64
	at                   clock.Time
	// crowdedOut is the share of the memory's time whose sightings have given way to later ones. It fades as they do.
	crowdedOut float64
	// calmFor is how long after born the latest rush began.
	calmFor time.Duration
	// Of all the sightings, onGrain[i] were multiples of grain i. The next is expected to compare as the latest did.
	sightings float64
	onGrain   [grains]float64
	operator  query.Operator
	// usual is the coarsest grain that thresholds keep to, and usualChance the chance that the next one will.
	usual       grain
	usualChance float64
}

// grain is a round step. It is kept as a fraction, so that its multiples are the very numbers that people type.
type grain struct{ over, under float64 }

func (g grain) times(k float64) float64 { return k * g.over / g.under }

func (g grain) count(v float64) float64 { return v * g.under / g.over }

func (n *novelty) grain(i int) grain {
	_, exponent := math.Frexp(n.limits.Width())
	power := int(math.Floor(float64(exponent)*math.Ln2/math.Ln10)) - i/2
	return grain{math.Pow10(max(power, 0)), math.Pow10(max(-power, 0)) * float64(1+i%2)}
}

func (n *novelty) note(now clock.Time, test query.Comparison) {
	fade := n.fade(now)
	place, weight := test.Limit-n.limits.Lo, 1.0
	if now.Sub(n.born) < warmSamples*n.period {
		weight = firstSightings
	}
	kept := 1 - weight/paceMemory
	n.crowdedOut, fade = 1-(1-n.crowdedOut*fade)*kept, fade*kept
	n.weight, n.at = n.weight*fade+weight, now
	n.sum, n.squares = n.sum*fade+weight*place, n.squares*fade+weight*place*place
	n.sightings, n.operator = n.sightings+1, test.Operator
	for i := range n.onGrain {
		if g := n.grain(i); g.times(math.Round(g.count(test.Limit))) == test.Limit {
			n.onGrain[i]++
		}
	}
	n.usual, n.usualChance = n.usualGrain()
	if took := n.sightings / n.pace(now, 1); n.weight > paceMemory/2 && rushRatio*took < (now.Sub(n.born)-n.calmFor).Seconds() {
		n.calmFor = now.Sub(n.born) - time.Duration(took*float64(time.Second))
	}
}

// pace is how many new thresholds a second have lately come, given how far their sightings have faded.
func (n *novelty) pace(now clock.Time, fade float64) float64 {
	return n.weight * fade / max(n.memory(now)*(1-n.crowdedOut*fade), priceLife.Seconds())
}

// watched is the time over which a threshold that was first seen then might have been asked. The calm before a rush says nothing of the rush's thresholds.
func (n *novelty) watched(now, first clock.Time) time.Duration {
	since := n.born.Add(n.calmFor)
	if first < since {
		since = n.born
	}
	return min(now.Sub(since), thresholdMemory)
}

// memory grows with the demand's age, so that the thresholds seen at its start soon stop counting as news.
func (n *novelty) memory(now clock.Time) float64 {
	return min(max(now.Sub(n.born)/3, 10*time.Second), thresholdMemory).Seconds()
}

func (n *novelty) fade(now clock.Time) float64 {
	if n.weight == 0 {
		return 0
	}
	return math.Exp(-now.Sub(n.at).Seconds() / n.memory(now))
}

// density is how many new thresholds a second are expected in each unit of the range near v.
func (n *novelty) density(now clock.Time, v float64) float64 {
	span := max(n.limits.Width(), math.SmallestNonzeroFloat32)
	density := priorNovelty / span
	if n.weight > 0 {
		mean := n.sum / n.weight
		spread := math.Sqrt(max(0, n.squares/n.weight-mean*mean) + priorSpread*priorSpread*span*span/n.weight)
		// The tails are heavy, since the next threshold may be well outside those seen.
		z := (v - n.limits.Lo - mean) / spread
		tail := 1 + z*z/5
		// A few sightings may be standing thresholds, but many in a row are not.
		fade := n.fade(now)
		trust := discount + (1-discount)*n.weight*fade/paceMemory
		density += trust * n.pace(now, fade) * 0.38 / spread / (tail * tail * tail)
	}
	return density
}

func (n *novelty) usualGrain() (grain, float64) {
	for i, on := range n.onGrain {
		if on > roundShare*n.sightings {
			return n.grain(i), on / (n.sightings + 1)
		}
	}
	return grain{1, 1}, 0
}

// foresee prices new thresholds for a sensor that was last known to be in near. A band that ends on a round number
// will not straddle it, so their part of the price is put on those numbers, and the rest on width.
func (t *thresholds) foresee(now clock.Time, near interval.Interval, period time.Duration) (marks []wire.Mark, price float64) {
	price = t.density(now, near.Mid()) * period.Seconds()
	if g, chance := t.usual, t.usualChance; chance > 0 && g.count(near.Width()) < maxRounds {
		first, rate := math.Floor(g.count(near.Lo))-sideRounds, float32(min(1, chance*price*g.times(1)))
		marks = make([]wire.Mark, 0, int(g.count(near.Width()))+2*(sideRounds+1))
		next, _ := t.find(g.times(first - 1))
		for k := range cap(marks) {
			at := query.Comparison{Operator: t.operator, Limit: g.times(first + float64(k))}.Cut()
			for next < len(t.places) && t.places[next] < at {
				next++
			}
			if next == len(t.places) || t.places[next] != at {
				marks = append(marks, wire.Mark{At: at, Rate: rate})
			}
		}
		price *= 1 - chance
	}
	return marks, price
}
