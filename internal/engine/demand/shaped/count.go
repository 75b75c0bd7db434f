package shaped

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

const (
	thresholdMemory = 10 * time.Minute
	// One count may keep maxThresholds. Once all together have mostThresholds, each is sure of only fewThresholds.
	maxThresholds, mostThresholds, fewThresholds = 4096, 1 << 18, 8
	// sideMarks is how many thresholds a sensor is told of on each side, beyond those it may already straddle.
	sideMarks = 12
	maxMarks  = 96
	// costLevels is how many costs, each costRatio times the last, the worth of a count's slack is kept for.
	costLevels, costRatio = 6, 3
	// slackMemory is how many episodes the worth of slack is averaged over.
	slackMemory = 8
	// leastPaid is the share of its cost that a sensor is charged for straddling a threshold that has needed no probes.
	leastPaid = 0.02
	// rateMemory is the most episodes that a threshold's rate rests on.
	rateMemory = 40
	// discount of each threshold's first sighting is taken as evidence of new thresholds nearby, not of its own return.
	discount = 0.5
	// A probe brings spares, copies and requests for vouches, which make it probeExtras times as dear as a push.
	probeExtras = 1.3
	// A threshold's price is averaged with those of up to poolSide others on each side, within poolReach of the range,
	// unless their numbers of episodes differ by over poolDeviations standard deviations.
	poolSide, poolReach, poolDeviations = 4, 0.005, 2.5
	// priceLife is short against a sample, in which prices move little.
	priceLife = 50 * time.Millisecond
)

// thresholds is the counts that are asked of one set: the thresholds seen so far, and where new ones tend to fall.
type thresholds struct {
	novelty
	strangers strangers
	// own is nil unless each sensor's thresholds are these times a number of its own.
	own  *query.OwnTest
	seen []threshold
	// places is where those are, and prices what they cost at pricedAt. Contacts come in bursts, and each reads dozens.
	places   []float64
	prices   [][costLevels]float32
	pricedAt clock.Time
}

// threshold is the demand at one limit. An episode is a sample in which it was asked, since those share their probes.
type threshold struct {
	at          float64
	first, last clock.Time
	episodes    float64
	// paid[i] is the share of its cost that straddling has lately cost, per episode, a sensor of cost costRatio^i.
	// A dear sensor is left in the slack, and pays only for the cheaper one that it displaces.
	paid    [costLevels]float32
	dearest float64
	// returned says that it has been asked more than once.
	returned bool
}

func (t *thresholds) find(at float64) (int, bool) {
	return slices.BinarySearch(t.places, at)
}

func (t *thresholds) asked(now clock.Time, test query.Comparison) {
	at := test.Cut()
	if !t.limits.Contains(at) {
		return
	}
	i, found := t.find(at)
	returned := found || t.strangers.has(at)
	if !returned {
		t.note(now, test)
		had := t.strangers.prevail()
		if t.strangers.came(at, followReach*t.limits.Width()); t.strangers.prevail() {
			if t.strangers.add(at, t.pace(now, 1)*t.period.Seconds()); !had {
				t.forget(func(s threshold) bool { return !s.returned })
			}
			return
		}
	}
	if !found {
		if len(t.seen) >= maxThresholds {
			t.forgetOlderHalf()
			i, _ = t.find(at)
		}
		t.seen = slices.Insert(t.seen, i, threshold{at: at, first: now, last: now, episodes: 1})
		t.places, t.prices = slices.Insert(t.places, i, at), slices.Insert(t.prices, i, t.price(now, &t.seen[i]))
	}
	s := &t.seen[i]
	if returned && !s.returned {
		s.returned = true
		t.strangers.cameBack()
	}
	if now.Sample(t.period) != s.last.Sample(t.period) {
		s.paid, s.dearest = s.shares(), 0
		s.episodes++
		// Keep the rate, and forget how long it has held, so that it can change.
		if s.episodes > rateMemory {
			s.episodes, s.first = s.episodes/2, s.first+(now-s.first)/2
		}
	}
	s.last = now
}

func (t *thresholds) forgetOlderHalf() {
	lasts := make([]clock.Time, len(t.seen))
	for i := range t.seen {
		lasts[i] = t.seen[i].last
	}
	slices.Sort(lasts)
	t.forget(func(s threshold) bool { return s.last <= lasts[len(lasts)/2] })
}

func (t *thresholds) forget(which func(threshold) bool) {
	// The lists are made anew, so that their memory is given back.
	t.seen = slices.Clone(slices.DeleteFunc(t.seen, which))
	t.places, t.prices, t.pricedAt = make([]float64, len(t.seen)), make([][costLevels]float32, len(t.seen)), -clock.Never
	for i := range t.seen {
		t.places[i] = t.seen[i].at
	}
}

func (t *thresholds) probed(test query.Comparison, dearest float64) {
	if i, found := t.find(test.Cut()); found {
		t.seen[i].dearest = max(t.seen[i].dearest, dearest)
	} else if t.strangers.prevail() {
		t.strangers.probed(dearest)
	}
}

