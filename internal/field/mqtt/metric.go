package mqtt

import (
	"cmp"
	"errors"
	"math"
	"time"

	"halden.example/bracket/internal/field/mqtt/sparkplug"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

var (
	errHistorical = errors.New("its newest value is marked as historical")
	errDisordered = errors.New("its timestamps have gone backwards, so either of two values may be the newer")
	errLate       = errors.New("its newest value came late, so others may be on their way")
)

// metric is one that a sensor reads.
type metric struct {
	source.Metric
	config    *Config
	address   string
	heartbeat time.Duration
	// Its value counts only if it is known. Data can change it only if it is declared too, as bornAs.
	known, declared bool
	bornAs          uint64
	number          float64
	bad             error
	// stamp is the latest of any value since its birth, and the last came at changedAt.
	stamp         time.Time
	stampIsBirths bool
	changedAt     clock.Time
	lateness      lateness
	claim         claim
	// While it stands, the sampler has the number given. It has had none as of later than vouched.
	everGiven, stands bool
	given             float64
	vouched           time.Time
}

// set is given the metric's own timestamp.
func (held *metric) set(r *report, told *sparkplug.Metric, stamp time.Time) {
	if r.isAhead(stamp) {
		held.bad = errAhead
		return
	}
	held.stamp, held.changedAt = cmp.Or(stamp, r.sent, r.made), r.now
	if held.number, held.bad = told.Number(held.bornAs); told.Historical {
		held.bad = errHistorical
	}
}

// change believes neither the sequence nor the timestamps where they disagree.
func (held *metric) change(r *report, told *sparkplug.Metric, stamp time.Time) {
	r.forgetAhead(&held.stamp)
	was := *held
	if told.Historical && !stamp.After(was.stamp) {
		return // Later history would show that the value held is out of date.
	}
	if held.set(r, told, stamp); r.isAhead(stamp) {
		return
	}
	bothGood, late := held.bad == nil && was.bad == nil, r.lateness(held.stamp)
	if !stamp.IsZero() && !told.Historical && (held.stamp.After(was.stamp) || bothGood && held.number != was.number) {
		held.lateness.takeChange(r, stamp, held.heartbeat)
	}
	// A birth may have overtaken a late change that has the same timestamp.
	held.stampIsBirths = was.stampIsBirths && !held.stamp.After(was.stamp)
	goesBack := held.stamp.Before(was.stamp) || held.stampIsBirths && late >= coarsestClock
	if !held.stamp.IsZero() && goesBack && (!bothGood || held.number != was.number) {
		held.bad = errDisordered
	}
	held.stamp = later(held.stamp, was.stamp)
}

// value is NaN if it is bad.
func (held *metric) value() float64 {
	if held.bad != nil {
		return math.NaN()
	}
	return held.number
}

// needsBirth reports whether nothing else is likely to make it known again.
func (held *metric) needsBirth(now clock.Time) bool {
	quiet := now.Sub(held.changedAt) > min(held.lateness.worst, held.heartbeat, longestPingGap)+firstBirthGap
	return quiet && errors.Is(held.bad, errDisordered) || held.lateness.needsBirth(now, held.heartbeat)
}

// put gives the sampler its value as of a time. A doubt leaves the last one to run out, unless this one differs.
func (held *metric) put(m *message, asOf time.Time, doubt error) {
	if m.forgetAhead(&held.vouched); isWellBefore(asOf, held.vouched) {
		doubt = cmp.Or(doubt, errLate) // It would inherit the date of the one that it replaces.
	}
	if doubt == nil {
		held.everGiven, held.stands, held.given, held.vouched = true, held.bad == nil, held.number, later(held.vouched, asOf)
		held.config.Put(m.now, held.address, m.value(held.number, held.bad, asOf))
	} else if agrees := held.stands && held.number == held.given; held.bad != nil || held.everGiven && !agrees {
		held.withdraw(m.now, cmp.Or(held.bad, doubt))
	}
}

func (held *metric) withdraw(now clock.Time, cause error) {
	held.stands = false
	held.config.Put(now, held.address, withdrawal(now, cause))
}
