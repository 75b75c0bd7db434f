package shaped

import (
	"time"

	"halden.example/bracket/internal/base/sparse"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// maxClaims bounds the counts, the mins and the maxes that one sensor serves. The least weighty give way.
const maxClaims = 4

// claims has, for each aggregate and sensor, the demands that do not add up to one price.
type claims [max(query.Count, query.Min, query.Max) + 1]sparse.Column[claimants]

type claimants struct {
	demands [maxClaims]*demand
	weights [maxClaims]float32
}

func (p *Policy) claim(sensor int32, d *demand, weight float64) {
	p.claims[d.kind].Make(sensor, len(p.accounts)).enter(d, weight)
}

// on has a nil for each place that is free.
func (c *claims) on(sensor int32, kind query.Aggregate) []*demand {
	if all := c[kind].At(sensor); all != nil {
		return all.demands[:]
	}
	return nil
}

// enter gives a demand its weight, and takes it out if that is zero.
func (c *claimants) enter(d *demand, weight float64) {
	place := 0
	for i, listed := range c.demands {
		if listed == d {
			place, c.demands[i], c.weights[i] = i, nil, 0
			break
		} else if c.weights[i] < c.weights[place] {
			place = i
		}
	}
	if float32(weight) > c.weights[place] {
		c.demands[place], c.weights[place] = d, float32(weight)
	}
}

// marks returns the thresholds near a sensor, and a price on width for those that are not listed.
func (c *claims) marks(now clock.Time, sensor int32, state *evidence.Sensor, period time.Duration) (marks []wire.Mark, price float64) {
	for _, d := range c.on(sensor, query.Count) {
		if d != nil {
			near, rest := d.thresholds.marksFor(now, sensor, state, period)
			marks, price = merged(marks, near), price+rest
		}
	}
	for _, d := range c.on(sensor, query.Min) {
		if d != nil && d.ranks {
			marks = merged(marks, d.bars(now, sensor, state, period))
		}
	}
	for i := range marks {
		marks[i].Rate = wire.Coarse(float64(marks[i].Rate))
	}
	return marks, price
}

func (c *claims) extremes(now clock.Time, sensor int32, state *evidence.Sensor, period time.Duration) (extremes []wire.Extreme) {
	for _, kind := range [...]query.Aggregate{query.Min, query.Max} {
		for _, d := range c.on(sensor, kind) {
			if d != nil {
				extremes = append(extremes, d.extreme(now, sensor, state, period))
			}
		}
	}
	return extremes
}