// shares is paid with the present episode taken in.
func (s *threshold) shares() (paid [costLevels]float32) {
	weight, cost := float32(1/min(s.episodes, slackMemory)), 1.0
	for i, was := range s.paid {
		paid[i] = was + weight*(float32(min(1, s.dearest/cost))-was)
		cost *= costRatio
	}
	return paid
}

// rate is how many episodes a second to expect.
func (t *thresholds) rate(now clock.Time, s *threshold) float64 {
	overAll := (s.episodes - discount) / (t.watched(now, s.first) + 2*t.period).Seconds()
	sinceFirst := (s.episodes - 2) / (now.Sub(s.first) + t.period).Seconds()
	return min(max(overAll, sinceFirst), 3/max(now.Sub(s.last), 3*t.period).Seconds())
}

// price is what straddling the threshold costs, per second and in contacts, a sensor at each level of cost.
func (t *thresholds) price(now clock.Time, s *threshold) (price [costLevels]float32) {
	paid, rate := s.paid, float32(probeExtras*t.rate(now, s))
	if s.episodes < slackMemory {
		paid = s.shares()
	}
	for i := range price {
		if price[i] = rate * max(paid[i], leastPaid); s.episodes == 1 && now.Sub(s.first) < t.period {
			// Nothing is known yet of a threshold that is being asked for the first time, and it may well stay.
			price[i] = float32(0.25 / t.period.Seconds())
		}
	}
	return price
}

func (t *thresholds) reprice(now clock.Time) {
	if now.Add(-priceLife) >= t.pricedAt {
		for i := range t.seen {
			t.prices[i] = t.price(now, &t.seen[i])
		}
		t.pool()
		t.pricedAt = now
	}
}

// pool evens out the luck of thresholds that are drawn from one distribution. Otherwise bands would crowd over
// those that happen not to have been asked lately, which are as likely as any to be asked next.
func (t *thresholds) pool() {
	// own keeps the prices that have been replaced, for as long as they are neighbours.
	var own [poolSide + 1][costLevels]float32
	for i := range t.seen {
		own[i%len(own)] = t.prices[i]
		sum, pooled := [costLevels]float32{}, float32(0)
		for j := max(0, i-poolSide); j < min(len(t.seen), i+poolSide+1); j++ {
			price := &t.prices[j]
			if j < i {
				price = &own[j%len(own)]
			}
			if t.alike(&t.seen[i], &t.seen[j]) {
				for level := range sum {
					sum[level] += price[level]
				}
				pooled++
			}
		}
		for level := range sum {
			t.prices[i][level] = sum[level] / pooled
		}
	}
}

func (t *thresholds) alike(a, b *threshold) bool {
	apart := a.episodes - b.episodes
	return math.Abs(a.at-b.at) <= poolReach*t.limits.Width() && apart*apart <= poolDeviations*poolDeviations*(a.episodes+b.episodes)
}

// near returns the thresholds near a sensor, and a price on width for those that are not listed.
func (t *thresholds) near(now clock.Time, near interval.Interval, cost float64, period time.Duration) (marks []wire.Mark, price float64) {
	low, _ := t.find(near.Lo)
	high, _ := t.find(near.Hi)
	foreseen, price := t.foresee(now, near, period)
	level := math.Log(cost) / math.Log(costRatio)
	below := min(int(level), costLevels-2)
	between, seconds := float32(min(1, level-float64(below))), period.Seconds()
	if paid := &t.strangers.paid; t.strangers.prevail() {
		price *= max(float64(paid[below]+(paid[below+1]-paid[below])*between), leastPaid)
	}
	t.reprice(now)
	priceOf := func(i int) float64 {
		price := &t.prices[i]
		return min(1, float64(price[below]+(price[below+1]-price[below])*between)*seconds)
	}
	if high-low > maxMarks {
		return foreseen, price + float64(high-low)*priceOf((low+high)/2)/near.Width()
	}
	// A band would not reach past thresholds that cost more than a contact in every sample.
	for total, limit := 0.0, max(0, low-sideMarks); low > limit && total < 2; low-- {
		total += priceOf(low - 1)
	}
	for total, limit := 0.0, min(len(t.seen), high+sideMarks); high < limit && total < 2; high++ {
		total += priceOf(high)
	}
	marks = make([]wire.Mark, 0, high-low)
	for i := low; i < high; i++ {
		marks = append(marks, wire.Mark{At: t.places[i], Rate: float32(priceOf(i))})
	}
	return merged(foreseen, marks), price
}

// merged takes two lists of marks that are in order, and joins the marks at one place.
func merged(a, b []wire.Mark) []wire.Mark {
	if len(a) == 0 {
		return b
	}
	out := make([]wire.Mark, 0, len(a)+len(b))
	for _, mark := range b {
		for ; len(a) > 0 && a[0].At <= mark.At; a = a[1:] {
			if a[0].At < mark.At {
				out = append(out, a[0])
			} else {
				mark.Rate += a[0].Rate * (1 - mark.Rate)
			}
		}
		out = append(out, mark)
	}
	out = append(out, a...)
	return out[:min(len(out), 8*maxMarks)]
}
