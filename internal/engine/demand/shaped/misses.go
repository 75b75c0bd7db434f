package shaped

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// A threshold that costs less than missedRate to straddle has slack, and is asked in under about a fifth of the samples.
const missedRate = probeExtras * leastPaid / 5

// Misses reports whether the questions would lose anything if a sensor's evidence were that much out of date.
// Only counts can do without it, if its rate keeps it clear of their thresholds.
func (p *Policy) Misses(now clock.Time, sensor int32, stale time.Duration) bool {
	state, a := p.store.Sensor(sensor), &p.accounts[sensor]
	period, claimed := p.store.SampleGroup(state.SampleGroup).Period, func(d *demand) bool { return d != nil }
	switch {
	case now.Add(-warmSamples*period) < p.born:
		return true
	case a.asked == 0:
		return false
	case a.price > 0 || math.IsInf(state.Step, 1) || !slices.ContainsFunc(p.claims.on(sensor, query.Count), claimed):
		return true
	case slices.ContainsFunc(p.claims.on(sensor, query.Min), claimed) || slices.ContainsFunc(p.claims.on(sensor, query.Max), claimed):
		return true
	}
	reach := state.Latest.Widen(state.Step * math.Ceil(float64(max(stale, period))/float64(period)))
	marks, _ := p.claims.marks(now, sensor, state, period)
	return slices.ContainsFunc(marks, func(m wire.Mark) bool { return m.Rate >= missedRate && reach.Lo <= m.At && m.At < reach.Hi })
}
