package prospect

import (
	"math"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// This file is the one model by which a plan judges "will it arrive in time?". A delay is log-normal about its usual time,
// unless its link is in trouble. A trip is the usual time from a probe until its reply. A lag is a sensor's usual delay to its station, one way.

const (
	// tripSpread is the standard deviation of the logarithm of a round trip. A blocker has blockerSpread, since its
	// usual time may be known from only a few signals.
	tripSpread, blockerSpread = 0.2, 0.3
	// With troubleChance, a message meets a link that has just failed. lostShare of those are lost. The rest take up to
	// mostSlowing times as long as usual, evenly on a log scale.
	troubleChance, lostShare, mostSlowing = 0.002, 0.5, 100
	// What has a slim chance is still tried. A plan leaves time for what is unlikely, and guards against all but what is rare.
	slim, unlikely, rare = 0.125, 0.05, 0.003
)

var (
	quickestTrip, luckyTrip = tripWithin(rare), tripWithin(slim)
	tailTrip, overdueTrip   = tripWithin(1 - unlikely), tripWithin(1 - rare)
	// No round trip is taken to outlast sureTrip, which spares most probes a logarithm.
	sureTrip = tripWithin(1 - 1e-7)
)

// tripWithin is the multiple of its usual time within which a round trip ends with that chance.
func tripWithin(chance float64) float64 { return math.Exp(tripSpread * deviations(chance)) }

// deviations is the standard normal value below which that chance lies, and beyond is the chance above a value.
func deviations(chance float64) float64 { return math.Sqrt2 * math.Erfinv(2*chance-1) }
func beyond(z float64) float64          { return math.Erfc(z/math.Sqrt2) / 2 }

// Arrival is a blocker's signal or reply.
type Arrival struct {
	// It set out at From, and had not come by UnheardAt.
	From, UnheardAt clock.Time
	Usual           time.Duration
	// Troubled says that its link is known to be in trouble.
	Troubled bool
}

// ChanceBy is the chance that it has come by a time.
func (a Arrival) ChanceBy(t clock.Time) float64 {
	return max(0, 1-a.outlasts(t.Sub(a.From))/a.outlasts(a.UnheardAt.Sub(a.From)))
}

func (a Arrival) outlasts(d time.Duration) float64 {
	if d <= 0 {
		return 1
	}
	slowing := math.Log(float64(d) / float64(max(a.Usual, time.Millisecond)))
	inTrouble := 1 - (1-lostShare)*min(max(slowing/math.Log(mostSlowing), 0), 1)
	if a.Troubled {
		return inTrouble
	}
	return troubleChance*inTrouble + (1-troubleChance)*beyond(slowing/blockerSpread)
}

// Lucky is about the least that a round trip takes.
func Lucky(trip time.Duration) time.Duration { return Scaled(trip, luckyTrip) }

// Tail is about the most that it takes.
func Tail(trip time.Duration) time.Duration { return Scaled(trip, tailTrip) }

// Overdue is when its reply is no longer expected.
func Overdue(trip time.Duration) time.Duration { return Scaled(trip, overdueTrip) }

func quickest(trip time.Duration) time.Duration { return Scaled(trip, quickestTrip) }

// lateChance is the chance that a round trip on a sound link does not fit the time left.
func lateChance(trip, left time.Duration) float64 {
	if left > Scaled(trip, sureTrip) {
		return 0
	}
	return beyond(math.Log(float64(max(left, 1))/float64(max(trip, 1))) / tripSpread)
}

// ChanceAllLate is lateChance for so many tries that leave together.
func ChanceAllLate(trip, left time.Duration, tries int) float64 {
	return math.Pow(lateChance(trip, left), float64(tries))
}

const mostCopies = 2

// Copies is how many should go with a probe, for it to be rare that all are late. Each has its own luck on the way.
// A plan that can do without some replies may tolerate a greater chance than that.
func Copies(trip, left time.Duration, tolerated float64) (copies uint8) {
	late := lateChance(trip, left)
	for all := late; all > max(rare, tolerated) && late <= 1-slim && copies < mostCopies; all *= late {
		copies++
	}
	return copies
}

// Shortfall is the gain that a plan will lack through late replies. The zero Shortfall is that of no probes.
type Shortfall struct{ mean, variance, chanceOfAny float64 }

// Add takes in a probe that is late with the given chance.
func (s *Shortfall) Add(gain, late float64) {
	s.mean += late * gain
	s.variance += late * (1 - late) * gain * gain
	s.chanceOfAny += late * (1 - s.chanceOfAny)
}

// AtMost is what it rarely exceeds, among many probes.
func (s *Shortfall) AtMost() float64 { return s.mean + deviations(1-rare)*math.Sqrt(s.variance) }

// ChanceWithin is the chance that a plan with that much to spare will do.
func (s *Shortfall) ChanceWithin(spare float64) float64 {
	switch {
	case spare < 0:
		return 0
	case s.variance == 0 && spare >= s.mean:
		return 1
	}
	return max(1-s.chanceOfAny, beyond((s.mean-spare)/math.Sqrt(s.variance)))
}

// LatePrice is what a refusal for one late reply is worth, in probes of that sensor.
const LatePrice = 30

// LateFactor makes a probe dearer by the chance that it is late.
func LateFactor(trip, left time.Duration) float64 { return 1 + LatePrice*lateChance(trip, left) }

// BatchTime is how long to allow for a batch of probes.
func BatchTime(slowest time.Duration) time.Duration { return Tail(slowest) + evidence.Slack }

// ProbePatience leaves a third of a long deadline before planning around a reply, since that costs more probes.
// A probe that leaves late gets less, so that others can still follow it.
func ProbePatience(trip, deadline, left time.Duration) time.Duration {
	return max(Overdue(trip)+evidence.Slack, min(deadline/3, left*2/5))
}

// LongestLag is that of a sensor whose probe could just be back within the deadline.
func LongestLag(deadline, linkTrip time.Duration) time.Duration {
	return (Scaled(deadline, 1/luckyTrip) - linkTrip) / 2
}
