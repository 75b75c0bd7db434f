package hindsight

import (
	"fmt"
	"math"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/query"
)

// limit is the greatest width that one sum or count may have in one second.
type limit struct {
	asked                bool
	allowed, used, price float64
}

func (l *limit) tighten(width, price float64) {
	if !l.asked || width < l.allowed {
		*l = limit{asked: true, allowed: width, price: price}
	}
}

// reprice raises the price of width that is overused, and lowers that of the rest. It returns the share overused.
func (l *limit) reprice(step float64) (excess float64) {
	if l.used != l.allowed {
		excess = (l.used - l.allowed) / max(l.used, l.allowed)
	}
	l.price, l.used = l.price*math.Exp(step*excess), 0
	return max(excess, 0)
}

// demand is all that is asked of one set of sensors, second by second.
type demand struct {
	members []*sensor
	sums    []limit
	// allowed is where each member's interval must lie for the mins and maxes.
	allowed []interval.Interval
	counts  counts
}

func attachDemand(sensors []sensor, catalog *query.Catalog, queries []workload.Query) error {
	demands := map[string]*demand{}
	truths := map[truthKey]float64{}
	for _, asked := range queries {
		q, err := catalog.Check(&asked.Request)
		if err != nil {
			return fmt.Errorf("%s: %w", asked.Query, err)
		}
		if asked.At < workload.WarmUp || q.Decision != nil {
			continue
		}
		for _, set := range q.Sets {
			d := demands[set.Key]
			if d == nil {
				d = newDemand(sensors, set)
				demands[set.Key] = d
			}
			key := truthKey{d, q.Aggregate, q.Test, secondOf(asked.At)}
			truth, known := truths[key]
			if !known && (asked.Accuracy.Percent || q.Aggregate == query.Min || q.Aggregate == query.Max) {
				truth = d.truth(q, key.second)
				truths[key] = truth
			}
			d.add(q, key.second, truth, asked.Accuracy.Allows(truth, truth))
		}
	}
	for _, d := range demands {
		d.counts.index(len(d.sums))
	}
	for i := range sensors {
		sensors[i].rank()
	}
	return nil
}

type truthKey struct {
	demand    *demand
	aggregate query.Aggregate
	test      query.Comparison
	second    int
}

func newDemand(sensors []sensor, set *query.Set) *demand {
	n := len(sensors[0].values)
	d := &demand{sums: make([]limit, n), allowed: make([]interval.Interval, n), counts: counts{limits: map[moment]*limit{}}}
	for t := range d.allowed {
		d.allowed[t] = everything
	}
	for _, i := range set.Members {
		d.members = append(d.members, &sensors[i])
		sensors[i].demands = append(sensors[i].demands, d)
	}
	return d
}

func (d *demand) truth(q *query.Question, t int) float64 {
	values := make([]float64, len(d.members))
	for i, s := range d.members {
		values[i] = s.values[t]
	}
	return q.Of(values)
}

func (d *demand) add(q *query.Question, t int, truth, width float64) {
	n := float64(len(d.members))
	switch q.Aggregate {
	case query.Min:
		d.allowed[t].Lo = max(d.allowed[t].Lo, truth-width)
	case query.Max:
		d.allowed[t].Hi = min(d.allowed[t].Hi, truth+width)
	case query.Count:
		d.counts.add(q.Test, t, math.Floor(width))
	case query.Avg:
		width *= n
		fallthrough
	default:
		// At first an even share of the width costs about a tenth of a contact.
		d.sums[t].tighten(width, 0.1*n/max(width, 1e-9))
	}
}

// open starts a round, and returns the price of all the width that is allowed.
func (d *demand) open() (worth float64) {
	d.counts.open()
	for l := range d.limits {
		worth += l.price * l.allowed
	}
	return worth
}

// close ends a round. It returns the sum of the shares by which limits were exceeded, and the number of limits.
func (d *demand) close(step float64) (excess, limits float64) {
	d.counts.close()
	for l := range d.limits {
		excess, limits = excess+l.reprice(step), limits+1
	}
	return excess, limits
}

func (d *demand) limits(yield func(*limit) bool) {
	for t := range d.sums {
		if d.sums[t].asked && !yield(&d.sums[t]) {
			return
		}
	}
	for _, c := range d.counts.cells {
		if !yield(c.limit) {
			return
		}
	}
}
