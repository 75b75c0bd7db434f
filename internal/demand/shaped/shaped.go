// Package shaped is the default policy. It turns the questions being asked into prices,
// and lets each sensor take the promise that is cheapest for it at those prices.
package shaped

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// maxExtremes bounds the size of the terms.
const maxExtremes = 4

// Policy keeps no state that a new leader cannot learn again in a few samples.
type Policy struct {
	store   *evidence.Store
	demands map[key]*demand
	claims  claims
	// all is the demands in a fixed order, and unwitnessed the mins and maxes among them that lack a witness.
	all, unwitnessed []*demand
	// stale is the sensors whose promises are worth a contact to narrow.
	stale     []int32
	nextSweep clock.Time
	nextBank  int
	// born is the first call of Renewals, and Never until then.
	born clock.Time
	// Each kind of pass has a cap of its own. Under a shared one, mins and maxes went unsurveyed, which cost most.
	pricing, surveying, listing effort
}

type key struct {
	set  string
	kind query.Aggregate
}

// New returns a policy that has seen no demand.
func New(store *evidence.Store) *Policy {
	none := effort{-clock.Never}
	return &Policy{
		store: store, demands: map[key]*demand{}, claims: newClaims(len(store.Sensors)), born: clock.Never,
		pricing: none, surveying: none, listing: none,
	}
}

// Asked notes a query.
func (p *Policy) Asked(now clock.Time, q *query.Question, set *query.Set, width float64, deadline time.Duration) {
	d := p.demandFor(now, q, set)
	// No width beyond the members' ranges means anything, and an infinite one would leave a price at NaN for good.
	d.asked(now, min(width, d.price.ranges), deadline)
	switch d.kind {
	case query.Count:
		d.thresholds.asked(now, q.Test)
	case query.Min, query.Max:
		if !d.cut.listed && !d.cut.witnessed {
			d.cut.listed, p.unwitnessed = true, append(p.unwitnessed, d)
		}
	default:
	}
}

// Probed notes what width was worth to a count or a sum.
func (p *Policy) Probed(now clock.Time, q *query.Question, set *query.Set, dearest float64) {
	if d := p.demandFor(now, q, set); d.kind == query.Count {
		d.thresholds.probed(q.Test, dearest)
	} else {
		d.price.dearest = max(d.price.dearest, dearest/d.period.Seconds())
	}
}

func (p *Policy) demandFor(now clock.Time, q *query.Question, set *query.Set) *demand {
	k := key{set.Key, q.Aggregate}
	if k.kind == query.Avg {
		k.kind = query.Sum
	}
	d := p.demands[k]
	if d == nil {
		d = newDemand(now, k, set.Members, p.store)
		p.demands[k], p.all = d, append(p.all, d)
	}
	if !d.attached && now >= d.attachAt && p.listing.allowed(now) {
		d.attachAt = now.Add(window * d.period)
		p.listing.spend(now, p.claims.attach(d))
	}
	return d
}

// Terms sums up all that is asked of one sensor.
func (p *Policy) Terms(now clock.Time, sensor int32, pushed bool) wire.Terms {
	state, cost := &p.store.Sensors[sensor], p.store.Inventory.Sensors[sensor].Cost
	period := p.store.Banks[state.Bank].Period
	// A new leader has yet to see the demand that the sensor's terms came from.
	if pushed && now.Add(-often*period) < p.born {
		return wire.Terms{Rule: wire.Unchanged}
	}
	terms := wire.Terms{Rule: wire.Priced}
	var occasional *demand
	standing := false
	for d := range p.claims.on(sensor) {
		d.review(now)
		terms.PushFor = max(terms.PushFor, int64(d.lease(now, state)/period))
		switch {
		case d.kind == query.Count:
			d.thresholds.addTo(&terms, now, state, cost, period)
		case d.standing || d.starting(now):
			standing = true
			p.addTo(&terms, now, d, sensor)
		case occasional == nil || d.last > occasional.last:
			occasional = d
		}
	}
	// A promise that causes no pushes is free to keep, so it may as well suit the question most likely to return.
	if occasional != nil && !standing && terms.PushFor == 0 {
		p.addTo(&terms, now, occasional, sensor)
	}
	return terms
}

func (p *Policy) addTo(terms *wire.Terms, now clock.Time, d *demand, sensor int32) {
	if d.kind == query.Sum {
		p.addPrice(terms, now, d, sensor)
	} else if len(terms.Extremes) < maxExtremes {
		terms.Extremes = append(terms.Extremes, p.extreme(now, d, sensor))
	}
}

// Renewals appoints a witness for each min or max that has none, and forgets old demand.
func (p *Policy) Renewals(now clock.Time) (sensors []int32) {
	sensors, p.stale, p.born = p.stale, nil, min(p.born, now)
	p.unwitnessed = slices.DeleteFunc(p.unwitnessed, func(d *demand) bool {
		if sensor, ok := p.bestWitness(now, d); ok {
			sensors = append(sensors, sensor)
		}
		d.cut.listed = false
		return true
	})
	sensors = append(sensors, p.carriers()...)
	if now >= p.nextSweep {
		p.nextSweep = now.Add(time.Second)
		weight := 0
		for _, d := range p.all {
			weight += d.weight(len(p.store.Sensors))
		}
		p.all = slices.DeleteFunc(p.all, func(d *demand) bool {
			d.review(now)
			if !d.forgotten(now, weight) {
				return false
			}
			delete(p.demands, d.key)
			p.claims.remove(d)
			return true
		})
	}
	return sensors
}
