package shaped

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/query"
)

const (
	// window is how many samples demand is judged over.
	window = 20
	// Promises are fitted to the tightest width that was asked for in often of those samples. Probes serve tighter ones.
	often = 3
	// crowd is the weight of the demands that may be kept for long. Beyond it, none is kept idle for even crowdedLife.
	crowd, crowdedLife = 4096, 20 * time.Second
	// pushShare is the share of samples in which a set must be asked about for pushes to be worth their waste.
	pushShare = 0.6
	// A sensor is slow if lapseTrips of its lags do not fit a deadline: a signal, a probe and its reply, and their tails.
	lapseTrips = 6
	// A lease lasts at least minLease samples, or minSlowLease for a slow sensor, and grows to maxLease.
	minLease, minSlowLease = 55, 300
	maxLease               = 10 * time.Minute
)

// demand is the recent questions of one kind about one set of sensors.
type demand struct {
	key
	members  []int32
	period   time.Duration
	attached bool
	attachAt clock.Time

	// since is when the present run of questions began.
	since, last clock.Time
	episodes    [window]episode

	// The rest is derived by review: the share of samples with a question, and the width and deadline to serve.
	reviewed int64
	share    float64
	standing bool
	width    float64
	deadline time.Duration

	price      price
	thresholds thresholds
	cut        cut
}

// episode is the strictest of the questions in one sample. It is empty while deadline is zero.
type episode struct {
	sample   int64
	width    float64
	deadline time.Duration
}

func newDemand(now clock.Time, k key, members []int32, store *evidence.Store) *demand {
	d := &demand{key: k, members: members, period: math.MaxInt64, since: now, last: now, attachAt: now}
	limits := store.Sensors[members[0]].Limits
	for _, sensor := range members {
		state := &store.Sensors[sensor]
		d.period = min(d.period, store.Banks[state.Bank].Period)
		limits, d.price.ranges = limits.Hull(state.Limits), d.price.ranges+state.Limits.Width()
	}
	d.thresholds.novelty = novelty{born: now, limits: limits, period: d.period}
	d.price.fill = firstFill
	d.price.due, d.cut.due, d.cut.usual = now, now, math.Inf(-1)
	return d
}

func (d *demand) asked(now clock.Time, width float64, deadline time.Duration) {
	if now.Sub(d.last) > window*d.period {
		d.since = now
	}
	d.last = now
	sample := now.Sample(d.period)
	e := &d.episodes[(sample%window+window)%window]
	if e.sample != sample || e.deadline == 0 {
		*e = episode{sample, width, deadline}
		d.price.endSample()
	} else if width >= e.width && deadline >= e.deadline {
		return
	}
	e.width, e.deadline, d.reviewed = min(e.width, width), min(e.deadline, deadline), math.MinInt64
}

func (d *demand) review(now clock.Time) {
	sample := now.Sample(d.period)
	if d.reviewed == sample {
		return
	}
	d.reviewed = sample
	widths, deadline := make([]float64, 0, window), time.Duration(math.MaxInt64)
	for _, e := range d.episodes {
		if e.deadline != 0 && sample-e.sample < window {
			widths, deadline = append(widths, e.width), min(deadline, e.deadline)
		}
	}
	samples := min(window, sample-d.since.Sample(d.period)+1)
	d.share = float64(len(widths)) / float64(max(samples, often))
	// Demand has ended once it has been missing for several times its usual gap.
	d.standing = len(widths) >= often-1 && d.share*float64(now.Sub(d.last)) < 4*float64(d.period)
	if len(widths) > 0 {
		slices.Sort(widths)
		d.width, d.deadline = widths[min(often-1, (len(widths)-1)/2)], deadline
	}
}

// starting reports whether it is too soon to tell if the demand will stand.
func (d *demand) starting(now clock.Time) bool {
	return d.last.Sub(d.since) < often*d.period && now.Sub(d.last) < d.period
}

// lease is for how long a sensor should push when it leaves its promise, rather than let it lapse.
//
// A lapse costs nothing unless a question follows, and then a probe, so pushing buys only time. That is worth
// having while most samples are asked about, and is needed where a lapse and a probe would not fit the deadline.
// Demand is expected to last about as long again as it already has.
func (d *demand) lease(now clock.Time, sensor *evidence.Sensor) time.Duration {
	starting := d.starting(now)
	slow := lapseTrips*sensor.Lag > d.deadline
	age := min(d.last.Sub(d.since), maxLease)
	// A declared rate keeps a lapsed sensor's interval narrow, and a count has slack for a few of those.
	slow = slow && (d.kind != query.Count || math.IsInf(sensor.Step, 1))
	if slow && (d.standing || starting) {
		return max(age, minSlowLease*d.period)
	} else if d.standing && d.share >= pushShare || starting {
		return max(age, minLease*d.period)
	}
	return 0
}

// weight is 1 for a small set, and more for one that holds much memory: 65 for the whole of a large site.
func (d *demand) weight(site int) int { return 1 + len(d.members)/max(1024, site/64) }

func (d *demand) forgotten(now clock.Time, totalWeight int) bool {
	life := window * d.period
	if totalWeight > crowd {
		life = min(life, crowdedLife) / time.Duration(1+totalWeight/crowd)
	} else if d.kind == query.Count {
		life = max(life, thresholdMemory)
	}
	return now.Sub(d.last) > life
}

// refreshGap spaces the passes over a set's members, so that they take a bounded share of the time.
func (d *demand) refreshGap(least time.Duration) time.Duration {
	return least + time.Duration(len(d.members))*5*time.Microsecond
}
